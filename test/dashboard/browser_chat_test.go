//go:build external

package dashboard

import (
	"testing"

	"lengthwise/internal/testing/devclustertest"
	"lengthwise/internal/tools/devcluster"
)

func TestBrowserChatExample(t *testing.T) {
	cluster := devclustertest.StartCluster(t, devcluster.Options{GatewayCount: 1, ServerCount: 1, TimeScale: 4})
	runScript(t, "browser-chat.test.mjs", "LENGTHWISE_URL="+cluster.Gateways[0].URL+"/v1")
}

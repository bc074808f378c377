package frontend

import (
	"log/slog"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"lengthwise/internal/frontend/protocol"
	"lengthwise/internal/telemetry"
	"lengthwise/internal/testing/testutil"
)

func TestFrontendKeepsItsSettingsInsteadOfUnsafeOnes(t *testing.T) {
	tested := &frontend{
		options:  Options{ListenAddress: "0.0.0.0:8081", Logger: slog.New(slog.DiscardHandler)},
		recorder: telemetry.NewRecorder(telemetry.Options{Registerer: prometheus.NewRegistry()}),
	}
	initial := &settings{Settings: protocol.Settings{ClusterID: "a", ProtectsClients: true, HasPartitions: true}}
	testutil.RequireNoError(t, tested.applySettings(initial))
	for expectedMessage, next := range map[string]protocol.Settings{
		"LENGTHWISE_API_KEYS":  {ClusterID: "a", HasPartitions: true},
		"another cluster":      {ClusterID: "b", ProtectsClients: true, HasPartitions: true},
		"cluster's partitions": {ClusterID: "a", ProtectsClients: true},
	} {
		testutil.ExpectErrorContains(t, tested.applySettings(&settings{Settings: next}), expectedMessage)
		testutil.ExpectEqual(t, "settings in effect", initial, tested.settings.Load())
	}
}

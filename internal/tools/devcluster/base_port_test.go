package devcluster

import (
	"testing"

	"lengthwise/internal/testing/testutil"
)

func TestBasePortMovesDefaultPortsAndRejectsBusyOne(t *testing.T) {
	var other portReservations
	port, err := other.reservePort(0)
	testutil.RequireNoError(t, err)
	cluster := &Cluster{options: Options{BasePort: port - (defaultAdminPort - defaultListenPort)}}
	defer cluster.ports.releasePorts()
	_, err = cluster.reservePort(defaultAdminPort)
	testutil.ExpectErrorContains(t, err, "for base port")

	other.releasePorts()
	actual, err := cluster.reservePort(defaultAdminPort)
	testutil.RequireNoError(t, err)
	testutil.ExpectEqual(t, "admin port", port, actual)
}

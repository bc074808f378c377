package devcluster

import (
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
)

const (
	loopbackHost = "127.0.0.1"
	// The range lies below the ephemeral ports of Linux and macOS, so an outgoing
	// connection cannot take the port of a process that is being restarted.
	minimumPort = 12000
	maximumPort = 32000

	maxPortAttempts = 1000
)

// portReservations reserves each TCP port by holding the UDP port of the same
// number. That excludes other clusters, also those of other processes.
type portReservations []net.PacketConn

// ReserveAddress returns a free loopback address, which no cluster and no outgoing connection takes before release.
func ReserveAddress() (address string, release func(), err error) {
	var ports portReservations
	port, err := ports.reservePort(0)
	return formatAddress(loopbackHost, port), ports.releasePorts, err
}

// reservePort returns preferredPort if it is nonzero and free, and otherwise a random free port.
func (r *portReservations) reservePort(preferredPort int) (int, error) {
	if preferredPort != 0 && r.tryPort(preferredPort) == nil {
		return preferredPort, nil
	}
	var err error
	for range maxPortAttempts {
		port := minimumPort + rand.IntN(maximumPort-minimumPort)
		if err = r.tryPort(port); err == nil {
			return port, nil
		}
	}
	return 0, fmt.Errorf("reserve a port between %d and %d: %w", minimumPort, maximumPort, err)
}

func (r *portReservations) tryPort(port int) error {
	address := formatAddress(loopbackHost, port)
	reservation, err := net.ListenPacket("udp", address)
	if err != nil {
		return err
	}
	if err := checkListenAddress(address); err != nil {
		reservation.Close()
		return err
	}
	*r = append(*r, reservation)
	return nil
}

func (r *portReservations) releasePorts() {
	for _, reservation := range *r {
		reservation.Close()
	}
	*r = nil
}

func formatAddress(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }

func checkListenAddress(address string) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	return listener.Close()
}

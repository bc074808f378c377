package sidecar

import (
	"crypto/tls"
	"net"
	"slices"
	"sync"
	"weak"
)

// ConnectionList holds a replica's TLS connections to sidecars. The zero value is ready for use.
type ConnectionList struct {
	mutex sync.Mutex
	// connections are weak because their users close them without telling the Dialer.
	connections []weak.Pointer[tls.Conn]
}

func (list *ConnectionList) addConnection(connection *tls.Conn) {
	list.mutex.Lock()
	defer list.mutex.Unlock()
	if len(list.connections) == cap(list.connections) { // Spare capacity amortizes the scan.
		kept := slices.DeleteFunc(list.connections, func(other weak.Pointer[tls.Conn]) bool { return other.Value() == nil })
		list.connections = slices.Grow(kept, len(kept))
	}
	list.connections = append(list.connections, weak.Make(connection))
}

// CloseRevoked closes the connections to the sidecars whose keys credentials do not accept.
func (list *ConnectionList) CloseRevoked(credentials Credentials) {
	list.mutex.Lock()
	defer list.mutex.Unlock()
	for _, pointer := range list.connections {
		if connection := pointer.Value(); connection != nil {
			credentials.closeIfRevoked(connection)
		}
	}
}

func (credentials Credentials) closeIfRevoked(connection *tls.Conn) {
	if config := credentials.tlsConfig; config != nil && config.VerifyConnection(connection.ConnectionState()) != nil {
		_ = connection.NetConn().Close() // Its user reports the failure.
	}
}

func (dialer Dialer) trackConnection(connection net.Conn) {
	if secured, ok := connection.(*tls.Conn); ok && dialer.Connections != nil {
		dialer.Connections.addConnection(secured)
		dialer.GetCredentials().closeIfRevoked(secured) // The secrets may have changed during the handshake.
	}
}

package sidecar

import (
	"crypto/tls"
	"net"
	"slices"
	"sync"
	"weak"
)

// ConnectionList holds a replica's connections to sidecars. The zero value is ready for use.
type ConnectionList struct {
	mutex sync.Mutex
	// The pointers are weak because the connections' users close them without telling the Dialer.
	connections          []weak.Pointer[tls.Conn]
	plaintextConnections []weak.Pointer[net.TCPConn]
}

func appendWeakPointer[T any](pointers []weak.Pointer[T], value *T) []weak.Pointer[T] {
	if len(pointers) == cap(pointers) { // Spare capacity amortizes the scan.
		kept := slices.DeleteFunc(pointers, func(other weak.Pointer[T]) bool { return other.Value() == nil })
		pointers = slices.Grow(kept, len(kept))
	}
	return append(pointers, weak.Make(value))
}

// CloseRevoked closes the connections to the sidecars that have not proved a secret which credentials require.
func (list *ConnectionList) CloseRevoked(credentials Credentials) {
	list.mutex.Lock()
	defer list.mutex.Unlock()
	for _, pointer := range list.connections {
		if connection := pointer.Value(); connection != nil {
			credentials.closeIfRevoked(connection)
		}
	}
	for _, pointer := range list.plaintextConnections {
		if connection := pointer.Value(); connection != nil {
			credentials.closeIfTLSRequired(connection)
		}
	}
}

func (credentials Credentials) closeIfRevoked(connection *tls.Conn) {
	if config := credentials.tlsConfig; config != nil && config.VerifyConnection(connection.ConnectionState()) != nil {
		_ = connection.NetConn().Close() // Its user reports the failure.
	}
}

func (credentials Credentials) closeIfTLSRequired(connection *net.TCPConn) {
	if credentials.tlsConfig != nil {
		_ = connection.Close() // Its user reports the failure.
	}
}

// trackConnection checks connection again, because the secrets may have changed during the handshake.
func (dialer Dialer) trackConnection(connection net.Conn) {
	list := dialer.Connections
	if list == nil {
		return
	}
	list.mutex.Lock()
	defer list.mutex.Unlock()
	switch connection := connection.(type) {
	case *tls.Conn:
		list.connections = appendWeakPointer(list.connections, connection)
		dialer.GetCredentials().closeIfRevoked(connection)
	case *net.TCPConn:
		list.plaintextConnections = appendWeakPointer(list.plaintextConnections, connection)
		dialer.GetCredentials().closeIfTLSRequired(connection)
	}
}

//go:build !linux

package httpserver

import "net"

// limitSendQueue has an effect only on Linux.
func limitSendQueue(net.Conn) {}

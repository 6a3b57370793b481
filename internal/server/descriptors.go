package server

import (
	"net"

	"github.com/rollcall/rollcall/internal/platform/tcp"
)

// A storm of reconnections must not use up the process's open files: the store would fail, and with it every running call.
const (
	// fileDescriptorCount is kept from every listener, for the store and the files that are reloaded.
	fileDescriptorCount = 320
	// reservedDescriptorCount, and descriptorsPerServer for each server of the directory, are kept from the devices, for the links too.
	reservedDescriptorCount, descriptorsPerServer = 768, 6
)

// listenWithFileReserve is the default of Options.Listen.
func listenWithFileReserve(address string) (net.Listener, error) {
	listener, err := tcp.Listen(address)
	if sockets, isTCP := listener.(*tcp.Listener); isTCP {
		limit := getDescriptorLimit()
		sockets.SetDescriptorLimit(limit - min(fileDescriptorCount, limit/8))
	}
	return listener, err
}

// limitConnections returns the limit that it sets for the devices' listener, or zero.
func limitConnections(listener *tcp.Listener, serverCount int) (connectionCount int) {
	limit := getDescriptorLimit()
	if connectionCount = limit - min(reservedDescriptorCount+descriptorsPerServer*serverCount, limit/2); connectionCount > 0 {
		listener.SetLimit(connectionCount)
	}
	return connectionCount
}

// countNodes returns the number of nodes to which this server's devices can connect.
func (s gatewayNodes) countNodes() int {
	if s.nodes == nil {
		return 1
	}
	return 1 + len(s.listOtherNodes())
}

package gateway

import (
	"crypto/tls"
	"net"
	"net/http"
)

// trackArrivals reports each connection of server to Options.Arrivals, from its admission up to its WebSocket upgrade.
func (g *Gateway) trackArrivals(server *http.Server) {
	arrivals := g.options.Arrivals
	server.ConnState = func(socket net.Conn, state http.ConnState) {
		switch socket = unwrapSocket(socket); state {
		case http.StateNew, http.StateActive, http.StateHijacked:
			arrivals.AwaitInput(socket)
		case http.StateIdle, http.StateClosed:
			arrivals.RecordEnd(socket)
		}
	}
	if server.TLSConfig == nil {
		return
	}
	admitHandshake := server.TLSConfig.GetConfigForClient
	server.TLSConfig.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		arrivals.AwaitServer(hello.Conn)
		defer arrivals.AwaitInput(hello.Conn)
		return admitHandshake(hello)
	}
}

// discardSocket closes a hijacked socket that gets no reader. http.Server reports no further state of it.
func (g *Gateway) discardSocket(socket net.Conn) {
	g.options.Arrivals.RecordEnd(unwrapSocket(socket))
	closeSocket(socket)
}

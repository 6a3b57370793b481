package server

import (
	"net"
	"testing"
)

func TestAcceptSkipsConnectionsThatTheClientClosed(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	var live net.Conn
	for _, isAbandoned := range []bool{true, true, false} {
		if live, err = net.Dial("tcp", listener.Addr().String()); err != nil {
			t.Fatal(err)
		}
		if _, err := live.Write([]byte("hello")); err != nil {
			t.Fatal(err)
		}
		if isAbandoned {
			_ = live.Close()
		}
	}
	defer live.Close()
	accepted, err := skipAbandonedConnections(listener).Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer accepted.Close()
	if actual, expected := accepted.RemoteAddr().String(), live.LocalAddr().String(); actual != expected {
		t.Errorf("accepted the connection from %s, expected the open one from %s", actual, expected)
	}
}

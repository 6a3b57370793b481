package gateway

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/platform/localsocket"
)

// The idle connections have sent no token, and any user of the machine may open them.
func TestIdleConnectionsDoNotBlockTheLocalSocket(t *testing.T) {
	directory := t.TempDir()
	var socketName string
	startTCPHarness(t, 1, nil, func(options *Options) {
		options.HasLocalSocket, options.Config.Devices.ListenAddress = true, directory
		socketName = options.Config.GetLocalSocketName()
	})
	dial := func() net.Conn {
		for startedAt := time.Now(); ; time.Sleep(10 * time.Millisecond) {
			socket, err := localsocket.Dial(t.Context(), socketName, directory)
			if err == nil {
				t.Cleanup(func() { _ = socket.Close() })
				return socket
			} else if time.Since(startedAt) > time.Minute {
				t.Fatal(err)
			}
		}
	}
	for range maxLocalConnectionCount {
		dial()
	}
	command := dial()
	_, _ = io.WriteString(command, formatHealthRequest("")) // The read reports a closed socket.
	response, err := http.ReadResponse(bufio.NewReader(command), &http.Request{Method: http.MethodHead})
	if err != nil {
		t.Fatalf("the local command got no answer: %v", err)
	}
	checkNoError(t, response.Body.Close())
}

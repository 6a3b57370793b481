package gateway

import (
	"bufio"
	"io"
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/gobwas/ws"
)

// The handshake has each of its tokens in a list, and Connection in two lines.
func TestCloseFrameStatus(t *testing.T) {
	newClose := func(status ws.StatusCode) ws.Frame {
		return ws.MaskFrame(ws.NewCloseFrame(ws.NewCloseFrameBody(status, "")))
	}
	for name, test := range map[string]struct {
		frame    ws.Frame
		expected ws.StatusCode
	}{
		"echo":            {newClose(ws.StatusGoingAway), ws.StatusGoingAway},
		"reserved status": {newClose(ws.StatusAbnormalClosure), ws.StatusProtocolError},
		"no mask":         {ws.NewTextFrame([]byte("{}")), ws.StatusProtocolError},
		"invalid UTF-8":   {ws.MaskFrame(ws.NewTextFrame([]byte("\xff"))), ws.StatusInvalidFramePayloadData},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				socket, err := startHarness(t).client.Transport.(*http.Transport).DialContext(t.Context(), "tcp", "a.example:80")
				checkNoError(t, err)
				defer socket.Close()
				_, err = io.WriteString(socket, "GET /v1/device HTTP/1.1\r\nHost: a.example\r\nConnection: keep-alive\r\nConnection: TE, upgrade\r\nUpgrade: h2c, WebSocket\r\n"+
					"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\nSec-WebSocket-Protocol: "+jsonSubprotocol+"\r\n\r\n")
				checkNoError(t, err)
				input := bufio.NewReader(socket)
				response, err := http.ReadResponse(input, nil)
				checkNoError(t, err)
				defer response.Body.Close()
				if response.StatusCode != http.StatusSwitchingProtocols {
					t.Fatalf("the handshake got the status %d, expected 101", response.StatusCode)
				}
				_, err = socket.Write(ws.MustCompileFrame(test.frame))
				var frame ws.Frame
				for err == nil && frame.Header.OpCode != ws.OpClose {
					frame, err = ws.ReadFrame(input) //nolint:staticcheck // The peer is this test's gateway.
				}
				if status, _ := ws.ParseCloseFrameData(frame.Payload); status != test.expected {
					t.Errorf("got the close status %d and the error %v, expected %d", status, err, test.expected)
				}
			})
		})
	}
}

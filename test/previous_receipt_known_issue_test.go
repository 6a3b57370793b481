//go:build knownissues

package test

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
)

// delayedReader is a connection with a slow downlink.
type delayedReader struct{ net.Conn }

func (c delayedReader) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	time.Sleep(400 * time.Millisecond)
	return size, err
}

func TestJoinStaysAfterARemovalsReceiptFromThePreviousRelease(t *testing.T) {
	for name, isUpgraded := range map[string]bool{"home of release 0.3": false, "upgraded home": true} {
		t.Run(name, func(t *testing.T) {
			north, south := startTwoOperators(t, buildPreviousRelease(t))
			if isUpgraded {
				south.installCurrentRelease()
				south.restartServer()
			}
			roomID := north.runCommand("room", "create", "--public", "--as", "alice")
			south.runCommand("room", "join", roomID, "--as", "bob")
			device, err := client.New(client.Options{
				ServerURL: south.url, Token: client.NewStaticToken(south.runCommand("token", "bob")), DeviceID: "laptop", TLSConfig: south.tlsConfig,
				Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
					connection, err := new(net.Dialer).DialContext(ctx, network, address)
					return delayedReader{connection}, err
				},
			})
			requireSuccess(t, err)
			lobby := device.Connect()
			defer lobby.Close()
			_, err = lobby.WaitConnected(newStepContext(t))
			requireSuccess(t, err)

			north.runCommand("room", "end", roomID, "--as", "alice")
			call, err := device.Join(newStepContext(t), roomID, client.JoinOptions{})
			if err != nil {
				t.Fatalf("the join after the receipt failed: %v", err)
			}
			call.Close()
		})
	}
}

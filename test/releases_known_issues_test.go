//go:build knownissues

package test

import (
	"context"
	"flag"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
)

var omitsTrigger = flag.Bool("omit-trigger", false, "run this release instead of release 0.4, so that each test that supports it must pass")

func selectTestedRelease(t *testing.T) string {
	if *omitsTrigger {
		return executable
	}
	return buildPreviousRelease(t)
}

func TestRollbackListsNoInvitationWhoseDeclineMissedTheRoom(t *testing.T) {
	north, south := startTwoOperators(t, executable)
	roomID := north.runCommand("room", "create", "Budget", "--as", "chair")
	north.runCommand("room", "invite", roomID, "@ann:south.test", "--as", "chair")
	south.waitForOutput(roomID, "room", "list", "--as", "ann")
	north.process.Kill()
	south.runCommand("room", "decline", roomID, "--as", "ann")
	south.installRelease(selectTestedRelease(t))
	requireSuccess(t, north.process.Start())
	north.waitUntilReady()
	// The first page of a link has the earlier invitations, so it has arrived once a later one has.
	laterID := north.waitForSuccess("room", "create", "Later", "--as", "chair")
	north.runCommand("room", "invite", laterID, "@ann:south.test", "--as", "chair")
	south.waitForOutput(laterID, "room", "list", "--as", "ann")
	if listed := south.runCommand("room", "list", "--as", "ann"); strings.Contains(listed, roomID) {
		t.Errorf("the declined invitation is listed again:\n%s", listed)
	}
}

const raiserID = "@resident:north.test"

// startStage returns a room with a stage, and the call of raiserID, whose connections use dial.
func startStage(t *testing.T, dial func(context.Context, string, string) (net.Conn, error)) (north *operator, roomID string, call *client.Call) {
	north, _ = startTwoOperators(t, selectTestedRelease(t))
	roomID = north.runCommand("room", "create", "--public", "--room-version", "4", "--as", "chair")
	north.runCommand("room", "set", roomID, "send_level", "50", "--as", "chair")
	device, err := client.New(client.Options{ServerURL: north.url, Token: client.NewStaticToken(north.runCommand("token", "resident")), DeviceID: "phone", TLSConfig: north.tlsConfig, Dial: dial})
	requireSuccess(t, err)
	call, err = device.Join(newStepContext(t), roomID, client.JoinOptions{})
	requireSuccess(t, err)
	t.Cleanup(call.Close)
	return north, roomID, call
}

// inputDroppingConn withholds the input that arrives while dropsInput is set, and then closes without delivering it.
type inputDroppingConn struct {
	net.Conn
	dropsInput *atomic.Bool
}

func (c inputDroppingConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if !c.dropsInput.Load() {
		return count, err
	}
	for c.dropsInput.Load() {
		time.Sleep(10 * time.Millisecond)
	}
	_ = c.Close()
	return 0, net.ErrClosed
}

func TestRelease04AppliesARepeatedRaiseOnce(t *testing.T) {
	var dropsInput atomic.Bool
	defer dropsInput.Store(false)
	north, roomID, call := startStage(t, func(ctx context.Context, network, address string) (net.Conn, error) {
		socket, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return inputDroppingConn{socket, &dropsInput}, nil
	})
	dropsInput.Store(true)
	raised := make(chan error, 1)
	go func() { raised <- call.RaiseHand(t.Context()) }()
	north.waitForOutput(raiserID, "stage", "hands", roomID, "--as", "chair")
	north.runCommand("stage", "lower", roomID, raiserID, "--as", "chair")
	dropsInput.Store(false)
	requireSuccess(t, <-raised)
	time.Sleep(time.Second)
	if hands := north.runCommand("stage", "hands", roomID, "--as", "chair"); strings.Contains(hands, raiserID) {
		t.Errorf("the lowered hand is in the queue again:\n%s", hands)
	}
}

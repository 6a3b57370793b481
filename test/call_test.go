package test

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/cluster"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const frameInterval = 20 * time.Millisecond

// member is a sending SDK device that saves every key that it receives.
type member struct {
	name string
	call *client.Call
	id   client.MembershipID

	mutex      sync.Mutex // guards the fields below, which the call's goroutines write
	savedKeys  []client.Key
	removedIDs []client.MembershipID // every membership that has ever left its roster
}

func (m *member) newObserver() *client.Observer {
	return &client.Observer{
		KeyReceived: func(key client.Key) {
			m.mutex.Lock()
			defer m.mutex.Unlock()
			m.savedKeys = append(m.savedKeys, key)
		},
		RosterChanged: func(change client.RosterChange) {
			m.mutex.Lock()
			defer m.mutex.Unlock()
			if change.Kind == client.MemberRemoved {
				m.removedIDs = append(m.removedIDs, change.Member.ID)
			}
		},
	}
}

func (m *member) hasSeenRemoval(id client.MembershipID) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Contains(m.removedIDs, id)
}

func (m *member) hasKeyFor(frame client.Frame) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.ContainsFunc(m.savedKeys, func(key client.Key) bool {
		_, err := key.Decrypt(frame.Data)
		return err == nil
	})
}

// monitoredCall exchanges frames between all its settled members until the test ends. The test
// fails if one frame is withheld or undecryptable, or if one of them drops another from its roster.
type monitoredCall struct {
	t          *testing.T
	roomID     string
	roundCount atomic.Int64

	mutex   sync.Mutex // guards settled, and is held for each exchange so that frames stay in order
	settled []*member
}

func startMonitoredCall(t *testing.T, roomID string) *monitoredCall {
	c := &monitoredCall{t: t, roomID: roomID}
	var monitor sync.WaitGroup
	monitor.Go(func() {
		for ; t.Context().Err() == nil; time.Sleep(frameInterval) {
			if err := c.exchangeFrames(); err != nil && t.Context().Err() == nil {
				t.Errorf("at %s: %v", time.Now().Format(time.TimeOnly+".000"), err)
				return
			}
			c.roundCount.Add(1)
		}
	})
	t.Cleanup(monitor.Wait)
	return c
}

// exchangeFrames checks every pair among the settled members and joiners.
func (c *monitoredCall) exchangeFrames(joiners ...*member) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	members := slices.Concat(c.settled, joiners)
	for _, sender := range members {
		frame, err := sender.call.Encrypt([]byte(sender.name))
		if err != nil {
			return fmt.Errorf("%s withheld a frame: %w", sender.name, err)
		}
		if frame.Sender != sender.id {
			return fmt.Errorf("%s lost its membership", sender.name)
		}
		for _, receiver := range members {
			if receiver == sender {
				continue
			}
			if receiver.hasSeenRemoval(sender.id) {
				return fmt.Errorf("%s dropped %s from its roster", receiver.name, sender.name)
			}
			if plaintext, err := receiver.call.Decrypt(frame); err != nil || string(plaintext) != sender.name {
				return errors.Join(fmt.Errorf("%s read %q from %s", receiver.name, plaintext, sender.name), err)
			}
		}
	}
	return nil
}

// addMember joins device to the call, and monitors it once it exchanges frames with every member.
func (c *monitoredCall) addMember(device *client.Client, name string) *member {
	c.t.Helper()
	joiner := &member{name: name}
	call, err := device.Join(newStepContext(c.t), c.roomID, client.JoinOptions{IsSender: true, Observer: joiner.newObserver()})
	requireSuccess(c.t, err)
	c.t.Cleanup(call.Close)
	joiner.call, joiner.id = call, call.GetMembershipID()
	waitUntil(c.t, decryptLimit, func() error { return c.exchangeFrames(joiner) })
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.settled = append(c.settled, joiner)
	return joiner
}

func newDevice(t *testing.T, server *cluster.Server, user, deviceID string) *client.Client {
	t.Helper()
	device, err := server.NewDevice(user, deviceID)
	requireSuccess(t, err)
	return device
}

func (c *monitoredCall) addDevice(server *cluster.Server, user, deviceID string) *member {
	c.t.Helper()
	return c.addMember(newDevice(c.t, server, user, deviceID), user+"/"+deviceID)
}

// expectRefusedJoin fails the test unless the home server forbids the device to join.
func (c *monitoredCall) expectRefusedJoin(server *cluster.Server, user, deviceID string) {
	c.t.Helper()
	call, err := newDevice(c.t, server, user, deviceID).Join(newStepContext(c.t), c.roomID, client.JoinOptions{})
	if err == nil {
		call.Close()
	}
	if refusal, ok := errors.AsType[*client.ServerError](err); !ok || refusal.Code != pb.ErrorCode_ERROR_CODE_FORBIDDEN {
		c.t.Fatalf("join of %s/%s: error = %v, expected FORBIDDEN", user, deviceID, err)
	}
}

// expectLockout runs remove, and checks that the keys of departing, which decrypt every other
// member before it, decrypt none of them within lockoutLimit after it.
func (c *monitoredCall) expectLockout(remove func(), departing ...*member) {
	c.t.Helper()
	c.mutex.Lock()
	c.settled = slices.DeleteFunc(c.settled, func(m *member) bool { return slices.Contains(departing, m) })
	c.mutex.Unlock()
	requireSuccess(c.t, c.checkKeyPossession(departing, true))
	remove()
	waitUntil(c.t, lockoutLimit, func() error { return c.checkKeyPossession(departing, false) })
}

func (c *monitoredCall) checkKeyPossession(holders []*member, isExpected bool) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, sender := range c.settled {
		frame, err := sender.call.Encrypt([]byte(sender.name))
		if err != nil {
			return err
		}
		for _, holder := range holders {
			if holder.hasKeyFor(frame) != isExpected {
				return fmt.Errorf("%s has a key for the frames of %s: %t, expected %t", holder.name, sender.name, !isExpected, isExpected)
			}
		}
	}
	return nil
}

// expectRemoval is expectLockout, and also checks the reason that each departing device is given.
func (c *monitoredCall) expectRemoval(expected pb.LeaveReason, remove func(), departing ...*member) {
	c.t.Helper()
	c.expectLockout(remove, departing...)
	for _, removed := range departing {
		waitUntil(c.t, convergenceLimit, func() error {
			if state := removed.call.GetState(); state.Phase != client.Ended || state.Reason != expected {
				return fmt.Errorf("%s has state %+v, expected an end with %v", removed.name, state, expected)
			}
			return nil
		})
	}
}

// monitorFor lets the call run, for failures that show only once a timer has passed.
func (c *monitoredCall) monitorFor(duration time.Duration) {
	c.t.Helper()
	previousCount := c.roundCount.Load()
	time.Sleep(duration)
	if c.roundCount.Load() == previousCount {
		c.t.Fatalf("no frame was exchanged in %s", duration)
	}
}

// startFederatedCall returns a call in a public room of the user "owner" on the first server, with
// one member, "resident", on each of servers.
func startFederatedCall(t *testing.T, servers ...*cluster.Server) *monitoredCall {
	t.Helper()
	call := startMonitoredCall(t, newServerShell(t, servers[0]).runCommand("room", "create", "--public", "--as", "owner"))
	for _, server := range servers {
		call.addDevice(server, "resident", server.Name)
	}
	return call
}

package keyring

import (
	"maps"
	"testing"
	"time"
)

func init() { maps.Copy(scenarios, unmuteScenarios) }

// setSending changes the entry of changed on the given servers, by default all.
func (f *federation) setSending(changed *device, isSender bool, servers ...*server) {
	entry := changed.Member
	entry.IsSender = isSender
	if len(servers) == 0 {
		changed.IsSender, servers = isSender, f.servers
	}
	for _, peer := range servers {
		f.pushDelta(peer, Update{Members: []Member{entry}})
	}
}

func (f *federation) requireFrame(source *device) []byte {
	f.t.Helper()
	frame, err := source.ring.encryptFrame(f.now, nil)
	if err != nil {
		f.t.Fatalf("Encrypt returned %v, expected a frame", err)
	}
	return frame
}

var unmuteScenarios = map[string]func(t *testing.T, f call){
	// A key that is ratcheted on its way would not decrypt the frames that receivers hold.
	"slow-first-key": func(t *testing.T, f call) {
		f.setSending(f.a, false)
		f.advanceTime(time.Second)
		f.keyDelay = 2500 * time.Millisecond
		f.setSending(f.a, true)
		first := f.requireFrame(f.a)
		f.advanceTime(1500 * time.Millisecond)
		f.joinDevice(1)
		f.advanceTime(1200 * time.Millisecond)
		requireResult(t, f.b, f.a, f.federation, first, nil)
		requireResult(t, f.c, f.a, f.federation, first, nil)
	},
	// The first key's route was lost with a node, and its repetition has a later step.
	"repeated-key-overtakes-the-first": func(t *testing.T, f call) {
		f.setSending(f.b, false)
		f.advanceTime(time.Second)
		f.isKeyLost = func(source, target *device) bool { return source == f.b && target == f.a }
		f.setSending(f.b, true)
		first, record := f.requireFrame(f.b), f.a.lastRecords[f.b]
		f.advanceTime(1500 * time.Millisecond)
		f.isKeyLost = nil
		f.joinDevice(1)
		f.advanceTime(time.Second)
		f.b.ring.handleRequest(f.now, f.a.Handle, false)
		f.pollDevice(f.b)
		f.advanceTime(time.Second)
		later := f.requireFrame(f.b)
		requireResult(t, f.a, f.b, f.federation, later, nil)
		requireResult(t, f.a, f.b, f.federation, first, ErrMissingKey)
		f.a.ring.receiveRecords(f.now, record)
		requireResult(t, f.a, f.b, f.federation, first, nil)
		requireResult(t, f.a, f.b, f.federation, later, ErrReplay)
		requireResult(t, f.a, f.b, f.federation, f.requireFrame(f.b), nil)
	},
	"speaker-stops": func(t *testing.T, f call) {
		frames := [...][]byte{f.requireFrame(f.b), f.requireFrame(f.b)}
		f.setSending(f.b, false)
		f.advanceTime(departedRetention - time.Millisecond)
		requireResult(t, f.a, f.b, f.federation, frames[0], nil)
		f.advanceTime(time.Millisecond)
		requireResult(t, f.a, f.b, f.federation, frames[1], ErrMissingKey)
		for _, key := range f.a.ring.ExportReceiverKeys(f.now) {
			if key.Sender == f.b.ID {
				t.Fatalf("%v is exported, although its sender is a listener", key)
			}
		}
	},
	"speaker-returns-before-its-key": func(t *testing.T, f call) {
		f.setSending(f.b, false)
		f.advanceTime(2 * time.Second)
		f.keyDelay = 2 * time.Second
		f.setSending(f.b, true)
		first := f.requireFrame(f.b)
		requireResult(t, f.a, f.b, f.federation, first, ErrMissingKey)
		f.advanceTime(2500 * time.Millisecond)
		requireAtMost(t, "request count", f.requestCount, 0)
		requireResult(t, f.a, f.b, f.federation, first, nil)
	},
	// The sender code omits a listener, so a home server must not be able to make one heard.
	"listener-sends-frames": func(t *testing.T, f call) {
		f.setSending(f.b, false, f.a.home)
		f.advanceTime(departedRetention)
		f.removeDevice(f.c, false)
		f.advanceTime(time.Second)
		frame := f.requireFrame(f.b)
		requireResult(t, f.a, f.b, f.federation, frame, ErrMissingKey)
		// b has never seen itself as a listener, and sends no new key.
		f.setSending(f.b, true, f.a.home)
		requireResult(t, f.a, f.b, f.federation, frame, nil)
	},
	// A summary erases the keys of a former sender, who may have missed that change and return with the same generation.
	"sender-returns-to-a-summary": func(t *testing.T, f call) {
		f.setSending(f.a, false)
		frame := f.requireFrame(f.b)
		requireResult(t, f.a, f.b, f.federation, frame, nil)
		f.pushDelta(f.a.home, Update{Removals: []Removal{{Handle: f.b.Handle, IsByModerator: true}}})
		requireResult(t, f.a, f.b, f.federation, f.requireFrame(f.b), ErrUnknownSender)
		f.setSending(f.b, true, f.a.home)
		f.advanceTime(minKeyArrivalTimeout + time.Second)
		requireResult(t, f.a, f.b, f.federation, f.requireFrame(f.b), nil)
		requireResult(t, f.a, f.b, f.federation, frame, ErrReplay)
	},
}

package engine

import (
	"fmt"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/store"
)

func TestPendingConnectionExtendsTheGracePeriodOnlyWhileDevicesResume(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		const deviceCount, stormDuration, lastResumeDelay = 2000, 12 * time.Second, 3 * time.Second
		a := f.servers["a"]
		a.crash()
		a.limits.MaxDeviceCount, a.limits.MaxRoomsPerUser = 2*deviceCount, deviceCount
		a.start()
		time.Sleep(time.Second)
		var roomID string
		var devices []*testDevice
		for index := range deviceCount {
			if index%100 == 0 {
				roomID = a.createRoom()
			}
			devices = append(devices, a.join(fmt.Sprint("u", index), roomID))
		}
		a.join("absent", roomID)
		time.Sleep(time.Second)
		a.crash()
		a.start()
		socket := &net.TCPConn{}
		a.engine.options.Arrivals.Add(socket)
		a.engine.options.Arrivals.AwaitServer(socket)
		last := devices[deviceCount-1]
		for _, device := range devices {
			if time.Sleep(stormDuration / deviceCount); device == last {
				time.Sleep(lastResumeDelay)
			}
			device.connect(true)
		}
		// A repeated resume does not move the bound.
		time.Sleep(maxResumeGap - time.Second)
		last.connect(true)
		time.Sleep(time.Second + 2*tickInterval)
		if roster, err := a.engine.GetRoster(f.t.Context(), roomID, last.userID); len(roster.GetEntries()) != 100 {
			f.t.Errorf("the last roster has %d members and the error %v, expected 100", len(roster.GetEntries()), err)
		}
	})
}

func TestResumesExtendTheGracePeriodOfAReadyServer(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		a := f.servers["a"]
		roomID := a.createRoom()
		var devices []*testDevice
		for index := range 6 {
			devices = append(devices, a.join(fmt.Sprint("u", index), roomID))
			devices[index].stopKeepAlives()
		}
		time.Sleep(14 * time.Second)
		_ = a.engine.update(func() error { a.engine.detectStall(14 * time.Second); return nil })
		time.Sleep(6 * time.Second)
		for _, device := range devices {
			time.Sleep(400 * time.Millisecond)
			if reason := device.getView().endReason; reason != 0 {
				f.t.Fatalf("the membership of %s ended with %v before its resume", device.userID, reason)
			}
			device.connect(true)
		}
	})
}

// P5: renewals wait for the overdue lease, and devices go mute after limits.KeyValidity without one.
func TestKeepAlivesDoNotRaiseTheBoundOfTheGracePeriod(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		const deviceCount = 300
		a := f.servers["a"]
		a.crash()
		a.limits.MaxDeviceCount = 2 * deviceCount
		a.start()
		time.Sleep(time.Second)
		var roomID string
		for index := range deviceCount {
			if index%75 == 0 {
				roomID = a.createRoom()
			}
			a.join(fmt.Sprint("u", index), roomID)
		}
		late := a.join("late", roomID)
		a.join("absent", roomID).stopKeepAlives()
		time.Sleep(19 * time.Second)
		late.stopKeepAlives()
		_ = a.engine.update(func() error { a.engine.detectStall(2 * time.Second); return nil })
		socket := &net.TCPConn{}
		a.engine.options.Arrivals.Add(socket)
		a.engine.options.Arrivals.AwaitServer(socket)
		time.Sleep(maxResumeGrace - time.Second)
		late.connect(true)
		time.Sleep(time.Second + 2*tickInterval)
		if age := f.clock.Now().Sub(late.getView().homeConfirmation); age > time.Second {
			t.Errorf("the home server's confirmation is %v old, expected a pushed one within %v of the stall", age, maxResumeGrace)
		}
	})
}

func TestIncompleteCallWaitsForItsSnapshotsOnlyWhileDevicesResume(t *testing.T) {
	const stormCount, resumeInterval = 450, 25 * time.Millisecond
	for name, test := range map[string]struct {
		resumeCount   int
		unconfirmedMs uint32
		isComplete    bool
		expectedDelay time.Duration
	}{
		"complete call":       {stormCount, 0, true, 0},
		"no other resume":     {0, 0, false, 1500 * time.Millisecond},
		"resumes end":         {120, 0, false, 3 * time.Second},
		"old confirmation":    {stormCount, 7000, false, 4 * time.Second},
		"recent confirmation": {stormCount, 0, false, 7 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			runFederation(t, abc[:2], func(f *testFederation) {
				a := f.servers["a"]
				roomID, stormRoomID := a.createRoom(), a.createRoom()
				first, second := a.join("first", roomID), a.join("second", roomID)
				f.servers["b"].join("remote", roomID)
				var others []*testDevice
				// The last one never resumes, which keeps the server unready.
				for index := range test.resumeCount + 1 {
					others = append(others, a.join(fmt.Sprint("u", index), stormRoomID))
				}
				time.Sleep(2 * time.Second)
				a.restartInShortOutage()
				var storm sync.WaitGroup
				defer storm.Wait()
				storm.Go(func() {
					for _, device := range others[:test.resumeCount] {
						time.Sleep(resumeInterval)
						device.connect(true)
					}
				})
				snapshotCount := first.getView().additions[first.userID]
				first.unconfirmedMs = test.unconfirmedMs
				resumedAt := time.Now()
				if first.connect(true); test.isComplete {
					second.connect(true)
				}
				for first.getView().additions[first.userID] == snapshotCount && time.Since(resumedAt) < time.Minute {
					time.Sleep(10 * time.Millisecond)
				}
				if delay := time.Since(resumedAt); delay < test.expectedDelay || delay > test.expectedDelay+3*tickInterval {
					f.t.Errorf("the snapshot came after %v, expected %v", delay, test.expectedDelay)
				}
			})
		})
	}
}

// restartInShortOutage restarts the server, and supplies the recovered log that absentMirror does not keep.
func (s *testServer) restartInShortOutage() {
	segment := store.LogSegment{Incarnation: s.engine.options.Incarnation, RecordCount: 2}
	s.crash()
	s.start()
	time.Sleep(tickInterval)
	_ = s.engine.update(func() error { s.engine.readiness.outage.segments = []store.LogSegment{segment}; return nil })
}

// P3: a device's first keep-alive follows its resume by limits.KeepAliveInterval, and announces no further resume.
func TestKeepAliveAfterAResumeDoesNotExtendTheGracePeriod(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		const deviceCount = 60
		a := f.servers["a"]
		roomID := a.createRoom()
		var devices []*testDevice
		for index := range deviceCount {
			devices = append(devices, a.join(fmt.Sprint("u", index), roomID))
		}
		a.join("absent", roomID)
		time.Sleep(time.Second)
		a.crash()
		a.start()
		for _, device := range devices {
			time.Sleep((resumeTimeout - resumeGraceExtension) / deviceCount)
			device.connect(true)
		}
		time.Sleep(resumeGraceExtension + 2*tickInterval)
		if err := a.engine.CheckReady(); err != nil {
			t.Errorf("%v after the start: %v", resumeTimeout+2*tickInterval, err)
		}
	})
}

// P6: the path returns after 5 s, the next dial follows within 500 ms, and takes 1.5 round trips of under 1 s.
func TestDeviceWithALatePathAndALongRoundTripKeepsItsMembership(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		a := f.servers["a"]
		roomID, devices := f.startCall(abc[:1])
		a.crash()
		a.start()
		time.Sleep(5*time.Second + 500*time.Millisecond + 1490*time.Millisecond)
		devices[0].connect(true)
		time.Sleep(time.Second)
		f.expectRoster(roomID, abc[:1], "@u:a")
	})
}

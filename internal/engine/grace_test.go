package engine

import (
	"fmt"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/store"
)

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

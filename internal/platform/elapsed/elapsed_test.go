package elapsed

import (
	"maps"
	"runtime"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/rollcall/rollcall/internal/platform/clock"
)

// testDisk is a store: its checkpoint, and the reading of each event by the event's real time.
type testDisk struct {
	checkpoint Checkpoint
	readings   map[time.Duration]Time
}

type testMachine struct {
	bootID              uint64
	bootedAt, startedAt time.Duration
	source              *Source
}

// testWorld is a server of several machines, of which one runs the clock.
type testWorld struct {
	now time.Duration
	// bootTimes has the start of each boot, at its ID minus one.
	bootTimes []time.Duration
	machines  [3]testMachine
	leader    *testMachine
	clock     *Clock
	disk      testDisk
	// history has each earlier state of the disk, as a backup and as a mirrored record.
	history []testDisk
	// earlierCount is the length of history at the start of the last run that may have lacked records.
	earlierCount int
}

func newTestWorld() *testWorld {
	w := &testWorld{disk: testDisk{readings: map[time.Duration]Time{}}}
	for index := range w.machines {
		w.restart(&w.machines[index], true)
	}
	w.startRun(&w.machines[0])
	return w
}

func (w *testWorld) getClockTime(m *testMachine) clock.Time {
	return clock.Epoch.Add(w.now - m.startedAt)
}

func (w *testWorld) restart(m *testMachine, isReboot bool) {
	if isReboot {
		w.bootTimes = append(w.bootTimes, w.now)
		m.bootID, m.bootedAt = uint64(len(w.bootTimes)), w.now
	}
	m.startedAt, m.source = w.now, NewSource(Boot{ID: m.bootID, UptimeAtEpoch: w.now - m.bootedAt})
	if m == w.leader {
		w.startRun(m)
	}
}

func (w *testWorld) startRun(m *testMachine) {
	w.continueRun(m)
	w.earlierCount = len(w.history)
	w.disk.checkpoint, _ = w.clock.MarkPossibleLoss()
}

// continueRun starts a run that has every record of the previous one.
func (w *testWorld) continueRun(m *testMachine) {
	stored, _ := DecodeCheckpoint(w.disk.checkpoint.Encode())
	w.leader, w.clock = m, m.source.StartClock(stored, w.getClockTime(m))
}

func (w *testWorld) commit(eventAt time.Duration, reading Time) {
	w.disk = testDisk{w.clock.NewCheckpoint(w.getClockTime(w.leader)), maps.Clone(w.disk.readings)}
	w.disk.readings[eventAt] = reading
	w.history = append(w.history, w.disk)
}

func (w *testWorld) recordEvent() { w.commit(w.now, w.clock.GetTimeAt(w.getClockTime(w.leader))) }

func (w *testWorld) replay(records ...testDisk) {
	now := w.getClockTime(w.leader)
	for _, record := range records {
		w.clock.ObserveReturned(record.checkpoint, now)
	}
	for _, record := range records {
		for _, eventAt := range slices.Sorted(maps.Keys(record.readings)) {
			w.commit(eventAt, w.clock.ConvertReading(record.readings[eventAt], record.checkpoint, now))
		}
	}
}

// observePeer reports the uptime of a boot to the leader, too high by excess.
func (w *testWorld) observePeer(bootID uint64, excess time.Duration) {
	w.leader.source.ObservePeer("peer", []Measurement{{BootID: bootID, Uptime: w.now - w.bootTimes[bootID-1] + excess}}, w.getClockTime(w.leader))
}

func (w *testWorld) getAge(eventAt time.Duration) time.Duration {
	return w.clock.PeekTimeAt(w.getClockTime(w.leader)).Sub(w.disk.readings[eventAt])
}

func TestAgeNeverExceedsRealTime(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w := newTestWorld()
		w.recordEvent()
		w.startRun(w.leader)
		drawMachine := func(t *rapid.T) *testMachine { return &w.machines[rapid.IntRange(0, 2).Draw(t, "machine")] }
		drawDisk := func(t *rapid.T) testDisk { return w.history[rapid.IntRange(0, len(w.history)-1).Draw(t, "disk")] }
		drawRecord := func(t *rapid.T) testDisk { return w.history[rapid.IntRange(0, w.earlierCount-1).Draw(t, "record")] }
		t.Repeat(map[string]func(*rapid.T){
			"wait":     func(t *rapid.T) { w.now += time.Duration(rapid.IntRange(1, 1e6).Draw(t, "seconds")) * time.Second },
			"event":    func(*rapid.T) { w.recordEvent() },
			"restart":  func(t *rapid.T) { w.restart(drawMachine(t), rapid.Bool().Draw(t, "isReboot")) },
			"observe":  func(t *rapid.T) { m := drawMachine(t); m.source.Observe(drawDisk(t).checkpoint, w.getClockTime(m)) },
			"peek":     func(*rapid.T) { w.clock.PeekTimeAt(w.getClockTime(w.leader)) },
			"write":    func(*rapid.T) { w.disk.checkpoint = w.clock.NewCheckpoint(w.getClockTime(w.leader)) },
			"peer":     func(t *rapid.T) { w.observePeer(uint64(rapid.IntRange(1, len(w.bootTimes)).Draw(t, "boot")), 0) },
			"failover": func(t *rapid.T) { w.startRun(drawMachine(t)) },
			"continue": func(t *rapid.T) { w.continueRun(drawMachine(t)) },
			"restore":  func(t *rapid.T) { w.disk = drawDisk(t); w.startRun(drawMachine(t)) },
			"wipe":     func(t *rapid.T) { w.disk = testDisk{readings: map[time.Duration]Time{}}; w.startRun(drawMachine(t)) },
			"replay":   func(t *rapid.T) { w.replay(drawRecord(t), drawRecord(t)) },
			"": func(t *rapid.T) {
				for eventAt := range w.disk.readings {
					if age := w.getAge(eventAt); age < 0 || age > w.now-eventAt {
						t.Fatalf("the event at %v has the age %v at %v", eventAt, age, w.now)
					}
				}
			},
		})
	})
}

// An event happens at 0, the last commit at 1 min, and the fault at 1 h.
func TestCountedTime(t *testing.T) {
	wipe := func(w *testWorld, isReboot bool) {
		w.disk = testDisk{readings: map[time.Duration]Time{}}
		w.restart(w.leader, isReboot)
		w.replay(w.history[0], w.history[1])
	}
	for name, test := range map[string]struct {
		fault       func(*testWorld)
		expectedAge time.Duration
	}{
		"crash":                {func(w *testWorld) { w.restart(w.leader, false) }, time.Hour},
		"reboot":               {func(w *testWorld) { w.restart(w.leader, true) }, time.Minute},
		"reboot_with_a_peer":   {func(w *testWorld) { w.restart(w.leader, true); w.observePeer(1, 0) }, time.Hour},
		"peer_after_a_reading": {func(w *testWorld) { w.restart(w.leader, true); w.recordEvent(); w.observePeer(1, 0) }, time.Minute},
		"hostile_peer":         {func(w *testWorld) { w.restart(w.leader, true); w.observePeer(1, 1000*time.Hour) }, time.Minute + maxStatedAge},
		"failover":             {func(w *testWorld) { w.startRun(&w.machines[1]) }, time.Hour},
		"failover_to_a_new":    {func(w *testWorld) { w.startRun(&w.machines[2]) }, time.Minute},
		"wipe":                 {func(w *testWorld) { wipe(w, false) }, time.Hour},
		"wipe_and_reboot":      {func(w *testWorld) { wipe(w, true) }, time.Minute},
	} {
		w := newTestWorld()
		w.recordEvent()
		w.now = time.Minute
		w.recordEvent()
		w.machines[1].source.Observe(w.disk.checkpoint, w.getClockTime(&w.machines[1]))
		w.now = time.Hour
		if test.fault(w); w.getAge(0) != test.expectedAge {
			t.Errorf("%s: the age is %v, expected %v", name, w.getAge(0), test.expectedAge)
		}
	}
}

// The lost events are 1 s apart, and no machine knows their boot.
func TestReturnedRecordsPrecedeTheRunThatLostThem(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w := newTestWorld()
		w.recordEvent()
		snapshot := w.disk
		for range 2 {
			w.now += time.Second
			w.recordEvent()
		}
		w.disk, w.now = snapshot, time.Minute
		w.restart(w.leader, true)
		w.recordEvent()
		for range rapid.IntRange(0, 4).Draw(t, "runCount") {
			w.now += time.Duration(rapid.IntRange(1, 100).Draw(t, "seconds")) * time.Second
			w.recordEvent()
			w.continueRun(&w.machines[rapid.IntRange(0, 1).Draw(t, "machine")])
		}
		w.replay(w.history[1], w.history[2])
		if readings := w.disk.readings; readings[2*time.Second] > readings[time.Minute] || readings[time.Second] > readings[time.Minute].Add(-time.Second) {
			t.Fatalf("the readings by real time are %v, expected the order of those times", readings)
		}
	})
}

func TestReadBootIsStableOnLinux(t *testing.T) {
	if first, second := ReadBoot(), ReadBoot(); (first == second) != (runtime.GOOS == "linux") {
		t.Errorf("ReadBoot returned %v and %v on %s", first, second, runtime.GOOS)
	}
}

func TestCheckpointOfStoreFormat6IsDecoded(t *testing.T) {
	expected := Checkpoint{reading: 1, bootID: 2, uptime: 3, gapEnd: 4}
	if actual, err := DecodeCheckpoint(expected.Encode()[:32]); actual != expected || err != nil {
		t.Errorf("DecodeCheckpoint returned %+v and %v, expected %+v", actual, err, expected)
	}
}

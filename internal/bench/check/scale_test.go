package check

import (
	"crypto/sha256"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// idealCall drives the checker with a call in which everything is delivered at once, from many
// goroutines.
type idealCall struct {
	*Call
	now         time.Duration
	serverCount int
	joinCount   int
	generation  uint64
	devices     []*Device
	ids         []MembershipID
}

func newIdealCall(t testing.TB, serverCount int) *idealCall {
	timeline, err := NewTimeline(TimelineOptions{ServerCount: serverCount})
	if err != nil {
		t.Fatal(err)
	}
	return &idealCall{Call: NewCall(CallOptions{Timeline: timeline}), serverCount: serverCount}
}

func (c *idealCall) forEachDevice(action func(index int, d *Device)) {
	const goroutineCount = 4
	var group sync.WaitGroup
	for first := range goroutineCount {
		group.Go(func() {
			for index := first; index < len(c.devices); index += goroutineCount {
				action(index, c.devices[index])
			}
		})
	}
	group.Wait()
}

func (c *idealCall) join(count int) {
	oldCount := len(c.devices)
	for range count {
		name := fmt.Sprint(c.joinCount)
		d, id := c.AddDevice(name, "phone", c.joinCount%c.serverCount), sha256.Sum256([]byte(name))
		c.devices, c.ids, c.joinCount = append(c.devices, d), append(c.ids, id), c.joinCount+1
		d.RecordJoinScheduled(c.now)
		d.RecordConnect(c.now)
		d.RecordJoinRequest(c.now, id, true)
		d.RecordJoinReceipt(c.now, &pb.Receipt{})
		for server := range c.serverCount {
			c.RecordServerChange(c.now, 0, server, id, added)
		}
	}
	c.forEachDevice(func(index int, d *Device) {
		ids := c.ids
		if index < oldCount {
			ids = ids[oldCount:]
		}
		for _, id := range ids {
			d.RecordRosterAddition(c.now, id)
		}
	})
}

// leave hangs up the oldest devices.
func (c *idealCall) leave(count int) {
	ids := slices.Clone(c.ids[:count])
	for index, d := range c.devices[:count] {
		d.RecordLeaveRequest(c.now)
		d.RecordLeaveReceipt(c.now, &pb.Receipt{})
		d.RecordStop(c.now)
		for server := range c.serverCount {
			c.RecordServerChange(c.now, 0, server, ids[index], hangUp)
		}
	}
	c.devices, c.ids = c.devices[count:], c.ids[count:]
	c.forEachDevice(func(_ int, d *Device) {
		for _, id := range ids {
			d.RecordRosterRemoval(c.now, id, hangUp)
		}
	})
}

func (c *idealCall) rotate() {
	c.generation++
	keyIndex := newKeyIndex(c.generation, 0)
	c.forEachDevice(func(index int, d *Device) {
		d.RecordKeysEncrypted(c.now, keyIndex, c.ids[:index])
		d.RecordKeysEncrypted(c.now, keyIndex, c.ids[index+1:])
	})
	c.forEachDevice(func(index int, d *Device) {
		for offset := 1; offset < len(c.ids); offset++ {
			d.RecordKeyReceived(c.now, c.ids[(index+offset)%len(c.ids)], keyIndex)
		}
	})
	c.forEachDevice(func(_ int, d *Device) { d.RecordKeySwitch(c.now, keyIndex) })
}

func (c *idealCall) sendFrames() {
	c.forEachDevice(func(index int, d *Device) {
		d.RecordKeepAlive(c.now)
		frame := d.sendFrame(c.now, c.now, newKeyIndex(c.generation, 0))
		c.devices[(index+1)%len(c.devices)].RecordDecryption(c.now, frame, Decrypted)
	})
}

// churn replaces count devices every 10 s.
func (c *idealCall) churn(count int, duration time.Duration) {
	for end := c.now + duration; c.now < end; {
		c.leave(count)
		c.join(count)
		c.rotate()
		c.now += 10 * time.Second
		c.sendFrames()
	}
}

func (c *idealCall) finish() *Report {
	states := map[int]FinalState{}
	for _, server := range c.ListServers() {
		states[server] = FinalState{Members: c.ids}
	}
	return c.Finish(c.now, states)
}

func TestConcurrentChurnIsCleanAndDeterministic(t *testing.T) {
	var summaries [2]string
	for run := range summaries {
		c := newIdealCall(t, 5)
		c.join(60)
		c.rotate()
		c.churn(10, 200*time.Second)
		report := c.finish()
		expectRules(t, report)
		if count := report.JoinToDecrypt.Summarize().Count; count != 260 || report.Checks[P4] == 0 {
			t.Errorf("%d joins are complete, expected 260; checks are %v", count, report.Checks)
		}
		for _, m := range c.listMemberships() {
			if m.keys.Load() != nil || m.join.Load() != nil || m.device.isStopped() && m.device.roster.present != nil {
				t.Fatalf("%v still has state per pair", m)
			}
		}
		summaries[run] = fmt.Sprint(report.Checks, report.Frames, report.LeaveToLockout)
	}
	if summaries[0] != summaries[1] {
		t.Errorf("two runs differ:\n%s\n%s", summaries[0], summaries[1])
	}
}

func reportHeap(b *testing.B, live any) {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	b.ReportMetric(float64(stats.HeapAlloc)/(1<<20), "heap-MiB")
	runtime.KeepAlive(live)
}

// BenchmarkRotation records 4 million encryptions and 4 million receipts in each iteration.
func BenchmarkRotation(b *testing.B) {
	c := newIdealCall(b, 25)
	c.join(2000)
	c.rotate()
	for b.Loop() {
		c.churn(5, time.Second)
	}
	reportHeap(b, c)
}

// BenchmarkFrames checks 4 million pairs in each iteration.
func BenchmarkFrames(b *testing.B) {
	c := newIdealCall(b, 25)
	c.join(2000)
	c.rotate()
	c.now = 11 * time.Second
	for b.Loop() {
		c.sendFrames()
	}
}

// BenchmarkBroadcast records 100 million roster additions in each iteration.
func BenchmarkBroadcast(b *testing.B) {
	var c *idealCall
	for b.Loop() {
		c = newIdealCall(b, 40)
		for range 100 {
			c.join(100)
		}
	}
	reportHeap(b, c)
}

// BenchmarkHourOfChurn takes 15,000 memberships through a call of 500.
func BenchmarkHourOfChurn(b *testing.B) {
	var c *idealCall
	for b.Loop() {
		c = newIdealCall(b, 10)
		c.join(500)
		c.churn(41, time.Hour)
	}
	reportHeap(b, c)
}

// BenchmarkSmallCalls holds 15,000 calls of 7 devices.
func BenchmarkSmallCalls(b *testing.B) {
	calls := make([]*idealCall, 15000)
	for b.Loop() {
		for index := range calls {
			calls[index] = newIdealCall(b, 3)
			calls[index].join(7)
			calls[index].churn(1, time.Minute)
		}
	}
	reportHeap(b, calls)
}

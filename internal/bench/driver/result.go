package driver

import (
	"maps"
	"slices"

	"github.com/rollcall/rollcall/internal/bench/check"
)

// maxErrorMessageCount bounds the distinct messages in Result.ErrorCounts.
const maxErrorMessageCount = 20

// Result is what a Driver measured. It survives a JSON round trip, and its zero value is empty.
type Result struct {
	Groups map[string]*GroupResult
	// ScheduleLag is how late the steps began, and FrameLag how late the frames were sent.
	ScheduleLag, FrameLag check.Histogram
	// CheckerLag is how late the records of split calls were applied. ClockErrorBound is how far, at
	// most, their parts' clocks were from the checker's.
	CheckerLag, ClockErrorBound check.Histogram
	WatchStreamBreakCount       int64
	// ErrorCounts counts, by message, the operations that failed and were not retried.
	ErrorCounts map[string]int64
}

// GroupResult covers the calls of one group.
type GroupResult struct {
	Check                           check.Report
	JoinToConnection, JoinToReceipt check.Histogram
	// DeviceByteCount is the devices' TLS traffic in both directions in the measured window, and
	// DeviceSeconds the time that they spent in a call in it.
	DeviceByteCount int64
	DeviceSeconds   float64
	// These are the parts of devices that are senders, or have asked to be.
	SenderByteCount int64
	SenderSeconds   float64
	// StageCheckCount is the part of P9's checks that are a frame of a former speaker at one receiver.
	StageCheckCount int64
}

// Merge adds other to r.
func (r *Result) Merge(other *Result) {
	for name, group := range other.Groups {
		r.getGroup(name).merge(group)
	}
	r.ScheduleLag.Merge(&other.ScheduleLag)
	r.FrameLag.Merge(&other.FrameLag)
	r.CheckerLag.Merge(&other.CheckerLag)
	r.ClockErrorBound.Merge(&other.ClockErrorBound)
	r.WatchStreamBreakCount += other.WatchStreamBreakCount
	for message, count := range other.ErrorCounts {
		r.countError(message, count)
	}
}

// MergeChecks returns the checker's report for all groups together.
func (r *Result) MergeChecks() *check.Report {
	total := &check.Report{}
	for _, name := range slices.Sorted(maps.Keys(r.Groups)) {
		total.Merge(&r.Groups[name].Check)
	}
	return total
}

func (r *Result) getGroup(name string) *GroupResult {
	if r.Groups == nil {
		r.Groups = map[string]*GroupResult{}
	}
	if r.Groups[name] == nil {
		r.Groups[name] = &GroupResult{}
	}
	return r.Groups[name]
}

func (r *Result) countError(message string, count int64) {
	if r.ErrorCounts == nil {
		r.ErrorCounts = map[string]int64{}
	}
	if r.ErrorCounts[message] == 0 && len(r.ErrorCounts) >= maxErrorMessageCount {
		message = "other errors"
	}
	r.ErrorCounts[message] += count
}

func (g *GroupResult) merge(other *GroupResult) {
	g.Check.Merge(&other.Check)
	g.JoinToConnection.Merge(&other.JoinToConnection)
	g.JoinToReceipt.Merge(&other.JoinToReceipt)
	g.DeviceByteCount += other.DeviceByteCount
	g.DeviceSeconds += other.DeviceSeconds
	g.SenderByteCount += other.SenderByteCount
	g.SenderSeconds += other.SenderSeconds
	g.StageCheckCount += other.StageCheckCount
}

// Progress is the state of a running Driver.
type Progress struct {
	// MemberCount is the devices that have a roster and have not departed.
	MemberCount int64
	// PendingJoinCount is the devices that have begun to join and have no roster yet.
	PendingJoinCount  int64
	FinishedCallCount int64
}

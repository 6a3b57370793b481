package budget

import (
	"time"

	"github.com/rollcall/rollcall/internal/platform/clock"
)

const (
	// ResumePacketCount is what a device's return costs, and maxResumeRate the resumes a second that one node is sent.
	ResumePacketCount = 8
	maxResumeRate     = 6000
	// initialRatePerDevice lets a restarted server take its devices back in about 3 s.
	initialRatePerDevice = 2
	// lateResumeWait is the wait from which resumes go ahead of the keys that have waited less than MaxPace.
	lateResumeWait = MaxPace / 2
)

// SetDeviceCount states the devices that have a membership, and how many of them have yet to resume it after a
// restart or a stall. The rate stays at one packet a second for each, below which no promise holds anyway, and
// until the first shortage it allows for their resumes.
func (b *Budget) SetDeviceCount(deviceCount, absentCount int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.deviceCount, b.absentCount = deviceCount, absentCount
	c := &b.controller
	c.floor = max(float64(deviceCount), minRate)
	if c.shortage == NoShortage {
		c.rate = min(max(c.rate, initialRatePerDevice*float64(deviceCount)), c.ceiling)
	}
}

// AddUnansweredResumes counts the resumes that wait for the core. A negative count removes them.
func (b *Budget) AddUnansweredResumes(count int) { b.unansweredResumeCount.Add(int64(count)) }

// estimateResumeBacklog returns the time that the resumes will take whose writes no queue shows yet.
func (b *Budget) estimateResumeBacklog() time.Duration {
	return b.estimateResumeDuration(max(b.absentCount, len(b.queues[Resume].tasks)) + int(b.unansweredResumeCount.Load()))
}

func (b *Budget) estimateResumeDuration(resumeCount int) time.Duration {
	return time.Duration(float64(resumeCount) / min(b.controller.rate/ResumePacketCount, maxResumeRate) * float64(time.Second))
}

// areResumesAhead reports whether Resume outranks Key. Delayed keys merge into fewer writes, while a delayed resume saves
// nothing, so late resumes take the slack of the keys (P8). See journal/lease-handover.md.
func (b *Budget) areResumesAhead(now clock.Time) bool {
	return b.getWait(Resume, now) > lateResumeWait && b.getWait(Key, now) < MaxPace
}

// getWait returns how long the oldest task of class has waited.
func (b *Budget) getWait(class Class, now clock.Time) time.Duration {
	if tasks := b.queues[class].tasks; len(tasks) > 0 {
		return now.Sub(tasks[0].queuedAt)
	}
	return 0
}

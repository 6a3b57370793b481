package budget

import (
	"time"

	"github.com/rollcall/rollcall/internal/platform/clock"
)

const (
	// ResumePacketCount is the packets that one device needs to reconnect and resume. maxResumeRate is the most
	// resumes a second that one node should be sent.
	ResumePacketCount = 8
	maxResumeRate     = 6000
	// lateResumeWait is the wait from which resumes go ahead of the keys that have waited less than MaxPace.
	lateResumeWait = MaxPace / 2
	// At one packet a second for each device, the minimum share of Resume needs 20 s for all. resumeFloorFactor makes that 5 s (P5, P6).
	resumeFloorFactor = 4
	// maxToleratedLossShare is what a loss of about an eighth in each direction shows as. An overshoot of the host's limit shows more.
	maxToleratedLossShare = 0.25
)

// SetDeviceCount sets the number of devices that have a membership, and how many of them have yet to resume it
// after a restart or a stall. Only a lasting heavy loss takes the rate below one packet a second for each device,
// which the promises need.
func (b *Budget) SetDeviceCount(deviceCount, absentCount int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.deviceCount, b.absentCount = deviceCount, absentCount
	c := &b.controller
	c.hasDeviceCount, c.hasReturningDevices = true, c.hasReturningDevices || absentCount > 0
	c.floor = max(float64(deviceCount), minRate)
	if c.shortage == NoShortage {
		c.rate = min(max(c.rate, c.floor), c.ceiling)
	}
}

// AddResumeHandshakes counts the connections of the class Resume that wait, in Wait or for a thread. A negative count removes them.
func (b *Budget) AddResumeHandshakes(count int) { b.resumeHandshakeCount.Add(int64(count)) }

// countWaitingResumes includes the connections without a resume mark while devices are absent.
func (b *Budget) countWaitingResumes() int {
	return int(b.resumeHandshakeCount.Load()) + min(len(b.queues[Handshake].tasks), b.absentCount)
}

// computeResumeRate returns the rate at which resumeCount resumes end within lateResumeWait. The rest of MaxPace is left to the
// writes that outrank them.
func computeResumeRate(resumeCount int) float64 {
	return float64(resumeCount*ResumePacketCount) / lateResumeWait.Seconds()
}

// toleratesLoss reports whether the rate grows despite a loss, because resumes would otherwise wait over MaxPace. Traffic that no budget
// paces can keep a host at a light loss, which a low rate then does not relieve, while each waiting device dials again.
func (c *controller) toleratesLoss(measured measurement) bool {
	return measured.lossShare > 0 && measured.lossShare < maxToleratedLossShare && !measured.isBusy &&
		c.rate < min(computeResumeRate(measured.resumeCount)/2, resumeFloorFactor*c.floorScale.scaleFloor(c.floor))
}

// AddUnansweredResumes counts the resumes that wait for the core. A negative count removes them.
func (b *Budget) AddUnansweredResumes(count int) { b.unansweredResumeCount.Add(int64(count)) }

// estimateResumeBacklog returns how long the expected resumes will take, whose writes are not queued yet.
func (b *Budget) estimateResumeBacklog() time.Duration {
	return b.estimateResumeDuration(max(b.absentCount, len(b.queues[Resume].tasks)) + int(b.unansweredResumeCount.Load()))
}

func (b *Budget) estimateResumeDuration(resumeCount int) time.Duration {
	return time.Duration(float64(resumeCount) / min(b.controller.rate/ResumePacketCount, maxResumeRate) * float64(time.Second))
}

// areResumesAhead reports whether Resume outranks Key. Delayed keys merge into fewer writes, while a delayed resume saves
// nothing, so late resumes take the slack of the keys (P8). See journal/decisions/failures/lease-handover.md.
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

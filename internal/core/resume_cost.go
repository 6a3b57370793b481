package core

import "time"

const (
	// resumeWindowDuration is the event loop's time for the resumes that one edge may always have at the core.
	// maxTotalResumeDuration bounds the sum over the edges, for which a leave may wait.
	resumeWindowDuration, maxTotalResumeDuration = 200 * time.Millisecond, time.Second
	// maxResumeWindowSize exceeds the devices of one edge.
	maxResumeWindowSize = 50_000
	// maxResumeSampleCount is the count at which older samples lose half of their weight.
	maxResumeSampleCount = 256
)

// resumeCost averages the event loop's time for a resume. An edge sees only latencies, which during a start are those of the
// finalisations. See journal/decisions/speed/resume-window.md. The zero value is ready.
type resumeCost struct {
	sampleCount   int64
	totalDuration time.Duration
}

func (c *resumeCost) addSample(duration time.Duration) {
	if c.sampleCount == maxResumeSampleCount {
		c.sampleCount, c.totalDuration = c.sampleCount/2, c.totalDuration/2
	}
	c.sampleCount, c.totalDuration = c.sampleCount+1, c.totalDuration+duration
}

// computeWindowSize returns CoreBatch.resume_window_size.
func (c *resumeCost) computeWindowSize(edgeCount int) uint32 {
	duration := min(resumeWindowDuration, maxTotalResumeDuration/time.Duration(edgeCount))
	return uint32(min(c.sampleCount*int64(duration)/max(int64(c.totalDuration), 1), maxResumeWindowSize))
}

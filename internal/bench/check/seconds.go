package check

import "time"

// secondBitCount keeps the histograms of all seconds small. Their percentiles are rounded up by at most 6.25%.
const secondBitCount = 5

// Second is what happened in one second of the run.
type Second struct {
	OfferedJoinCount   int64 `json:"offered,omitempty"`
	CompletedJoinCount int64 `json:"completed,omitempty"`
	ViolationCount     int64 `json:"violations,omitempty"`
	// ReattachmentCount counts the resumes and automatic rejoins that got their rosters.
	ReattachmentCount int64 `json:"reattachments,omitempty"`
	// JoinToDecrypt has the joins that were scheduled in this second, whenever they completed.
	JoinToDecrypt Histogram `json:"join_to_decrypt"`
}

// Seconds is keyed by the second of the run.
type Seconds map[int]*Second

func (s *Seconds) getSecond(at time.Duration) *Second {
	if *s == nil {
		*s = Seconds{}
	}
	number := int(max(at, 0) / time.Second)
	if (*s)[number] == nil {
		(*s)[number] = &Second{}
	}
	return (*s)[number]
}

func (s *Seconds) merge(other Seconds) {
	for number, added := range other {
		total := s.getSecond(time.Duration(number) * time.Second)
		total.OfferedJoinCount += added.OfferedJoinCount
		total.CompletedJoinCount += added.CompletedJoinCount
		total.ViolationCount += added.ViolationCount
		total.ReattachmentCount += added.ReattachmentCount
		total.JoinToDecrypt.Merge(&added.JoinToDecrypt)
	}
}

// joinSample is one scheduled join. completedAt is never if it did not complete.
type joinSample struct{ scheduledAt, completedAt time.Duration }

// exportJoinSamples needs c.mutex.
func (c *Call) exportJoinSamples(report *Report) {
	for _, sample := range c.joinSamples {
		scheduled := report.Seconds.getSecond(sample.scheduledAt)
		scheduled.OfferedJoinCount++
		if sample.completedAt != never {
			latency := sample.completedAt - sample.scheduledAt
			scheduled.JoinToDecrypt.addRounded(latency, secondBitCount)
			report.Seconds.getSecond(sample.completedAt).CompletedJoinCount++
			report.getMinuteHistogram(int(sample.scheduledAt / time.Minute)).Add(latency)
		}
	}
}

package core

import (
	"testing"
	"time"
)

func TestResumeWindowFollowsTheCostOfRecentResumes(t *testing.T) {
	var cost resumeCost
	if size := cost.computeWindowSize(1); size != 0 {
		t.Errorf("the size without a sample is %d, expected 0", size)
	}
	for _, step := range []struct {
		duration         time.Duration
		minSize, maxSize uint32
	}{{0, maxResumeWindowSize, maxResumeWindowSize}, {20 * time.Millisecond, 10, 11}, {20 * time.Microsecond, 9000, 10_000}} {
		for range 10 * maxResumeSampleCount {
			cost.addSample(step.duration)
		}
		if size := cost.computeWindowSize(1); size < step.minSize || size > step.maxSize {
			t.Errorf("the size after resumes of %v is %d, expected %d to %d", step.duration, size, step.minSize, step.maxSize)
		}
	}
	if size := cost.computeWindowSize(50); size < 900 || size > 1000 {
		t.Errorf("the size for each of 50 edges is %d, expected 900 to 1000", size)
	}
}

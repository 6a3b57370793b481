package server

import (
	"testing"
	"time"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func addSamples(meter *availabilityMeter, sample availabilitySample, count int) (last availability) {
	for range count {
		last = meter.addSample(sample)
	}
	return last
}

func TestOnlyAWaitWithoutWorkMakesANodeSlow(t *testing.T) {
	const late = 400 * time.Millisecond
	for name, test := range map[string]struct {
		sample availabilitySample
		count  int
		isSlow bool
	}{
		"starved":                        {availabilitySample{timerDelay: late, delay: late, usedCoreCount: 0.04, coreCount: 1}, 12, true},
		"all cores stopped in turn":      {availabilitySample{timerDelay: late, delay: late, usedCoreCount: 0.4, coreCount: 8}, 12, true},
		"a quota and a waiting core":     {availabilitySample{delay: 50 * time.Millisecond, coreWait: late, usedCoreCount: 0.04, coreCount: 0.04}, 50, true},
		"slow fsyncs":                    {availabilitySample{runningSync: late, previousSync: time.Second}, 60, true},
		"one long pause":                 {availabilitySample{timerDelay: time.Minute, delay: time.Minute, coreCount: 8}, 1, false},
		"one busy thread of many":        {availabilitySample{delay: late, coreWait: time.Minute, usedCoreCount: 1, coreCount: 32}, 1000, false},
		"busy with a third of the time":  {availabilitySample{timerDelay: late, delay: late, usedCoreCount: 8.0 / 3, coreCount: 8}, 1000, false},
		"a core that waits for the disk": {availabilitySample{coreWait: time.Minute, usedCoreCount: 0.04, coreCount: 8}, 1000, false},
		"harmless delays":                {availabilitySample{delay: 30 * time.Millisecond, usedCoreCount: 0.01, coreCount: 8}, 1000, false},
		"one long fsync":                 {availabilitySample{runningSync: 2 * time.Second, previousSync: time.Second}, 1000, false},
	} {
		if result := addSamples(&availabilityMeter{}, test.sample, test.count); result.isSlow != test.isSlow {
			t.Errorf("%s: the result is %+v, expected isSlow to be %t", name, result, test.isSlow)
		}
	}
}

// An idle node has no delay, but would be as slow as the leader with its load.
func TestNodeThatWouldBeAsSlowReplacesNoLeader(t *testing.T) {
	starved, idle := availabilitySample{delay: time.Second, usedCoreCount: 0.1, coreCount: 8}, availabilitySample{coreCount: 8}
	leader := addSamples(&availabilityMeter{}, starved, 20)
	var formerLeader availabilityMeter
	addSamples(&formerLeader, starved, 20)
	sampleCount := int(30 * time.Second / sampleInterval)
	for _, test := range []struct {
		name          string
		follower      availability
		isReplacement bool
	}{
		{"an idle node", addSamples(&availabilityMeter{}, idle, 1), true},
		{"a node with a quota of the leader's usage", addSamples(&availabilityMeter{}, availabilitySample{coreCount: 0.1}, 1), false},
		{"a node that was slow 30 s ago", addSamples(&formerLeader, idle, sampleCount), false},
		{"a node that was slow 60 s ago", addSamples(&formerLeader, idle, sampleCount), true},
	} {
		listed := &pb.NodeStatus{Address: "other", IsVoter: true, IsReachable: true, Capacity: &pb.NodeCapacity{AvailabilityPercent: test.follower.statedPercent}}
		if problem := leader.describeProblem([]*pb.NodeStatus{listed}, "own"); (problem != "") != test.isReplacement {
			t.Errorf("beside %s, which states %d%%, the leader's problem is %q", test.name, test.follower.statedPercent, problem)
		}
	}
	if problem := leader.describeProblem([]*pb.NodeStatus{{Address: "other", IsVoter: true, IsReachable: true}}, "own"); problem != "" {
		t.Errorf("beside a node of release 0.4, the leader's problem is %q, expected none", problem)
	}
}

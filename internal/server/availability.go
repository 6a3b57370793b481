package server

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/node"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/platform/cpu"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// A node's availability is the share of the time in which its machine runs its work. A wait counts against it only as far as the process
// used no CPU time meanwhile, so load does not lower it. See journal/decisions/failures/slow-node.md.

const (
	// sampleInterval is 200 ms divided by the golden ratio, so that samples meet every phase of a CPU quota's period.
	sampleInterval = 123607 * time.Microsecond
	// maxPromptDelay is the delay of a sample from which the process was not running, or was busy.
	maxPromptDelay = 10 * time.Millisecond
	// maxPromptSync is the duration of an fsync up to which the disk lowers no sample.
	maxPromptSync = 100 * time.Millisecond
	// maxWaitWeight is the most that one pause or one fsync counts. The election and the devices' heartbeats deal with longer ones.
	maxWaitWeight            = time.Second
	availabilityTimeConstant = 2500 * time.Millisecond

	// A node is slow below minAvailability, if its work waits for minHarmfulDelay on average. A shared host can take two thirds of any node's time.
	minAvailability = 0.2
	minHarmfulDelay = 100 * time.Millisecond
	// recoveryDuration is how long the stated availability of a node that was slow takes from 0 to 100%. A machine that is
	// slow only under load looks fast once it is idle, and must not get that load back at once.
	recoveryDuration = 2 * time.Minute
)

// slownessCause is what lowers a node's availability most.
type slownessCause int

const (
	causeCPU slownessCause = iota
	causeSync
	// causeStall is the finding of a stallDetector.
	causeStall
)

var slownessProblems = map[slownessCause]string{causeCPU: "its machine gives it too little CPU time", causeSync: node.SlowDiskProblem, causeStall: stallProblem}

// availability is one result of an availabilityMeter.
type availability struct {
	share  float64
	isSlow bool
	cause  slownessCause
	// statedPercent is NodeCapacity.availability_percent.
	statedPercent uint32
}

// describeProblem returns why the node at ownAddress should leave its work to the other nodes, or "". A slow node has no problem
// unless a voter is much faster, since a handover between equal machines only adds work.
func (a availability) describeProblem(nodes []*pb.NodeStatus, ownAddress string) string {
	isReplacement := func(listed *pb.NodeStatus) bool {
		return listed.Address != ownAddress && listed.IsVoter && isHealthy(listed) && node.IsMuchFaster(listed.Capacity, convertToPercent(a.share))
	}
	if a.cause == causeStall || a.isSlow && slices.ContainsFunc(nodes, isReplacement) {
		return slownessProblems[a.cause]
	}
	return ""
}

func convertToPercent(share float64) uint32 { return uint32(math.Round(100 * share)) }

// availabilitySample is what a node found at one multiple of sampleInterval.
type availabilitySample struct {
	// timerDelay is how long after that time the timer fired, and delay when the process had also read its input.
	timerDelay, delay time.Duration
	// coreWait is the age of the running probe of the core.
	coreWait time.Duration
	// usedCoreCount is the mean since the previous sample, and coreCount the capacity. Both are zero if they are unknown.
	usedCoreCount, coreCount float64
	// runningSync and previousSync are the results of node.Node.GetSyncDurations.
	runningSync, previousSync time.Duration
}

// availabilityMeter keeps moving averages of samples. It is pure, and its zero value has full availability.
type availabilityMeter struct {
	// cpuLoss and syncLoss are shares of the time. Their sum is 1 less the availability.
	cpuLoss, syncLoss float64
	meanDelaySeconds  float64
	// heldLoss is the loss when the node was last slow, less its recovery since.
	heldLoss float64
}

func (m *availabilityMeter) addSample(sample availabilitySample) availability {
	var cpuLoss, syncLoss float64
	delay, weight := max(sample.delay, sample.coreWait), sampleInterval
	if sample.delay > maxPromptDelay {
		// One busy thread can delay input. Load delays a timer that long only if every thread is busy.
		busyCoreCount := 1.0
		if sample.timerDelay >= minHarmfulDelay {
			busyCoreCount = max(sample.coreCount, 1)
		}
		cpuLoss = 1 - min(sample.usedCoreCount/busyCoreCount, 1)
		// The samples that were due meanwhile would have been late too.
		weight = min(sampleInterval+(sample.delay-maxPromptDelay).Truncate(sampleInterval), maxWaitWeight)
	} else if sample.previousSync > maxPromptSync {
		syncLoss, delay = 1-maxPromptSync.Seconds()/sample.previousSync.Seconds(), max(delay, sample.previousSync)
		if sample.runningSync > maxWaitWeight {
			weight = 0
		}
	}
	gain := 1 - math.Exp(-weight.Seconds()/availabilityTimeConstant.Seconds())
	m.cpuLoss += (cpuLoss - m.cpuLoss) * gain
	m.syncLoss += (syncLoss - m.syncLoss) * gain
	m.meanDelaySeconds += (min(delay, maxWaitWeight).Seconds() - m.meanDelaySeconds) * gain

	result := availability{share: max(1-m.cpuLoss-m.syncLoss, 0)}
	result.isSlow = result.share < minAvailability && m.meanDelaySeconds >= minHarmfulDelay.Seconds()
	if m.syncLoss > m.cpuLoss {
		result.cause = causeSync
	}
	if m.heldLoss = max(m.heldLoss-weight.Seconds()/recoveryDuration.Seconds(), 0); result.isSlow {
		m.heldLoss = 1 - result.share
	}
	stated := min(result.share, 1-m.heldLoss)
	if sample.coreCount > 0 {
		stated = min(stated, sample.coreCount) // An idle node never meets its quota.
	}
	result.statedPercent = convertToPercent(stated)
	return result
}

// measureAvailability keeps n.availability current until ctx ends. waitForBacklog is nil, or that of budget.Options.
func (n *nodeState) measureAvailability(ctx context.Context, options *Options, waitForBacklog func()) {
	var meter availabilityMeter
	var previous cpu.Usage
	for previousAt := options.Clock.Now(); ; {
		dueAt := clock.GetNextTick(previousAt, sampleInterval)
		if options.Clock.Sleep(ctx, dueAt.Sub(options.Clock.Now())) != nil {
			return
		}
		timerDelay := options.Clock.Now().Sub(dueAt)
		if waitForBacklog != nil {
			waitForBacklog()
		}
		now := options.Clock.Now()
		sample := availabilitySample{timerDelay: timerDelay, delay: now.Sub(dueAt), coreWait: n.probes.getLongestWait()}
		if options.ReadCPUUsage != nil {
			usage := options.ReadCPUUsage()
			sample.usedCoreCount, sample.coreCount, previous = (usage.Time-previous.Time).Seconds()/now.Sub(previousAt).Seconds(), usage.Capacity, usage
		}
		if local := n.current.Load(); local != nil {
			sample.runningSync, sample.previousSync = local.GetSyncDurations()
		}
		n.availability.Store(new(meter.addSample(sample)))
		previousAt = now
	}
}

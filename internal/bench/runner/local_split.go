package runner

import (
	"fmt"
	"net"
	"time"

	"github.com/rollcall/rollcall/internal/bench/driver"
	"github.com/rollcall/rollcall/internal/bench/plan"
)

const (
	// maxUnsplitConnectionCount is the call from which one worker would come near its limit of 20,000 open files.
	maxUnsplitConnectionCount = 16_000
	// The processes of a split call need time 0 before they create its room. On one machine they then get splitSetupTime, and
	// setupTimePerAttendee more for each past attendee.
	splitSetupTime       = 10 * time.Second
	setupTimePerAttendee = 5 * time.Millisecond
)

// countLocalParts returns the number of workers on this machine over which call must be split, or zero.
func countLocalParts(call *plan.Call) int {
	if count := estimateConnectionCount(call); count >= maxUnsplitConnectionCount {
		return divideRoundingUp(count, maxWorkerConnectionCount)
	}
	return 0
}

// computeSplitDelay returns the time that the split calls of a run on one machine need before time 0.
func computeSplitDelay(calls []*plan.Call) (delay time.Duration) {
	for _, call := range calls {
		if countLocalParts(call) > 0 {
			delay = max(delay, splitSetupTime+time.Duration(call.Group.PastAttendeeCount)*setupTimePerAttendee)
		}
	}
	return delay
}

// startLocalSplit starts the checker and the parts of the one call of share, whose whole task is task.
func (r *run) startLocalSplit(share *shard, environment []string, task assignment, partCount int) error {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return err
	}
	defer listener.Close()
	heapSize, callIndex := task.HeapSize, share.calls[0].Index
	task.HeapSize, task.listener = 0, listener
	if r.Hosts != nil {
		task.Start = r.Hosts.Start
	}
	task.Split = &driver.Split{PartCount: partCount, Secret: r.federationOptions.Secret}
	if _, err := r.startChild(fmt.Sprintf("call%d-checker", callIndex), environment, task); err != nil {
		return err
	}
	task.HeapSize, task.Split.CheckerAddress = heapSize/int64(partCount), listener.Addr().String()
	for index := range partCount {
		task.Split.PartIndex = index
		worker, err := r.startChild(fmt.Sprintf("call%d-part%d", callIndex, index), environment, task)
		if err != nil {
			return err
		}
		worker.deviceCount = share.deviceCount / partCount
		worker.lowerPriority(share.getNiceness())
	}
	return nil
}

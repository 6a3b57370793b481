package driver

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/rollcall/rollcall/internal/bench/check"
	"github.com/rollcall/rollcall/internal/bench/fault"
	"github.com/rollcall/rollcall/internal/bench/plan"
	"github.com/rollcall/rollcall/internal/bench/runclock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	comparisonInterval = 250 * time.Millisecond
	// leaseFiringLimit is P2's bound on when a silent device's leave is recorded.
	leaseFiringLimit = 30 * time.Second
	// extraComparisonCount is how often a call with a lease that may still fire is read again after
	// SettleTimeout, because that leave can fall between the reads of two servers.
	extraComparisonCount = 4
	// comparisonTimeout ends all reads, so that a server that answers none cannot cost one apiTimeout for each of
	// thousands of calls. A state that was not read is a violation.
	comparisonTimeout = 2 * time.Minute
)

// finishCalls compares each call's servers until they agree or SettleTimeout has passed, and then
// has the checker judge the last answers.
func (d *Driver) finishCalls(ctx context.Context) error {
	readContext, cancel := context.WithTimeout(ctx, comparisonTimeout)
	defer cancel()
	lateRoundCount := 0
	for unfinished := d.calls; ; {
		now := d.Clock.GetElapsed()
		if now >= d.duration+SettleTimeout {
			lateRoundCount++
		}
		if d.collector != nil {
			// The checker knows which servers and users are in the room.
			if err := d.collector.waitUntilMerged(ctx, now); err != nil {
				return err
			}
		}
		silentSince := findEarliestRunningSilence(now, slices.Concat(d.Schedule.ListOutages(), d.ExternalSchedule.ListOutages()))
		var mutex sync.Mutex
		var unsettled []*call
		err := forEachCall(ctx, unfinished, func(c *call, _ context.Context) error {
			states, err := c.readFinalStates(readContext)
			mayRetry := lateRoundCount == 0 || lateRoundCount <= extraComparisonCount && c.hasSilentDevice(silentSince)
			if mayRetry && (err != nil || !areEqual(states) || c.checker.IsFinalReadOutdated()) {
				mutex.Lock()
				defer mutex.Unlock()
				unsettled = append(unsettled, c)
				return nil
			}
			if err != nil {
				d.recordError("final comparison", err)
			}
			return c.finish(states)
		})
		if err != nil || len(unsettled) == 0 {
			return err
		}
		unfinished = unsettled
		if err := runclock.Sleep(ctx, comparisonInterval); err != nil {
			return err
		}
	}
}

// findEarliestRunningSilence returns the earliest time at which a device can have fallen silent whose lease has not fired by now.
// A server that is down fires no lease, and has a grace period afterwards.
func findEarliestRunningSilence(now time.Duration, outages []fault.Interval) time.Duration {
	since := now - leaseFiringLimit
	for _, outage := range slices.SortedFunc(slices.Values(outages), func(a, b fault.Interval) int { return cmp.Compare(b.End, a.End) }) {
		if outage.End >= since {
			since = min(since, outage.Start-leaseFiringLimit)
		}
	}
	return since
}

// hasSilentDevice reports whether a device has vanished or crashed since a time.
func (c *call) hasSilentDevice(since time.Duration) bool {
	return slices.ContainsFunc(c.script.Steps, func(step plan.Step) bool {
		return step.At >= since && (step.Operation == plan.OperationVanish || step.Operation == plan.OperationCrash)
	})
}

func (c *call) finish(states map[int]check.FinalState) error {
	d := c.driver
	now := d.Clock.GetElapsed()
	if d.collector != nil {
		if err := d.collector.releaseParts(now); err != nil {
			return err
		}
	}
	report := c.checker.Finish(now, states)
	d.updateResult(func(result *Result) { result.getGroup(c.Group.Name).Check.Merge(report) })
	if c.stage != nil {
		stageReport := c.stage.Finish()
		for index := range stageReport.Examples {
			stageReport.Examples[index].Call = c.formatName()
		}
		d.updateResult(func(result *Result) {
			result.getGroup(c.Group.Name).merge(&GroupResult{Check: *stageReport, StageCheckCount: stageReport.Checks[check.P9]})
		})
	}
	c.addUsage()
	d.finishedCallCount.Add(1)
	return nil
}

// addUsage adds the traffic and the time of this process's devices to the result.
func (c *call) addUsage() {
	c.mutex.RLock()
	deviceTime, senderTime := c.deviceTime, c.senderTime
	c.mutex.RUnlock()
	c.driver.updateResult(func(result *Result) {
		group := result.getGroup(c.Group.Name)
		group.DeviceByteCount += c.byteCount.Load()
		group.DeviceSeconds += deviceTime.Seconds()
		group.SenderByteCount += c.senderByteCount.Load()
		group.SenderSeconds += senderTime.Seconds()
	})
}

// readFinalStates reads all servers of the room at once. A server that fails has no state.
func (c *call) readFinalStates(ctx context.Context) (map[int]check.FinalState, error) {
	ctx, cancel := context.WithTimeout(ctx, apiTimeout)
	defer cancel()
	var (
		readers   sync.WaitGroup
		mutex     sync.Mutex
		states    = map[int]check.FinalState{}
		lastError error
	)
	c.checker.RecordFinalRead(c.driver.Clock.GetElapsed())
	for _, server := range c.checker.ListServers() {
		readers.Go(func() {
			state, err := c.readFinalState(ctx, server)
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				lastError = fmt.Errorf("server %d: %w", server, err)
			} else {
				states[server] = state
			}
		})
	}
	readers.Wait()
	return states, lastError
}

func (c *call) readFinalState(ctx context.Context, server int) (state check.FinalState, err error) {
	services, err := c.driver.getServices(server)
	if err != nil {
		return state, err
	}
	// An attendee reads a room only while it is in the call, so there the operator reads.
	getRoster, userContext := services.Admin.GetRoomRoster, ctx
	if !c.mayHaveAttendees() {
		reader, hasReader := c.checker.findReader(server)
		if !hasReader {
			return state, errors.New("no user of the server is known to be in the room")
		}
		if _, userContext, err = c.driver.authenticateUser(ctx, server, reader); err != nil {
			return state, err
		}
		getRoster = services.Rooms.GetRoster
	}
	roster, err := getRoster(userContext, &pb.GetRosterRequest{RoomId: c.roomID})
	if err != nil {
		return state, err
	}
	state.Heads = roster.GetHeads()
	for _, entry := range roster.GetEntries() {
		state.Members = append(state.Members, parseID(entry.GetMembershipId()))
	}
	listEvents := services.Admin.ListRoomEvents
	for request := (&pb.ListEventsRequest{RoomId: c.roomID}); ; {
		page, err := listEvents(ctx, request)
		if connect.CodeOf(err) == connect.CodeUnimplemented {
			// The first release shows every event to any member instead.
			listEvents, ctx = services.Rooms.ListEvents, userContext
			page, err = listEvents(ctx, request)
		}
		if err != nil {
			return state, err
		}
		for _, event := range page.GetEvents() {
			state.EventIDs = append(state.EventIDs, event.GetEventId())
		}
		request.PageToken = page.GetNextPageToken()
		if len(request.PageToken) == 0 {
			slices.SortFunc(state.EventIDs, bytes.Compare)
			return state, nil
		}
	}
}

// areEqual only decides whether to read again. The checker makes the judgement.
func areEqual(states map[int]check.FinalState) bool {
	var first *check.FinalState
	for _, state := range states {
		if first == nil {
			first = &state
		} else if !slices.Equal(first.Members, state.Members) || !slices.EqualFunc(first.Heads, state.Heads, bytes.Equal) ||
			!slices.EqualFunc(first.EventIDs, state.EventIDs, bytes.Equal) {
			return false
		}
	}
	return true
}

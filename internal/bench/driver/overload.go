package driver

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/rollcall/rollcall/client"
)

// A server whose machine is not slowed can be overloaded only by a load of minOverloadingLoad. Each member of each of its calls
// is one unit of load, and so are pairsPerLoadUnit pairs of a local device and a sender.
const minOverloadingLoad, pairsPerLoadUnit = 500, 50

// isShedding tells a retry hint for overload from others, such as that of a server without a leader, which has the same code.
// The checker decides whether it excuses anything.
func isShedding(err error) bool {
	refusal, isRefusal := errors.AsType[*client.ServerError](err)
	return isRefusal && refusal.RetryAfter > 0 && strings.Contains(refusal.Message, "overloaded")
}

// hintPollInterval is the greatest delay of a hint that repeats the previous one, which is no change of the SDK's state.
const hintPollInterval = time.Second

// watchShedding reports each retry hint for overload of the present join or rejoin, for which the SDK has no hook.
func (d *device) watchShedding() {
	var lastHint error
	for isJoining := true; isJoining && d.call.driver.ctx.Err() == nil; {
		ctx, cancel := context.WithTimeout(d.call.driver.ctx, hintPollInterval)
		isJoining = false
		for state := range d.sdk.WatchState(ctx) {
			if isJoining = state.Phase == client.Joining; !isJoining {
				break
			}
			if isShedding(state.Err) && state.Err != lastHint { //nolint:errorlint // Each answer is a new value.
				lastHint = state.Err
				d.recordNow(record{kind: recordJoinDeferral})
			}
		}
		cancel()
	}
}

// newOverloadTest returns check.TimelineOptions.MayBeOverloaded, which relies on the plan, and on no server.
func (d *Driver) newOverloadTest() func(server int) bool {
	pairCounts, memberCounts := make([]int, d.Plan.Scenario.Servers.Count), make([]int, d.Plan.Scenario.Servers.Count)
	for _, planned := range d.Plan.Calls {
		senderCount := 0
		for _, slot := range planned.Slots {
			if slot.IsSender {
				senderCount++
			}
		}
		for _, slot := range planned.Slots {
			pairCounts[slot.Server] += senderCount
		}
		for _, server := range planned.Servers {
			memberCounts[server] += len(planned.Slots)
		}
	}
	return func(server int) bool {
		return memberCounts[server]+pairCounts[server]/pairsPerLoadUnit >= minOverloadingLoad
	}
}

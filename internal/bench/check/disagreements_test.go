package check

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// drawDisagreement returns a call with random faults, and a membership in a random state on each server during held.
// All times are whole seconds, so that they often fall on the bounds of the limits.
func drawDisagreement(t *testing.T, seed uint64) (c *Call, m *membership, held interval) {
	serverCount := 6
	if seed%100 == 0 {
		serverCount = 70 // A bitset then has two words.
	}
	random := rand.New(rand.NewPCG(seed, 0))
	drawTime := func(end time.Duration) time.Duration {
		return time.Duration(random.Int64N(int64(end/time.Second)+1)) * time.Second
	}
	var faults []Fault
	for range 3 {
		start := drawTime(30 * time.Second)
		kind := []FaultKind{Partition, Kill, Pause}[random.IntN(3)]
		faults = append(faults, Fault{Kind: kind, Start: start, End: start + drawTime(20*time.Second), Servers: random.Perm(serverCount)[:1+random.IntN(3)]})
	}
	timeline, err := NewTimeline(TimelineOptions{ServerCount: serverCount, Faults: faults})
	if err != nil {
		t.Fatal(err)
	}
	c = NewCall(CallOptions{Timeline: timeline})
	held.start = drawTime(time.Minute)
	held.end = held.start + time.Second + drawTime(5*time.Second)
	m = newMembership(c.AddDevice("user", "phone", random.IntN(serverCount)), 0, MembershipID{}, true, drawTime(held.start))
	m.divergedAt = always
	for _, number := range random.Perm(serverCount) {
		server := c.getServer(number)
		server.userCount, server.enteredAt = random.IntN(8), drawTime(held.start)-10*time.Second
		if view := m.getView(server.slot); random.IntN(5) > 0 {
			view.changedAt, view.isPresent, view.isReported = drawTime(held.start), random.IntN(2) == 0, random.IntN(8) == 0
			view.firstAddedAt = drawTime(view.changedAt)
			view.removalReason = []pb.LeaveReason{hangUp, pb.LeaveReason_LEAVE_REASON_ENTRY_EXPIRED}[random.IntN(2)]
		}
	}
	return c, m, held
}

func TestPairFiltersChangeNoVerdictAndNoFigure(t *testing.T) {
	describeResult := func(c *Call, m *membership) string {
		result := fmt.Sprint(m.views, c.violations.counts)
		for _, h := range c.heals {
			result += fmt.Sprint(" ", h.convergedAt)
		}
		for _, example := range c.violations.examples {
			result += fmt.Sprint("\n", example.at, example.message)
		}
		return result
	}
	var violationCount, extendedHealCount int
	for seed := range uint64(5000) {
		c, m, held := drawDisagreement(t, seed)
		for _, holder := range c.servers {
			for _, other := range c.servers {
				if holder.isCheckable() && other.isCheckable() && m.views[holder.slot].isPresent && !m.views[other.slot].isPresent {
					c.measureDisagreement(m, holder, other, held.end)
					c.checkDisagreement(m, holder, other, held)
				}
			}
		}
		expected := describeResult(c, m)
		c, m, held = drawDisagreement(t, seed)
		c.pairs.checkDisagreements(m, held)
		if actual := describeResult(c, m); actual != expected {
			t.Fatalf("seed %d: the selected pairs give\n%s\nand all pairs give\n%s", seed, actual, expected)
		}
		violationCount += len(c.violations.examples)
		if h := c.heals[0]; h.convergedAt > h.fault.End {
			extendedHealCount++
		}
	}
	if violationCount < 500 || extendedHealCount < 500 {
		t.Errorf("the seeds have %d violations and extend %d heals, expected at least 500 of each", violationCount, extendedHealCount)
	}
}

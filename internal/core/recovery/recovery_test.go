package recovery

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/roster"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func getTime(seconds float64) clock.Time {
	return clock.Epoch.Add(time.Duration(seconds * float64(time.Second)))
}

// effects has the results of the methods of a Machine.
type effects struct{ mustRecordLoss, hasCaughtUp, hasDecided, isServing bool }

// input calls one method of m, and records its results.
type input func(m *Machine, now clock.Time, results *effects)

func markLoaded(m *Machine, now clock.Time, _ *effects)   { m.MarkLoaded(now) }
func startCatchUp(m *Machine, now clock.Time, _ *effects) { m.StartCatchUp(now) }
func recordLostRoom(m *Machine, _ clock.Time, _ *effects) { m.RecordLostRoom() }
func recordLostEvent(m *Machine, _ clock.Time, results *effects) {
	results.mustRecordLoss = m.RecordLostEvent()
}

func checkCatchUp(isAnyAwaited bool) input {
	return func(m *Machine, now clock.Time, results *effects) {
		results.hasCaughtUp = m.CheckCatchUp(now, isAnyAwaited)
	}
}

func recordRenewal(isFull bool) input {
	return func(m *Machine, now clock.Time, results *effects) {
		results.hasDecided, results.isServing = m.RecordRenewal(now, isFull, true)
	}
}

func recordStall(duration time.Duration) input {
	return func(m *Machine, now clock.Time, _ *effects) { m.RecordStall(now, duration) }
}

func recordReturnedRenewal(renewedAt clock.Time) input {
	return func(m *Machine, _ clock.Time, _ *effects) { m.RecordReturnedRenewal(renewedAt) }
}

func startMachine(inputs ...input) *Machine {
	m := New(Options{StartedAt: clock.Epoch})
	for _, apply := range append([]input{markLoaded, startCatchUp}, inputs...) {
		apply(m, clock.Epoch, &effects{})
	}
	return m
}

func TestPhasesAndEffects(t *testing.T) {
	m := New(Options{StartedAt: clock.Epoch})
	for index, step := range []struct {
		seconds       float64
		input         input
		expectedPhase Phase
		expected      effects
	}{
		{0.5, markLoaded, Replaying, effects{}},
		{0.6, recordLostEvent, Replaying, effects{mustRecordLoss: true}},
		{0.7, recordLostEvent, Replaying, effects{}},
		{1, startCatchUp, CatchingUp, effects{}},
		{2.9, checkCatchUp(true), CatchingUp, effects{}},
		{3, checkCatchUp(true), CatchingUp, effects{hasCaughtUp: true}},
		{3, recordRenewal(false), Serving, effects{isServing: true}},
		{9, recordRenewal(true), Serving, effects{hasDecided: true}},
		{20, recordStall(2 * time.Second), Serving, effects{}},
		{30, recordStall(3 * time.Second), CatchingUp, effects{}},
		{30, recordRenewal(true), CatchingUp, effects{}},
		{30.1, checkCatchUp(false), CatchingUp, effects{}},
		{30.1, recordRenewal(false), Serving, effects{isServing: true}},
	} {
		var ready effects
		step.input(m, getTime(step.seconds), &ready)
		if m.GetPhase() != step.expectedPhase || ready != step.expected {
			t.Fatalf("step %d gave phase %d and %+v, expected %d and %+v", index, m.GetPhase(), ready, step.expectedPhase, step.expected)
		}
	}
}

func TestLostRoomMakesTheFirstCatchUpTakeItsFullTime(t *testing.T) {
	m := startMachine(recordLostRoom, checkCatchUp(false))
	if m.HasCaughtUp() {
		t.Fatal("the catch-up ended at once")
	}
	m.CheckCatchUp(clock.Epoch.Add(limits.RecoveryTimeout), false)
	if !m.HasCaughtUp() {
		t.Error("the catch-up did not end at its deadline")
	}
}

func TestCompleteLogRenewsBeforeTheCatchUp(t *testing.T) {
	m := New(Options{StartedAt: clock.Epoch, Inherited: &pb.LeaseUpdate{}})
	m.MarkLoaded(clock.Epoch)
	m.StartCatchUp(clock.Epoch)
	m.RecordRenewal(clock.Epoch, true, true)
	if !m.IsRenewing() || m.IsServing() || m.GetLogStatus(clock.Epoch, LogUnverified) != LogIntact || startMachine().IsRenewing() {
		t.Errorf("IsRenewing is %t and IsServing %t, expected only renewals, and only with a complete log", m.IsRenewing(), m.IsServing())
	}
}

// P6: no storm of at least 100 resumes a second outlasts the grace period. P2: that ends soon after the storm.
func TestGracePeriodOutlastsAStormByABoundedTime(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m, now := startMachine(), clock.Epoch.Add(time.Duration(rapid.Int64Range(0, int64(limits.ResumeGrace)).Draw(t, "delay")))
		interval := time.Duration(rapid.Int64Range(0, int64(limits.GracePerResume)).Draw(t, "interval"))
		for range rapid.IntRange(1, 20_000).Draw(t, "resume count") {
			now = now.Add(interval)
			if now >= m.GetGraceEndTime() {
				t.Fatalf("the grace period ended during the storm, after %v", m.GetGraceEndTime().Sub(clock.Epoch))
			}
			m.ExtendGrace(now)
		}
		endsAt := m.GetGraceEndTime()
		m.ExtendGrace(endsAt)
		if bound := max(clock.Epoch.Add(limits.GracePeriod), now.Add(limits.MaxResumeGap)); m.GetGraceEndTime() != endsAt || endsAt > bound {
			t.Fatalf("the grace period ends %v after the last resume", m.GetGraceEndTime().Sub(now))
		}
	})
}

func TestLogStatus(t *testing.T) {
	for name, test := range map[string]struct {
		inputs             []input
		seconds            float64
		mirrored, expected LogStatus
	}{
		"peers are awaited":       {nil, 1, LogIntact, LogUnverified},
		"peers have nothing more": {[]input{checkCatchUp(false)}, 1, LogIntact, LogIntact},
		"a peer has more":         {[]input{recordLostEvent, checkCatchUp(false)}, 60, LogIntact, LogTruncated},
		"a mirror has more":       {[]input{checkCatchUp(false)}, 60, LogTruncated, LogTruncated},
		"a mirror is awaited":     {[]input{checkCatchUp(false)}, 7.9, LogUnverified, LogUnverified},
		"no mirror has answered":  {[]input{checkCatchUp(false)}, 8, LogUnverified, LogIntact},
	} {
		if actual := startMachine(test.inputs...).GetLogStatus(getTime(test.seconds), test.mirrored); actual != test.expected {
			t.Errorf("%s: the status is %d, expected %d", name, actual, test.expected)
		}
	}
}

func TestAudienceOfAbsentEntries(t *testing.T) {
	short, long := recordReturnedRenewal(getTime(-3)), recordReturnedRenewal(getTime(-45))
	for name, test := range map[string]struct {
		inputs           []input
		seconds          float64
		absence          roster.Absence
		canListUnresumed bool
		expected         roster.Audience
		isIncomplete     bool
	}{
		"short outage":                  {[]input{long, short}, 1, roster.Unresumed, true, roster.AudienceAll, false},
		"short outage, end of TTL":      {[]input{short}, 32, roster.Unresumed, true, roster.AudienceNone, false},
		"short outage, no other server": {[]input{short}, 1, roster.Unresumed, false, roster.AudienceDevices, true},
		"long outage":                   {[]input{long}, 1, roster.Unresumed, true, roster.AudienceDevices, false},
		"long outage, long storm":       {[]input{long}, 9, roster.Unresumed, true, roster.AudienceNone, false},
		"unknown outage":                {nil, 1, roster.Unresumed, true, roster.AudienceDevices, true},
		"unknown outage, end of wait":   {nil, 3, roster.Unresumed, true, roster.AudienceDevices, false},
		"entry from a late mirror":      {[]input{long, recordRenewal(true)}, 1, roster.Unresumed, true, roster.AudienceDevices, false},
		"stall, no other server":        {[]input{recordRenewal(true)}, 30, roster.Overdue, false, roster.AudienceAll, false},
	} {
		m, now := startMachine(test.inputs...), getTime(test.seconds)
		if actual := m.GetAudience(now, test.absence, test.canListUnresumed); actual != test.expected || m.IsListingIncomplete(now, test.canListUnresumed) != test.isIncomplete {
			t.Errorf("%s: the audience is %d, expected %d; IsListingIncomplete is expected to be %t", name, actual, test.expected, test.isIncomplete)
		}
	}
}

func TestGraceLastsWhileResumesAreDelayedAndEndsOneLeaseAfterTheLast(t *testing.T) {
	m := startMachine()
	for second := 1.0; second < 200; second++ {
		m.HoldGrace(getTime(second))
		if second <= 60 && int(second)%10 == 0 {
			m.ExtendGrace(getTime(second))
		}
	}
	if actual, expected := m.GetGraceEndTime(), getTime(80); actual != expected {
		t.Errorf("the grace period ends after %v, expected %v", actual.Sub(getTime(0)), expected.Sub(getTime(0)))
	}
}

func TestUnlinkedPeersAreAwaitedUnlessTheyWereDialledThroughoutALongStart(t *testing.T) {
	for name, test := range map[string]struct {
		inputs   []input
		seconds  float64
		log      LogStatus
		expected bool
	}{
		"short start": {nil, 3.9, LogUnverified, true},
		"long start":  {nil, 4, LogUnverified, false},
		"disk loss":   {nil, 4, LogTruncated, true},
		"later stall": {[]input{checkCatchUp(false), recordStall(limits.LinkTimeout)}, 4, LogIntact, true},
	} {
		if actual := startMachine(test.inputs...).AwaitsUnlinkedPeers(getTime(test.seconds), test.log); actual != test.expected {
			t.Errorf("%s: AwaitsUnlinkedPeers is %t, expected %t", name, actual, test.expected)
		}
	}
}

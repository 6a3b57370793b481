package recovery

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/roster"
)

func getTime(seconds float64) clock.Time {
	return clock.Epoch.Add(time.Duration(seconds * float64(time.Second)))
}

func startMachine(inputs ...Input) *Machine {
	m := New(Options{StartedAt: clock.Epoch})
	for _, input := range append([]Input{Loaded{}, Replayed{}}, inputs...) {
		m.Step(clock.Epoch, input)
	}
	return m
}

func TestPhasesAndEffects(t *testing.T) {
	m := New(Options{StartedAt: clock.Epoch})
	for index, step := range []struct {
		seconds       float64
		input         Input
		expectedPhase Phase
		expected      Ready
	}{
		{0.5, Loaded{}, Replaying, Ready{}},
		{0.6, LostEvent{}, Replaying, Ready{MustRecordLoss: true}},
		{0.7, LostEvent{}, Replaying, Ready{}},
		{1, Replayed{}, CatchingUp, Ready{}},
		{2.9, PeerStatus{IsAnyAwaited: true}, CatchingUp, Ready{}},
		{3, PeerStatus{IsAnyAwaited: true}, CatchingUp, Ready{HasCaughtUp: true}},
		{3, Renewed{}, Serving, Ready{IsServing: true}},
		{9, Renewed{IsFull: true}, Serving, Ready{HasDecidedMemberships: true}},
		{20, Stalled{Duration: 2 * time.Second}, Serving, Ready{}},
		{30, Stalled{Duration: 3 * time.Second}, CatchingUp, Ready{}},
		{30, Renewed{IsFull: true}, CatchingUp, Ready{}},
		{30.1, PeerStatus{}, CatchingUp, Ready{}},
		{30.1, Renewed{}, Serving, Ready{IsServing: true}},
	} {
		m.Step(getTime(step.seconds), step.input)
		if ready := m.Ready(); m.GetPhase() != step.expectedPhase || ready != step.expected {
			t.Fatalf("step %d gave phase %d and %+v, expected %d and %+v", index, m.GetPhase(), ready, step.expectedPhase, step.expected)
		}
	}
}

func TestLostRoomMakesTheFirstCatchUpTakeItsFullTime(t *testing.T) {
	m := startMachine(LostRoom{}, PeerStatus{})
	if m.HasCaughtUp() {
		t.Fatal("the catch-up ended at once")
	}
	m.Step(clock.Epoch.Add(limits.RecoveryTimeout), PeerStatus{})
	if !m.HasCaughtUp() {
		t.Error("the catch-up did not end at its deadline")
	}
}

func TestCompleteLogRenewsBeforeTheCatchUp(t *testing.T) {
	m := New(Options{StartedAt: clock.Epoch, Inherited: &Timeline{}})
	m.Step(clock.Epoch, Loaded{})
	m.Step(clock.Epoch, Replayed{})
	m.Step(clock.Epoch, Renewed{IsFull: true})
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
			m.Step(now, Resumed{})
		}
		endsAt := m.GetGraceEndTime()
		m.Step(endsAt, Resumed{})
		if bound := max(clock.Epoch.Add(limits.GracePeriod), now.Add(limits.MaxResumeGap)); m.GetGraceEndTime() != endsAt || endsAt > bound {
			t.Fatalf("the grace period ends %v after the last resume", m.GetGraceEndTime().Sub(now))
		}
	})
}

func TestLogStatus(t *testing.T) {
	for name, test := range map[string]struct {
		inputs             []Input
		seconds            float64
		mirrored, expected LogStatus
	}{
		"peers are awaited":       {nil, 1, LogIntact, LogUnverified},
		"peers have nothing more": {[]Input{PeerStatus{}}, 1, LogIntact, LogIntact},
		"a peer has more":         {[]Input{LostEvent{}, PeerStatus{}}, 60, LogIntact, LogTruncated},
		"a mirror has more":       {[]Input{PeerStatus{}}, 60, LogTruncated, LogTruncated},
		"a mirror is awaited":     {[]Input{PeerStatus{}}, 7.9, LogUnverified, LogUnverified},
		"no mirror has answered":  {[]Input{PeerStatus{}}, 8, LogUnverified, LogIntact},
	} {
		if actual := startMachine(test.inputs...).GetLogStatus(getTime(test.seconds), test.mirrored); actual != test.expected {
			t.Errorf("%s: the status is %d, expected %d", name, actual, test.expected)
		}
	}
}

func TestAudienceOfAbsentEntries(t *testing.T) {
	short, long := ReturnedRenewal{RenewedAt: getTime(-3)}, ReturnedRenewal{RenewedAt: getTime(-45)}
	for name, test := range map[string]struct {
		inputs           []Input
		seconds          float64
		absence          roster.Absence
		canListUnresumed bool
		expected         roster.Audience
		isIncomplete     bool
	}{
		"short outage":                  {[]Input{long, short}, 1, roster.Unresumed, true, roster.AudienceAll, false},
		"short outage, end of TTL":      {[]Input{short}, 32, roster.Unresumed, true, roster.AudienceNone, false},
		"short outage, no other server": {[]Input{short}, 1, roster.Unresumed, false, roster.AudienceDevices, true},
		"long outage":                   {[]Input{long}, 1, roster.Unresumed, true, roster.AudienceDevices, false},
		"long outage, long storm":       {[]Input{long}, 9, roster.Unresumed, true, roster.AudienceNone, false},
		"unknown outage":                {nil, 1, roster.Unresumed, true, roster.AudienceDevices, true},
		"unknown outage, end of wait":   {nil, 3, roster.Unresumed, true, roster.AudienceDevices, false},
		"entry from a late mirror":      {[]Input{long, Renewed{IsFull: true}}, 1, roster.Unresumed, true, roster.AudienceDevices, false},
		"stall, no other server":        {[]Input{Renewed{IsFull: true}}, 30, roster.Overdue, false, roster.AudienceAll, false},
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
		m.Step(getTime(second), ResumesDelayed{})
		if second <= 60 && int(second)%10 == 0 {
			m.Step(getTime(second), Resumed{})
		}
	}
	if actual, expected := m.GetGraceEndTime(), getTime(80); actual != expected {
		t.Errorf("the grace period ends after %v, expected %v", actual.Sub(getTime(0)), expected.Sub(getTime(0)))
	}
}

func TestUnlinkedPeersAreAwaitedUnlessTheyWereDialledThroughoutALongStart(t *testing.T) {
	for name, test := range map[string]struct {
		inputs   []Input
		seconds  float64
		log      LogStatus
		expected bool
	}{
		"short start": {nil, 3.9, LogUnverified, true},
		"long start":  {nil, 4, LogUnverified, false},
		"disk loss":   {nil, 4, LogTruncated, true},
		"later stall": {[]Input{PeerStatus{}, Stalled{Duration: limits.LinkTimeout}}, 4, LogIntact, true},
	} {
		if actual := startMachine(test.inputs...).AwaitsUnlinkedPeers(getTime(test.seconds), test.log); actual != test.expected {
			t.Errorf("%s: AwaitsUnlinkedPeers is %t, expected %t", name, actual, test.expected)
		}
	}
}

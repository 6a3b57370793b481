package roomsync

import (
	"iter"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
)

// testRoom is a State with its facts and its clock.
type testRoom struct {
	State
	progress map[Reason]Progress
	peers    []Peer
	now      clock.Time
}

func newTestRoom(peers ...Peer) *testRoom {
	r := &testRoom{progress: map[Reason]Progress{}, peers: peers, now: clock.Epoch.Add(time.Hour)}
	r.State = New(r, NewOutages(r.now, nil), 0)
	r.expectPeers()
	return r
}

func (r *testRoom) GetProgress(reason Reason) Progress { return r.progress[reason] }
func (r *testRoom) ListPeers() iter.Seq[Peer]          { return slices.Values(r.peers) }

func (r *testRoom) expectPeers() {
	for _, peer := range r.peers {
		r.outages.SetExpected(peer.Name, true, r.now)
	}
}

func (r *testRoom) run(duration time.Duration) {
	r.now = r.now.Add(duration)
	r.Advance(r.now)
}

func (r *testRoom) stall(duration time.Duration) {
	r.now = r.now.Add(duration)
	r.outages.RecordStall(duration, r.now)
}

func (r *testRoom) restart(downtime time.Duration) {
	silences := r.outages.ListSilences(time.Millisecond, r.now)
	r.now = r.now.Add(downtime)
	r.State = New(r, NewOutages(r.now, silences), 0)
	r.expectPeers()
}

func (r *testRoom) renew(index int) {
	r.peers[index].NamedAt = r.now
	r.outages.RecordMessage(r.peers[index].Name, r.now)
}

func (r *testRoom) listOperations(verdict Verdict) (operations []Operation) {
	for operation := range operationCount {
		if r.CheckOperation(operation, Request{}, r.now) == verdict {
			operations = append(operations, operation)
		}
	}
	return operations
}

// measureWait returns the time until operation no longer waits, or a minute.
func (r *testRoom) measureWait(operation Operation, age time.Duration) time.Duration {
	request := Request{ArrivedAt: r.now, Age: age}
	for r.CheckOperation(operation, request, r.now) == Wait && r.now.Sub(request.ArrivedAt) < time.Minute {
		r.RecordWait(operation, r.now)
		r.run(100 * time.Millisecond)
	}
	return r.now.Sub(request.ArrivedAt)
}

func TestVerdicts(t *testing.T) {
	for name, test := range map[string]struct {
		reason Reason
		// waiting applies while events are missing, and retried after the deadline.
		waiting, retried []Operation
	}{
		"proofs":                {Proofs, []Operation{UseState, ReadEvents}, nil},
		"peer events":           {PeerEvents, []Operation{UseState, ReadEvents}, nil},
		"control events":        {ControlEvents, []Operation{UseState, ReadEvents, AdmitJoin}, []Operation{AdmitJoin, RefuseRequest}},
		"entries":               {Entries, []Operation{ReadEvents, RemoveFromCall}, nil},
		"backlog":               {Backlog, []Operation{RefuseJoin}, nil},
		"outage control events": {OutageControlEvents, []Operation{AdmitJoin, RemoveFromCall, GrantAccess, RefuseRequest}, []Operation{AdmitJoin, RefuseRequest}},
		"outage entries":        {OutageEntries, []Operation{ListMembers, RemoveFromCall}, []Operation{ListMembers, RefuseRequest}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newTestRoom()
			expect := func(waiting, retried []Operation) {
				t.Helper()
				if actualWaiting, actualRetried := r.listOperations(Wait), r.listOperations(Retry); !slices.Equal(actualWaiting, waiting) || !slices.Equal(actualRetried, retried) {
					t.Errorf("operations %v wait and %v are retried, expected %v and %v", actualWaiting, actualRetried, waiting, retried)
				}
			}
			r.progress[test.reason] = Missing
			r.Start(test.reason, r.now)
			expect(test.waiting, nil)
			r.run(FetchTimeout)
			expect(nil, test.retried)
			r.progress = map[Reason]Progress{UnfinishedBacklog: Missing}
			r.run(time.Hour)
			expect(nil, []Operation{RefuseJoin, RefuseRequest})
			if !r.IsIdle() {
				t.Error("the state is not idle after the completion")
			}
		})
	}
}

func TestDeadlines(t *testing.T) {
	for name, test := range map[string]struct {
		reason   Reason
		progress Progress
		expected time.Duration
	}{
		"complete":   {ControlEvents, Complete, 100 * time.Millisecond},
		"unanswered": {ControlEvents, Unanswered, AnswerTimeout},
		"fetching":   {ControlEvents, Fetching, FetchTimeout},
		"missing":    {ControlEvents, Missing, FetchTimeout},
		"replay":     {Replay, Fetching, time.Minute},
	} {
		r := newTestRoom()
		r.progress[test.reason] = test.progress
		r.Start(test.reason, r.now)
		if actual := r.measureWait(AdmitJoin, 0); actual != test.expected {
			t.Errorf("%s: the wait took %v, expected %v", name, actual, test.expected)
		}
	}
}

func TestBacklogDeadlineCountsFromTheFirstWait(t *testing.T) {
	r := newTestRoom()
	r.progress[Backlog] = Fetching
	r.Start(Backlog, r.now)
	r.run(FetchTimeout - time.Second)
	r.RecordWait(RefuseJoin, r.now)
	r.run(time.Second)
	r.Start(Backlog, r.now)
	if actual, expected := r.measureWait(RefuseJoin, 0), FetchTimeout-time.Second; actual != expected {
		t.Errorf("the rest of the wait took %v, expected %v", actual, expected)
	}
}

func TestOutageWaits(t *testing.T) {
	linked, unlinked := Peer{Name: "b", IsLinked: true}, Peer{Name: "b"}
	for name, test := range map[string]struct {
		peer          Peer
		prepare       func(*testRoom)
		operation     Operation
		age, expected time.Duration
	}{
		"unlinked peer":             {unlinked, func(*testRoom) {}, AdmitJoin, 0, AnswerTimeout},
		"linked peer":               {linked, func(*testRoom) {}, RemoveFromCall, 0, MaxSilence},
		"old request":               {linked, func(*testRoom) {}, AdmitJoin, 5 * time.Second, MaxOutageWait - 5*time.Second},
		"ban":                       {linked, func(*testRoom) {}, UseState, 0, 0},
		"stream without its member": {linked, func(*testRoom) {}, ListMembers, 0, 0},
		"stream with its member":    {Peer{Name: "b", HasShownEntries: true}, func(*testRoom) {}, ListMembers, 0, AnswerTimeout},
		"renewed":                   {linked, func(r *testRoom) { r.renew(0) }, AdmitJoin, 0, 0},
		"renewed before a stall":    {unlinked, func(r *testRoom) { r.renew(0); r.stall(time.Minute) }, AdmitJoin, 0, AnswerTimeout},
		"silent before a stall":     {unlinked, func(r *testRoom) { r.run(AnswerTimeout); r.stall(time.Second) }, AdmitJoin, 0, 0},
		"silent before a restart":   {linked, func(r *testRoom) { r.run(MaxSilence); r.restart(time.Second) }, AdmitJoin, 0, 0},
		"downtime is no silence":    {unlinked, func(r *testRoom) { r.run(time.Second); r.restart(5 * time.Second) }, AdmitJoin, 0, time.Second},
		"room loaded later":         {linked, func(r *testRoom) { r.loadedAt = r.now + 1 }, AdmitJoin, 0, 0},
	} {
		r := newTestRoom(test.peer)
		test.prepare(r)
		if actual := r.measureWait(test.operation, test.age); actual != test.expected {
			t.Errorf("%s: the wait took %v, expected %v", name, actual, test.expected)
		}
	}
}

// The model keeps every outage and counts each silence step by step.
func TestRandomOutages(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := newTestRoom(Peer{Name: "b"}, Peer{Name: "c", IsLinked: true})
		outageEnds, silences := []clock.Time{r.now}, make([]time.Duration, len(r.peers))
		request := Request{ArrivedAt: r.now}
		drawDuration := func(t *rapid.T) time.Duration {
			return time.Duration(rapid.IntRange(1, 30).Draw(t, "tenths")) * 100 * time.Millisecond
		}
		addOutage := func(interrupt func(time.Duration)) func(*rapid.T) {
			return func(t *rapid.T) {
				interrupt(drawDuration(t))
				outageEnds = append(outageEnds, r.now)
				for index := range silences {
					silences[index] = max(silences[index], 0)
				}
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"run": func(t *rapid.T) {
				duration := drawDuration(t)
				r.run(duration)
				for index := range silences {
					silences[index] += duration
				}
			},
			"stall":   addOutage(func(duration time.Duration) { r.stall(limits.StallThreshold + duration) }),
			"restart": addOutage(func(duration time.Duration) { r.restart(duration); request.ArrivedAt = r.now }),
			"renew": func(t *rapid.T) {
				index := rapid.IntRange(0, len(r.peers)-1).Draw(t, "peer")
				r.renew(index)
				silences[index] = -limits.RenewalInterval
			},
			"request": func(*rapid.T) { request.ArrivedAt = r.now },
			"": func(t *rapid.T) {
				precedingCount, _ := slices.BinarySearch(outageEnds, request.ArrivedAt+1)
				precedingEnd := outageEnds[precedingCount-1]
				mustWait, mayWait := false, false
				for index, peer := range r.peers {
					isAwaited := silences[index] < AnswerTimeout || peer.IsLinked && silences[index] < MaxSilence
					mustWait = mustWait || isAwaited && peer.NamedAt < precedingEnd && r.now.Sub(precedingEnd) < MaxOutageWait
					mayWait = mayWait || isAwaited && peer.NamedAt < request.ArrivedAt && r.now.Sub(request.ArrivedAt) < MaxOutageWait
				}
				if isWaiting := r.CheckOperation(AdmitJoin, request, r.now) == Wait; isWaiting && !mayWait || !isWaiting && mustWait {
					t.Fatalf("isWaiting = %t, mustWait = %t, mayWait = %t", isWaiting, mustWait, mayWait)
				}
			},
		})
	})
}

func TestRandomReasons(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := newTestRoom()
		drawReason := func(t *rapid.T) Reason {
			return Reason(rapid.IntRange(int(Proofs), int(timedReasonCount)-1).Draw(t, "reason"))
		}
		// isMissing has the reasons that have been Missing since their start, and waitingSince those that an operation waits for.
		isMissing, waitingSince := map[Reason]bool{}, map[Reason]clock.Time{}
		t.Repeat(map[string]func(*rapid.T){
			"start": func(t *rapid.T) {
				reason := drawReason(t)
				r.Start(reason, r.now)
				isMissing[reason] = r.progress[reason] == Missing
			},
			"progress": func(t *rapid.T) {
				reason := drawReason(t)
				r.progress[reason] = min(Progress(rapid.IntRange(0, 6).Draw(t, "progress")), Missing)
				isMissing[reason] = isMissing[reason] && r.progress[reason] == Missing
			},
			"wait": func(t *rapid.T) {
				r.RecordWait(Operation(rapid.IntRange(0, int(operationCount)-1).Draw(t, "operation")), r.now)
				for reason := range timedReasonCount {
					if r.IsAwaited(reason) && waitingSince[reason] == 0 {
						waitingSince[reason] = r.now
					}
				}
			},
			"run": func(t *rapid.T) {
				r.now = r.now.Add(time.Duration(rapid.IntRange(1, 5000).Draw(t, "milliseconds")) * time.Millisecond)
				_, isChanged := r.Advance(r.now)
				for reason, since := range waitingSince {
					if r.IsPending(reason) && r.now.Sub(since) >= FetchTimeout || !r.IsPending(reason) && !isChanged {
						t.Fatalf("reason %d after %v: pending %t, isChanged %t", reason, r.now.Sub(since), r.IsPending(reason), isChanged)
					}
					if !r.IsPending(reason) {
						delete(waitingSince, reason)
					}
				}
			},
			"": func(t *rapid.T) {
				allowed := r.listOperations(Proceed)
				if (isMissing[ControlEvents] || isMissing[OutageControlEvents]) && slices.Contains(allowed, AdmitJoin) ||
					isMissing[OutageEntries] && slices.Contains(allowed, ListMembers) {
					t.Fatalf("operations %v proceed while the events of %v are missing", allowed, isMissing)
				}
			},
		})
	})
}

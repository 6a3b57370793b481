// Package roomsync decides whether this server's copy of a room is complete enough for an operation.
//
// A room has a set of pending reasons. Each has a completion condition, which [Facts] evaluates, and a deadline. The
// table rules says which reasons block which operation, and callers ask only [State.CheckOperation].
//
// Invariant: a deadline never causes a final refusal, or the addition of a member, while events are known to be missing.
// The verdict is then [Retry]. Every [Wait] is bounded, except that for [Replay], which depends on no peer.
//
// The package is pure: it does no I/O, reads no clock and is not safe for concurrent use.
package roomsync

import (
	"iter"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
)

const (
	// AnswerTimeout bounds the wait for a peer that has not answered.
	AnswerTimeout = limits.RecoveryTimeout
	// FetchTimeout bounds the wait for events that a peer has named. It is within the 10 s of P3.
	FetchTimeout = 8 * time.Second
)

// Progress is the value of a completion condition. That of several peers is the maximum.
type Progress uint8

const (
	// Complete ends the reason.
	Complete Progress = iota
	// Unanswered lasts for at most AnswerTimeout.
	Unanswered
	// Fetching lasts for at most FetchTimeout.
	Fetching
	// Missing is Fetching of events that the operations depend on. After FetchTimeout the reason is overdue.
	Missing
)

// Facts is what a State reads of its room. No method has a side effect.
type Facts interface {
	// GetProgress evaluates the completion condition of a reason that Start has begun, or of UnfinishedBacklog.
	GetProgress(Reason) Progress
	// ListPeers yields the room's other participants, and nothing if this server is not one.
	ListPeers() iter.Seq[Peer]
}

// Verdict is the answer of CheckOperation.
type Verdict uint8

const (
	// Proceed allows the operation.
	Proceed Verdict = iota
	// Wait asks the caller to call RecordWait, and to check again after an Advance that reports a change.
	Wait
	// Retry asks the caller to answer with a retryable error.
	Retry
)

// State is the pending reasons of one room.
type State struct {
	facts   Facts
	outages *Outages
	// loadedAt is zero for a room of the server's start. An earlier outage does not concern the room.
	loadedAt clock.Time
	// pending and overdue are disjoint. The deadline of each reason in them counts from startedAt.
	pending, overdue Reasons
	startedAt        [timedReasonCount]clock.Time
	// awaited has the reasons for which an operation waits. A Backlog stays in it until it ends.
	awaited Reasons
}

// New returns a State without pending reasons.
func New(facts Facts, outages *Outages, loadedAt clock.Time) State {
	return State{facts: facts, outages: outages, loadedAt: loadedAt}
}

// MarkPartOfStart applies the outage that began this run to a room whose load has outlasted it.
func (s *State) MarkPartOfStart() { s.loadedAt = 0 }

// Start makes reason pending until an Advance ends it. If it is pending already, its deadline moves only for a Backlog
// for which nothing waits yet. So no peer can prolong a wait.
func (s *State) Start(reason Reason, now clock.Time) {
	if !s.pending.Has(reason) && !s.overdue.Has(reason) || reason == Backlog && !s.awaited.Has(Backlog) {
		s.pending, s.overdue, s.startedAt[reason] = s.pending|1<<reason, s.overdue&^(1<<reason), now
	}
}

// IsPending reports whether reason has begun, and has reached neither its completion nor its deadline.
func (s *State) IsPending(reason Reason) bool { return s.pending.Has(reason) }

// IsAwaited reports whether an operation has waited for reason, which is still pending.
func (s *State) IsAwaited(reason Reason) bool { return s.awaited.Has(reason) }

// IsIdle reports whether Advance has nothing to do.
func (s *State) IsIdle() bool { return s.pending|s.overdue|s.awaited == 0 }

// CheckOperation has no side effect. request may be zero for an operation that no outage blocks.
func (s *State) CheckOperation(operation Operation, request Request, now clock.Time) Verdict {
	rule := rules[operation]
	switch {
	case s.pending&rule.waitsFor != 0 || s.awaitsPeer(rule.waitsFor, request, now):
		return Wait
	case s.overdue&rule.retriesFor != 0 || rule.retriesFor.Has(UnfinishedBacklog) && s.facts.GetProgress(UnfinishedBacklog) != Complete:
		return Retry
	}
	return Proceed
}

// RecordWait reports that operation waits. The deadline of a Backlog counts from the first wait for it.
func (s *State) RecordWait(operation Operation, now clock.Time) {
	waitsFor := rules[operation].waitsFor
	if (waitsFor & s.pending &^ s.awaited).Has(Backlog) {
		s.startedAt[Backlog] = now
	}
	s.awaited |= waitsFor & (s.pending | peerReasons)
}

// Advance ends the reasons that are complete or past their deadlines, and returns those that were pending. isChanged
// is set if a waiting operation may have another verdict.
func (s *State) Advance(now clock.Time) (ended Reasons, isChanged bool) {
	for reason := range timedReasonCount {
		if !(s.pending | s.overdue).Has(reason) {
			continue
		}
		progress, age := s.facts.GetProgress(reason), now.Sub(s.startedAt[reason])
		if progress != Complete && (reason == Replay || age < AnswerTimeout || progress >= Fetching && age < FetchTimeout) {
			continue
		}
		ended |= s.pending & (1 << reason)
		s.pending, s.overdue = s.pending&^(1<<reason), s.overdue&^(1<<reason)
		if progress == Missing {
			s.overdue |= 1 << reason
		}
	}
	// Each request has its own deadline for the peers, so it checks again after each call.
	isChanged = s.awaited&(ended|peerReasons) != 0
	s.awaited &= s.pending
	return ended, isChanged
}

package roomsync

import (
	"cmp"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
)

const (
	// MaxOutageWait bounds a request's wait for the peers after an outage. It leaves 3 s of P8's 10 s for a join.
	MaxOutageWait = 7 * time.Second
	// MaxSilence replaces AnswerTimeout for a peer that has a link, and so may be starting. It then counts as cut off.
	MaxSilence = 6 * time.Second
)

// Request dates the request on whose behalf an operation runs.
type Request struct {
	// ArrivedAt is its arrival in this run of the core. Zero means the present.
	ArrivedAt clock.Time
	// Age is how long it had waited by then, for example under earlier leaders.
	Age time.Duration
}

// Peer is another participant of a room.
type Peer struct {
	Name     string
	IsLinked bool
	// HasShownEntries is also set if only this server's own backlog may keep them hidden.
	HasShownEntries bool
	// NamedAt is a time up to which the peer has sent or named all its events of the room, or zero.
	NamedAt clock.Time
}

// Outages is what all rooms share: the last start, failover or stall, and the silence of each peer.
//
// A silence is the time for which the server has run while a peer's renewal was due. An outage neither adds to it nor
// resets it. So a series of outages prolongs no wait, and times out no peer that answers.
type Outages struct {
	// endedAt is the end of the last outage.
	endedAt clock.Time
	// dueAt has, by peer name, the start of the silence, shifted by the stalls since. It is in the future after a message.
	dueAt map[string]clock.Time
}

// NewOutages returns the Outages of a run that begins to dial its peers at now. silences is the previous run's
// last ListSilences, or nil.
func NewOutages(now clock.Time, silences map[string]time.Duration) *Outages {
	o := &Outages{endedAt: now, dueAt: make(map[string]clock.Time)}
	for name, silence := range silences {
		o.dueAt[name] = now.Add(-silence)
	}
	return o
}

// RecordMessage reports a renewal or a summary of the peer name.
func (o *Outages) RecordMessage(name string, now clock.Time) {
	o.dueAt[name] = now.Add(limits.RenewalInterval)
}

// SetExpected must be called regularly for each peer. Only one that shares a loaded room is expected to renew.
func (o *Outages) SetExpected(name string, isExpected bool, now clock.Time) {
	if _, isKnown := o.dueAt[name]; !isExpected {
		delete(o.dueAt, name)
	} else if !isKnown {
		o.dueAt[name] = now
	}
}

// RecordStall reports that the process did not run for the duration before now.
func (o *Outages) RecordStall(duration time.Duration, now clock.Time) {
	o.endedAt = now
	for name, dueAt := range o.dueAt {
		o.dueAt[name] = min(dueAt.Add(duration), now)
	}
}

// getSilence returns at most MaxSilence.
func (o *Outages) getSilence(name string, now clock.Time) time.Duration {
	dueAt, isKnown := o.dueAt[name]
	if !isKnown {
		return 0
	}
	return min(max(now.Sub(dueAt), 0), MaxSilence)
}

// ListSilences returns the silences that reach resolution, truncated to multiples of it.
func (o *Outages) ListSilences(resolution time.Duration, now clock.Time) map[string]time.Duration {
	silences := make(map[string]time.Duration)
	for name := range o.dueAt {
		if silence := o.getSilence(name, now).Truncate(resolution); silence > 0 {
			silences[name] = silence
		}
	}
	return silences
}

// IsSilent reports whether a peer has been silent for its whole timeout.
func (o *Outages) IsSilent(name string, isLinked bool, now clock.Time) bool {
	silence := o.getSilence(name, now)
	return silence >= MaxSilence || !isLinked && silence >= AnswerTimeout
}

// GetEndTime returns the end of the last outage.
func (o *Outages) GetEndTime() clock.Time { return o.endedAt }

// FollowsOutage reports whether the room was loaded at the end of the last outage, and that is less than MaxOutageWait ago.
func (s *State) FollowsOutage(now clock.Time) bool {
	return s.loadedAt <= s.outages.endedAt && now.Sub(s.outages.endedAt) < MaxOutageWait
}

// awaitsPeer evaluates the peerReasons in reasons. An outage that ends after the request's arrival is concurrent with the
// request, so it moves neither awaitedAt nor the deadline beyond that arrival.
func (s *State) awaitsPeer(reasons Reasons, request Request, now clock.Time) bool {
	arrivedAt := cmp.Or(request.ArrivedAt, now)
	if reasons&peerReasons == 0 || !s.FollowsOutage(now) || now.Sub(arrivedAt)+request.Age >= MaxOutageWait {
		return false
	}
	awaitedAt := min(arrivedAt, s.outages.endedAt)
	for peer := range s.facts.ListPeers() {
		if peer.NamedAt < awaitedAt && (peer.HasShownEntries || reasons.Has(OutagePeers)) && !s.outages.IsSilent(peer.Name, peer.IsLinked, now) {
			return true
		}
	}
	return false
}

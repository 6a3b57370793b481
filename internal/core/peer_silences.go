package core

import (
	"maps"
	"time"

	"github.com/rollcall/rollcall/internal/core/loopstate"
	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/core/roomsync"
	"github.com/rollcall/rollcall/internal/federation"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/store"
)

// The store has the peers' silences, so that the next run continues their timeouts. See journal/decisions/roster/room-sync.md.

const (
	// silenceResolution bounds the writes while a silence grows.
	silenceResolution = 250 * time.Millisecond
	// maxSilencesAge is the greatest age of the stored silences that a run continues. A peer that has returned since is
	// then within the allowance of P3. After a longer downtime every peer is awaited.
	maxSilencesAge = limits.ConvergenceTimeout
	// silencesRefreshInterval is the time between two writes of unchanged silences.
	silencesRefreshInterval = 3 * time.Second
)

// silenceWriter keeps the stored silences current.
type silenceWriter struct {
	stored store.PeerSilences
	// nextWriteAt is in the future after a slow commit.
	nextWriteAt clock.Time
}

// loadOutages must run before Options.InheritedLeases is cleared.
func (w *silenceWriter) loadOutages(e *Engine) (*roomsync.Outages, error) {
	var err error
	w.stored, err = e.options.Store.ReadPeerSilences()
	silences := w.stored.ByName
	// The elapsed clock can omit the downtime of a reboot.
	isAgeKnown := e.options.InheritedLeases != nil || w.stored.BootID == e.loop.ElapsedClock.GetBootID()
	if !isAgeKnown || e.loop.GetElapsedTime().Sub(w.stored.ObservedAt) > maxSilencesAge {
		silences = nil
	}
	return roomsync.NewOutages(e.loop.Now, silences), err
}

// advanceSilences runs at each tick. It writes nothing while every peer renews.
func (w *silenceWriter) advanceSilences(e *Engine) {
	for p := range e.replication.ListPeers() {
		// A room that is still loading may have any peer.
		if isExpected := p.GetSharedRoomCount() > 0; isExpected || len(e.rooms.Loads)+e.rooms.Deferred.Count() == 0 {
			e.outages.SetExpected(p.Name, isExpected && e.options.Directory.IsActive(p.Name), e.loop.Now)
		}
		p.UpdateCutOff(e.outages, replication.LinkSample(federation.GetEventProgress(e.ensurePeer(p.Name).link)), e.loop.Now)
	}
	if e.loop.Pipeline.GetSyncDuration(e.loop.Now) >= silenceResolution {
		// On a slow disk these writes would delay every renewal. The stored value expires meanwhile.
		w.nextWriteAt = e.loop.Now.Add(maxSilencesAge)
	}
	if !e.recovery.HasReplayed() {
		return // A reading would fix the elapsed clock too early.
	}
	silences, now := e.outages.ListSilences(silenceResolution, e.loop.Now), e.loop.GetElapsedTime()
	isDue := len(silences) > 0 && now.Sub(w.stored.ObservedAt) >= silencesRefreshInterval
	if e.loop.Now >= w.nextWriteAt && (isDue || !maps.Equal(silences, w.stored.ByName)) {
		w.writeSilences(e.loop, silences)
	}
}

// endSilence follows a renewal or a summary of a peer. The batch that may show its members again also ends its stored timeout, so
// that the next leader awaits it.
func (p *peer) endSilence() {
	e := p.engine
	e.outages.RecordMessage(p.Name, e.loop.Now)
	if e.silences.stored.ByName[p.Name] >= roomsync.AnswerTimeout && e.recovery.HasReplayed() {
		e.silences.writeSilences(e.loop, e.outages.ListSilences(silenceResolution, e.loop.Now))
	}
}

func (w *silenceWriter) writeSilences(loop *loopstate.State, silences map[string]time.Duration) {
	w.stored = store.PeerSilences{ByName: silences, ObservedAt: loop.GetElapsedTime(), BootID: loop.ElapsedClock.GetBootID()}
	loop.GetWrites().PutPeerSilences(w.stored)
}

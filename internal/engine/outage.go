package engine

import (
	"slices"

	"github.com/rollcall/rollcall/internal/clock"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// shortOutage lets a restarted server serve its returning devices while others are still missing.
// Waiting for those takes the whole grace period, by when the returning ones would be muted.
//
// That shows the missing devices a little longer, which is safe if their entries are unexpired on
// other servers too, and if the log has lost no leave. A peer's copy of the server's last renewal
// proves both up to that renewal, and each resume reports the later leaves (departures.go). The
// missing devices get no keys (resume.go). The server still issues no renewal, accepts no join and
// answers no request.
type shortOutage struct {
	// loadedAt is when the wait for the mirrors began.
	loadedAt clock.Time
	// segments is the recovered log. It is nil unless every mirror answered.
	segments []store.LogSegment
	// renewedAt, incarnation and logIndex are from the latest renewal that a peer returned.
	renewedAt   clock.Time
	incarnation event.Incarnation
	logIndex    uint64
	isProven    bool
}

// returnRenewal tells a peer of its own last renewal.
func (e *Engine) returnRenewal(p *peer) {
	if e.now.Sub(p.ConfirmedAt) < limits.EntryTTL {
		renewal := &pb.Renewal{AsOfUs: int64(p.ConfirmedAt), Incarnation: p.incarnation[:], LogIndex: p.logIndex}
		e.sendToPeer(p, &pb.ReplicationMessage{Body: &pb.ReplicationMessage_ReturnedRenewal{ReturnedRenewal: renewal}})
	}
}

func (e *Engine) handleReturnedRenewal(p *peer, renewal *pb.Renewal, dating clock.Dating) {
	p.returnedEpoch = p.linkEpoch
	outage, renewedAt := &e.readiness.outage, dating.ConvertTime(clock.Time(renewal.AsOfUs))
	if renewedAt > outage.renewedAt && len(renewal.Incarnation) == len(outage.incarnation) {
		outage.renewedAt, outage.incarnation, outage.logIndex = renewedAt, event.Incarnation(renewal.Incarnation), renewal.LogIndex
	}
}

// recordRecoveredLog runs when the mirrors have been replayed.
func (e *Engine) recordRecoveredLog() {
	if outage := &e.readiness.outage; e.now.Sub(outage.loadedAt) < limits.RecoveryTimeout {
		logs, err := e.getStore().ListLogs()
		e.checkStore(err)
		outage.segments = logs[store.OwnLog].Segments
	}
}

// checkShortOutage reports whether a server that has yet to renew may serve its devices.
func (e *Engine) checkShortOutage() bool {
	outage := &e.readiness.outage
	if e.readiness.isReady || !e.readiness.hasCaughtUp {
		return false
	}
	coversRenewal := func(segment store.LogSegment) bool {
		return segment.Incarnation == outage.incarnation && segment.RecordCount > outage.logIndex
	}
	wasProven := outage.isProven
	outage.isProven = outage.renewedAt.Add(limits.EntryTTL) > max(e.now, e.options.StartedAt.Add(maxResumeGrace)) && slices.ContainsFunc(outage.segments, coversRenewal)
	if outage.isProven && !wasProven {
		e.options.Logger.Info("serving returning devices after a short outage")
		e.markAllDirty()
	}
	return outage.isProven
}

// endShortOutage has senders repeat their unconfirmed keys for each peer that had no renewal of this
// server. Such a peer has shown none of those senders, and so has dropped their keys (P5).
func (e *Engine) endShortOutage() {
	for _, p := range e.peers {
		if e.readiness.outage.isProven && p.returnedEpoch != p.linkEpoch {
			p.linkEpoch++
			for o := range p.origins {
				e.awaitRenewal(o)
			}
		}
	}
}

// isServingDevices reports whether devices get rosters and confirmations.
func (e *Engine) isServingDevices() bool { return e.readiness.isReady || e.readiness.outage.isProven }

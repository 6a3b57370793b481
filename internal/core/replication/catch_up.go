package replication

import (
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// This file says what a room may lack just after it was loaded or entered. elapsed is the time since then.

// MaxCatchUpDuration replaces limits.RecoveryTimeout for a peer that has answered, and whose events are
// still being fetched. It is within the 10 s of P3.
const MaxCatchUpDuration = 8 * time.Second

// MayLackControlEvents reports whether a participant has yet to state its watermarks, or has stated control events
// that are still being fetched. It is false for a server outside the room, which admits nobody without a bootstrap.
func (r *Room) MayLackControlEvents(elapsed time.Duration) bool {
	if !r.Own.IsParticipant || elapsed >= MaxCatchUpDuration {
		return false
	}
	return slices.ContainsFunc(r.ListRemoteOrigins(), func(remote *Origin) bool {
		if !remote.hasSummary {
			return remote.IsParticipant && elapsed < limits.RecoveryTimeout
		}
		return remote.hasControlBacklog()
	})
}

// hasControlBacklog reports whether control events are being fetched from the peer.
func (o *Origin) hasControlBacklog() bool {
	isControl := func(offer historyOffer) bool {
		return offer.stream.Class == event.ClassControl && o.Room.isUnmetBacklog(offer)
	}
	return !o.isOutsider() && (o.hasOmittedControlOffers || slices.ContainsFunc(o.offers, isControl))
}

// IsCatchingUp reports whether the room may still lack its peers' own events.
func (r *Room) IsCatchingUp(elapsed time.Duration) bool {
	return slices.ContainsFunc(r.ListRemoteOrigins(), func(remote *Origin) bool {
		if remote.hasStated {
			// Only a renewal that follows the peer's summary shows its entries.
			awaitsRenewal := elapsed < limits.RecoveryTimeout && remote.IsParticipant && !remote.Entries.IsCovered()
			return elapsed < MaxCatchUpDuration && (awaitsRenewal || !remote.isCovered()) && !r.history.IsSuspended(remote.Peer.Name)
		}
		return elapsed < limits.RecoveryTimeout && !remote.hasSummary && (remote.IsParticipant || remote.isAwaitingWatermarks)
	})
}

// MayLackEntries reports whether the roster may omit a participant's members, because that server has yet to renew
// them, or because it is unreachable and its entries are being fetched from another.
func (r *Room) MayLackEntries(elapsed time.Duration) bool {
	if !r.Own.IsParticipant || elapsed >= MaxCatchUpDuration {
		return false
	}
	return slices.ContainsFunc(r.ListRemoteOrigins(), func(remote *Origin) bool {
		if !remote.IsParticipant || remote.Entries.IsCovered() || r.history.IsSuspended(remote.Peer.Name) {
			return false
		}
		if elapsed < limits.RecoveryTimeout || remote.hasStated {
			return elapsed < limits.RecoveryTimeout || !remote.isCovered()
		}
		return r.hasBacklogOf(remote.Peer.Name)
	})
}

// GetReportedMemberCount returns the most members of other servers that a participant's answer has counted.
func (r *Room) GetReportedMemberCount() (count int) {
	for _, remote := range r.ListRemoteOrigins() {
		if remote.IsParticipant {
			count = max(count, remote.reportedMemberCount)
		}
	}
	return count
}

// isUnmetBacklog reports whether offer has events that no push will bring, and that have yet to be fetched.
func (r *Room) isUnmetBacklog(offer historyOffer) bool {
	_, isUnmet := r.getCursor(offer)
	return offer.isBacklog && isUnmet
}

// hasBacklog reports whether any events are being fetched from the peer. Nothing waits for an outsider, since any
// server that knows the room's ID can name events.
func (o *Origin) hasBacklog() bool {
	return !o.isOutsider() && (o.hasOmittedOffers || slices.ContainsFunc(o.offers, o.Room.isUnmetBacklog))
}

// hasBacklogOf reports whether events that the server originName signed may be being fetched from any peer.
func (r *Room) hasBacklogOf(originName string) bool {
	return slices.ContainsFunc(r.ListRemoteOrigins(), func(remote *Origin) bool {
		return remote.hasBacklog() && (remote.hasOmittedOffers || slices.ContainsFunc(remote.offers, func(offer historyOffer) bool { return offer.stream.Origin == originName && r.isUnmetBacklog(offer) }))
	})
}

// CheckHistory returns a retryable error if a peer is known to have events of r that the store lacks. It resumes
// a fetch that a lost link has interrupted.
func (m *Machine) CheckHistory(r *Room) error {
	for _, remote := range r.ListRemoteOrigins() {
		isInterrupted := remote.wasAdmitted() && m.options.Directory.IsActive(remote.Peer.Name) && slices.ContainsFunc(remote.interruptedOffers, r.isUnmetBacklog)
		if isInterrupted {
			m.resumeFetch(remote)
		}
		if isInterrupted || remote.hasBacklog() {
			return apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, time.Second,
				"the history of room %s is incomplete: server %s has yet to fetch events from server %s", r.ID, m.self.Name, remote.Peer.Name)
		}
	}
	return nil
}

// resumeFetch repeats the offers of the peer's last link, or asks for a link. No summary replaces them unless both servers are
// in the room.
func (m *Machine) resumeFetch(remote *Origin) {
	if !remote.Peer.isLinked {
		if !remote.isAwaitingWatermarks {
			m.askForWatermarks(remote)
		}
		return
	}
	remote.interruptedOffers = slices.DeleteFunc(remote.interruptedOffers, func(offer historyOffer) bool { return m.addOffer(remote, offer, fetchDelay) })
}

package replication

import (
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/core/roomsync"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// This file has the completion conditions of package roomsync. isAwaited selects the peers for which a missing answer counts.

// computeProgress returns the maximum over the peers.
func (r *Room) computeProgress(isAwaited func(*Peer) bool, evaluate func(*Origin) roomsync.Progress) (progress roomsync.Progress) {
	for _, remote := range r.ListRemoteOrigins() {
		if value := evaluate(remote); value != roomsync.Unanswered || isAwaited != nil && isAwaited(remote.Peer) {
			progress = max(progress, value)
		}
	}
	return progress
}

// GetControlProgress is incomplete while a participant has yet to state its watermarks, or has stated control events or grants that
// are being fetched. Only a server with a moderator, which could exclude anyone, can make it Missing.
func (r *Room) GetControlProgress(isAwaited func(*Peer) bool) roomsync.Progress {
	return r.computeProgress(isAwaited, func(remote *Origin) roomsync.Progress {
		switch {
		case !r.Own.IsParticipant:
		case !remote.hasSummary && remote.IsParticipant:
			return roomsync.Unanswered
		case !remote.hasSummary || !remote.hasControlBacklog() && !remote.hasGrantBacklog():
		case r.history.HasModerator(remote.Peer.Name):
			return roomsync.Missing
		default:
			return roomsync.Fetching
		}
		return roomsync.Complete
	})
}

// hasControlBacklog reports whether control events are being fetched from the peer.
func (o *Origin) hasControlBacklog() bool {
	isControl := func(offer historyOffer) bool {
		return offer.stream.Class == event.ClassControl && o.Room.isUnmetBacklog(offer)
	}
	return !o.isNonMember() && (o.hasOmittedControlOffers || slices.ContainsFunc(o.offers, isControl))
}

// lacksStatedEvents reports whether the peer has stated own events that are being fetched.
func (o *Origin) lacksStatedEvents() bool {
	return o.hasStated && !o.isCovered() && !o.Room.history.IsSuspended(o.Peer.Name)
}

// awaitsRenewal reports whether no renewal has followed a participant's events, so that the roster may omit its entries.
func (o *Origin) awaitsRenewal() bool {
	return o.IsParticipant && !o.Entries.IsCovered() && !o.Room.history.IsSuspended(o.Peer.Name)
}

// GetEventProgress is incomplete while the room may lack its peers' own events, or their renewals.
func (r *Room) GetEventProgress(isAwaited func(*Peer) bool) roomsync.Progress {
	return r.computeProgress(isAwaited, func(remote *Origin) roomsync.Progress {
		switch {
		case remote.lacksStatedEvents() || remote.hasGrantBacklog():
			return roomsync.Fetching
		case remote.hasStated && remote.awaitsRenewal(), !remote.hasSummary && (remote.IsParticipant || remote.isAwaitingWatermarks):
			return roomsync.Unanswered
		}
		return roomsync.Complete
	})
}

// GetEntryProgress is incomplete while the roster may omit a participant's members, because that server has yet to renew
// them, or because it is unreachable and its entries are being fetched from another.
func (r *Room) GetEntryProgress(isAwaited func(*Peer) bool) roomsync.Progress {
	hasBacklogOf := r.newBacklogFilter()
	return r.computeProgress(isAwaited, func(remote *Origin) roomsync.Progress {
		switch {
		case !r.Own.IsParticipant || !remote.awaitsRenewal():
			return roomsync.Complete
		case remote.lacksStatedEvents() || !remote.hasStated && hasBacklogOf(remote):
			return roomsync.Fetching
		}
		return roomsync.Unanswered
	})
}

// awaitsQueuedRenewal reports whether the roster hides entries whose renewal may be waiting in this server's own queues (P6).
func (o *Origin) awaitsQueuedRenewal() bool {
	return o.Peer.activity.isBacklogged && o.awaitsRenewal() && o.Entries.CountShown() < o.Entries.CountEntries()
}

// GetOutageProgress is incomplete while a participant's own events from before endedAt, or its grants, are being fetched. It is Missing
// if they, or those that a third server has named, may have the leave of a shown entry, which expires after limits.EntryTTL. For as
// long, it is also Missing while the participant's first renewal waits in this server.
func (r *Room) GetOutageProgress(endedAt, now clock.Time) roomsync.Progress {
	hasBacklogOf := r.newBacklogFilter()
	return r.computeProgress(nil, func(remote *Origin) roomsync.Progress {
		switch isRenewed := remote.Entries.GetLatestRenewalTime() >= endedAt; {
		case !r.Own.IsParticipant || !remote.IsParticipant:
		case !isRenewed && remote.Entries.CountShown() > 0 && (remote.lacksStatedEvents() || hasBacklogOf(remote)),
			!isRenewed && remote.awaitsQueuedRenewal() && now.Sub(endedAt) < limits.EntryTTL:
			return roomsync.Missing
		case !isRenewed && remote.lacksStatedEvents(), remote.hasGrantBacklog():
			return roomsync.Fetching
		}
		return roomsync.Complete
	})
}

// ListSyncPeers implements roomsync.Facts.ListPeers. A renewal follows all that its sender has pushed since its summary.
func (r *Room) ListSyncPeers(yield func(roomsync.Peer) bool) {
	for _, remote := range r.ListRemoteOrigins() {
		peer := roomsync.Peer{Name: remote.Peer.Name, IsLinked: remote.Peer.isLinked, HasShownEntries: remote.Entries.CountShown() > 0 || remote.awaitsQueuedRenewal()}
		if remote.hasSummary || remote.hasRefused {
			peer.NamedAt = max(remote.summarizedAt, remote.Peer.ConfirmedAt)
		}
		if r.Own.IsParticipant && remote.IsParticipant && !remote.isRevoked() && !yield(peer) {
			return
		}
	}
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
	if !offer.isBacklog {
		return false
	}
	_, isUnmet := r.getCursor(offer)
	return isUnmet
}

// hasBacklog reports whether any events are being fetched from the peer. Nothing waits for a non-member server, since any
// server that knows the room's ID can name events.
func (o *Origin) hasBacklog() bool {
	return !o.isNonMember() && (o.hasOmittedOffers || slices.ContainsFunc(o.offers, o.Room.isUnmetBacklog))
}

// IsExchanged reports whether the peer has sent a summary on its present link, and this server has the backlog that it names.
func (o *Origin) IsExchanged() bool { return o.hasSummary && !o.hasBacklog() }

// newBacklogFilter returns a function that reports whether events that an origin signed may be being fetched from any peer. It
// reads the offers once, at its first call, since a room of n servers can have 2n² of them.
func (r *Room) newBacklogFilter() func(*Origin) bool {
	var originNames map[string]bool
	hasOmittedOffers := false
	return func(checked *Origin) bool {
		if originNames == nil {
			originNames = make(map[string]bool)
			for _, remote := range r.ListRemoteOrigins() {
				if !remote.hasBacklog() {
					continue
				}
				hasOmittedOffers = hasOmittedOffers || remote.hasOmittedOffers
				for _, offer := range remote.offers {
					if !originNames[offer.stream.Origin] && r.isUnmetBacklog(offer) {
						originNames[offer.stream.Origin] = true
					}
				}
			}
		}
		return hasOmittedOffers || originNames[checked.Peer.Name]
	}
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

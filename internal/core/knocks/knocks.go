// Package knocks has the waiting room of one room, as one server knows it. It is pure, and not safe for concurrent use.
//
// A knock is soft state. The knocker's home server holds it under a lease, and copies it to the servers of the room's moderators.
// A copy expires unless that server repeats it, and a lost update is replaced by the whole set. So a cut, a crash or a failover needs
// no recovery: knockers call again, and the copies follow.
package knocks

import (
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// updateInterval is the longest time between two updates to a recipient, and copyLifetime how long a copy lasts without one.
	updateInterval = 2 * time.Second
	copyLifetime   = 4 * updateInterval
	// MaxUpdateLength bounds the changes in one update. At ten updates a second, a flood of knocks takes about 1 Mbit/s of a link.
	MaxUpdateLength = 128
	expiryInterval  = time.Second
)

// Counts has the number of knocks of each server in all waiting rooms. The empty name is the local server, and a user ID a local sponsor.
type Counts map[string]int

func (c Counts) add(serverName string, delta int) {
	if c[serverName] += delta; c[serverName] == 0 {
		delete(c, serverName)
	}
}

// WaitingRoom has the knocks of local users, and copies of other servers' knocks.
type WaitingRoom struct {
	counts Counts
	// sponsorCounts has the knocks in own of each sponsor.
	sponsorCounts Counts
	own           map[string]*ownKnock
	recipients    map[string]*recipient
	copies        map[string]*remoteCopy
	nextExpiryAt  clock.Time
	// hasOwnChange is set from a change of own until TakeOwnChange.
	hasOwnChange bool
	// version changes with the result of ListKnocks, and changed is closed then. changed is nil unless someone waits.
	version uint64
	changed chan struct{}
}

type ownKnock struct {
	knock     *pb.Knock
	sponsorID string
	expiresAt clock.Time
	// woken is closed when the knocker should ask again.
	woken chan struct{}
}

// recipient is a server that is sent the local knocks.
type recipient struct {
	linkEpoch uint32
	// sequence is that of the last update, or zero if the next one must start over.
	sequence uint64
	sentAt   clock.Time
	// queue has the users whose present state the recipient lacks, oldest first, and isQueued the same as a set.
	queue    []string
	isQueued map[string]bool
}

type remoteCopy struct {
	knocks    map[string]*pb.Knock
	sequence  uint64
	expiresAt clock.Time
}

// New returns an empty WaitingRoom that maintains its part of counts.
func New(counts Counts) *WaitingRoom {
	return &WaitingRoom{counts: counts, sponsorCounts: Counts{}, own: map[string]*ownKnock{}, recipients: map[string]*recipient{}, copies: map[string]*remoteCopy{}, version: drawNumber()}
}

func drawNumber() uint64 { return rand.Uint64() | 1 } //nolint:gosec // It only has to differ from those of earlier runs.

// GetVersion returns a non-zero number, and a channel that is closed when that changes.
func (w *WaitingRoom) GetVersion() (uint64, <-chan struct{}) {
	if w.changed == nil {
		w.changed = make(chan struct{})
	}
	return w.version, w.changed
}

// MarkChanged changes the version.
func (w *WaitingRoom) MarkChanged() {
	if w.version += 2; w.changed != nil {
		close(w.changed)
		w.changed = nil
	}
}

// RenewKnock adds the knock of a local user, or restarts its lease. It returns a channel that is closed by RemoveKnock and by
// WakeKnockers, or nil if the user ID sponsorID has no share left of the waiting room or the server. Only a new knock needs sponsorID.
func (w *WaitingRoom) RenewKnock(knock *pb.Knock, sponsorID string, now clock.Time) <-chan struct{} {
	held := w.own[knock.UserId]
	if held == nil {
		if !limits.HasShare(w.sponsorCounts[sponsorID], len(w.own), limits.MaxRoomKnockCount) || !limits.HasShare(w.counts[sponsorID], w.counts[""], limits.MaxServerKnockCount) {
			return nil
		}
		held = &ownKnock{knock: knock, sponsorID: sponsorID, woken: make(chan struct{})}
		w.own[knock.UserId] = held
		w.recordOwnChange(held, 1)
	}
	held.expiresAt = now.Add(limits.KnockLease)
	return held.woken
}

// HasKnock reports whether the local user userID waits.
func (w *WaitingRoom) HasKnock(userID string) bool { return w.own[userID] != nil }

// RemoveKnock ends the knock of a local user, if there is one, and wakes the knocker.
func (w *WaitingRoom) RemoveKnock(userID string) {
	if held := w.own[userID]; held != nil {
		close(held.woken)
		w.WithdrawKnock(userID)
	}
}

// WithdrawKnock does not wake the knocker, whose abandoned request would knock again.
func (w *WaitingRoom) WithdrawKnock(userID string) {
	if held := w.own[userID]; held != nil {
		delete(w.own, userID)
		w.recordOwnChange(held, -1)
	}
}

// RemoveKnocks ends the knocks of the selected local users.
func (w *WaitingRoom) RemoveKnocks(isSelected func(userID string) bool) {
	for userID := range w.own {
		if isSelected(userID) {
			w.RemoveKnock(userID)
		}
	}
}

// WakeKnockers keeps the knocks, and has each local knocker ask again.
func (w *WaitingRoom) WakeKnockers() {
	for _, held := range w.own {
		close(held.woken)
		held.woken = make(chan struct{})
	}
}

func (w *WaitingRoom) recordOwnChange(held *ownKnock, delta int) {
	w.sponsorCounts.add(held.sponsorID, delta)
	w.counts.add(held.sponsorID, delta)
	w.counts.add("", delta)
	w.MarkOwnChange(held.knock.UserId)
}

// MarkOwnChange reports the local user userID in the next updates, as removed unless it has a knock.
func (w *WaitingRoom) MarkOwnChange(userID string) {
	w.hasOwnChange = true
	w.MarkChanged()
	for _, to := range w.recipients {
		if to.sequence != 0 && !to.isQueued[userID] {
			to.queue, to.isQueued[userID] = append(to.queue, userID), true
		}
		if len(to.queue) > 2*limits.MaxRoomKnockCount {
			*to = recipient{} // The whole set is smaller.
		}
	}
}

// ListKnocks yields the knocks of all servers, in no order. They are immutable.
func (w *WaitingRoom) ListKnocks(yield func(*pb.Knock) bool) {
	for _, held := range w.own {
		if !yield(held.knock) {
			return
		}
	}
	for _, copied := range w.copies {
		for _, knock := range copied.knocks {
			if !yield(knock) {
				return
			}
		}
	}
}

// FindKnock returns the knock of userID, whose home is serverName, or nil.
func (w *WaitingRoom) FindKnock(serverName, userID string) *pb.Knock {
	if held := w.own[userID]; held != nil {
		return held.knock
	}
	if copied := w.copies[serverName]; copied != nil {
		return copied.knocks[userID]
	}
	return nil
}

// Expire ends the knocks and copies whose time has passed.
func (w *WaitingRoom) Expire(now clock.Time) {
	if now < w.nextExpiryAt {
		return
	}
	w.nextExpiryAt = now.Add(expiryInterval)
	w.RemoveKnocks(func(userID string) bool { return now >= w.own[userID].expiresAt })
	for serverName, copied := range w.copies {
		if now >= copied.expiresAt {
			w.removeCopy(serverName)
		}
	}
}

// HasOwnKnocks reports whether a local user waits.
func (w *WaitingRoom) HasOwnKnocks() bool { return len(w.own) > 0 }

// TakeOwnChange reports whether a local knock has begun or ended since the previous call.
func (w *WaitingRoom) TakeOwnChange() (hasChanged bool) {
	hasChanged, w.hasOwnChange = w.hasOwnChange, false
	return hasChanged
}

// IsEmpty reports whether w has no knock, and no update to send.
func (w *WaitingRoom) IsEmpty() bool { return len(w.own)+len(w.copies)+len(w.recipients) == 0 }

// SetRecipients replaces the servers that are sent the local knocks, and returns the difference.
func (w *WaitingRoom) SetRecipients(serverNames []string) (added, removed []string) {
	for _, serverName := range serverNames {
		if w.recipients[serverName] == nil {
			w.recipients[serverName], added = &recipient{}, append(added, serverName)
		}
	}
	for serverName := range w.recipients {
		if !slices.Contains(serverNames, serverName) {
			delete(w.recipients, serverName)
			removed = append(removed, serverName)
		}
	}
	return added, removed
}

// ListRecipients yields the names of SetRecipients.
func (w *WaitingRoom) ListRecipients() iter.Seq[string] { return maps.Keys(w.recipients) }

// HasRecipient reports whether SetRecipients has named serverName.
func (w *WaitingRoom) HasRecipient(serverName string) bool { return w.recipients[serverName] != nil }

// RestartUpdates makes the next update to serverName start over.
func (w *WaitingRoom) RestartUpdates(serverName string) {
	if to := w.recipients[serverName]; to != nil {
		*to = recipient{}
	}
}

// TakeUpdate returns the update that is due for a recipient on its link linkEpoch, or nil.
func (w *WaitingRoom) TakeUpdate(serverName string, linkEpoch uint32, now clock.Time) *pb.KnockUpdate {
	to := w.recipients[serverName]
	if to.sequence == 0 || to.linkEpoch != linkEpoch || len(w.own) == 0 {
		*to = recipient{linkEpoch: linkEpoch, isQueued: make(map[string]bool, len(w.own))}
		for userID := range w.own {
			to.queue, to.isQueued[userID] = append(to.queue, userID), true
		}
	} else if len(to.queue) == 0 && now.Sub(to.sentAt) < updateInterval {
		return nil
	}
	update, length := &pb.KnockUpdate{PreviousSequence: to.sequence, Sequence: drawNumber()}, min(len(to.queue), MaxUpdateLength)
	for _, userID := range to.queue[:length] {
		delete(to.isQueued, userID)
		if held := w.own[userID]; held != nil {
			update.Added = append(update.Added, held.knock)
		} else {
			update.RemovedUserIds = append(update.RemovedUserIds, userID)
		}
	}
	to.queue, to.sequence, to.sentAt = to.queue[length:], update.Sequence, now
	return update
}

// ApplyUpdate takes an update from serverName, whose knocks are valid and its own. It returns false if an earlier update is missing.
// It ignores the knocks beyond the limits.
func (w *WaitingRoom) ApplyUpdate(serverName string, update *pb.KnockUpdate, now clock.Time) bool {
	if update.PreviousSequence == 0 || len(update.RemovedUserIds) > 0 {
		w.MarkChanged() // A knock may have begun and ended since the previous update.
	}
	if update.PreviousSequence == 0 {
		if w.removeCopy(serverName); len(update.Added) == 0 {
			return true
		}
		w.copies[serverName] = &remoteCopy{knocks: map[string]*pb.Knock{}}
	}
	copied := w.copies[serverName]
	if copied == nil || copied.sequence != update.PreviousSequence {
		return false
	}
	copied.sequence, copied.expiresAt = update.Sequence, now.Add(copyLifetime)
	for _, userID := range update.RemovedUserIds {
		w.RemoveCopiedKnock(serverName, userID)
	}
	for _, knock := range update.Added {
		if copied.knocks[knock.UserId] == nil {
			if len(copied.knocks) >= limits.MaxRoomKnockCount || w.counts[serverName] >= limits.MaxServerKnockCount {
				continue
			}
			w.counts.add(serverName, 1)
		}
		copied.knocks[knock.UserId] = knock
		w.MarkChanged()
	}
	return true
}

// RemoveCopiedKnock removes a knock that serverName no longer has.
func (w *WaitingRoom) RemoveCopiedKnock(serverName, userID string) {
	if copied := w.copies[serverName]; copied != nil && copied.knocks[userID] != nil {
		delete(copied.knocks, userID)
		w.counts.add(serverName, -1)
		w.MarkChanged()
	}
}

func (w *WaitingRoom) removeCopy(serverName string) {
	if copied := w.copies[serverName]; copied != nil {
		delete(w.copies, serverName)
		w.counts.add(serverName, -len(copied.knocks))
		w.MarkChanged()
	}
}

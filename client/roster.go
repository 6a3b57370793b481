package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/keyring"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// maxQueuedChangeCount bounds what a slow WatchRoster consumer holds before it gets a RosterReset.
const maxQueuedChangeCount = 4096

// GetRoster returns the members by user ID and device ID, the device's own included. It is empty
// while the device is Joining and once the call has ended, and may be a summary; see JoinOptions.PrefersSummary.
func (c *Call) GetRoster() []Member {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.listMembers()
}

// GetMember returns one member of the roster.
func (c *Call) GetMember(id MembershipID) (Member, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if entry, isPresent := c.findEntry(id); isPresent {
		return c.membership.describeMember(entry), true
	}
	return Member{}, false
}

func (c *Call) findEntry(id MembershipID) (keyring.Member, bool) {
	if c.membership == nil || c.endErr != nil || c.membership.isOwnHeld && id == c.membership.id {
		return keyring.Member{}, false
	}
	return c.membership.ring.GetMemberByID(id)
}

func (c *Call) listMembers() (members []Member) {
	if c.membership == nil || c.endErr != nil {
		return nil
	}
	for entry := range c.membership.ring.ListMembers() {
		if !c.membership.isOwnHeld || entry.ID != c.membership.id {
			members = append(members, c.membership.describeMember(entry))
		}
	}
	slices.SortFunc(members, compareMembers)
	return members
}

func compareMembers(a, b Member) int {
	return cmp.Or(cmp.Compare(a.UserID, b.UserID), cmp.Compare(a.DeviceID, b.DeviceID), a.ID.Compare(b.ID))
}

func (m *membership) describeMember(entry keyring.Member) Member {
	described := m.profiles.getProfile(entry.Handle)
	described.ID, described.IsSender, described.StageRole = entry.ID, entry.IsSender, pb.StageRole(entry.StageRole)
	return described
}

type rosterWatcher struct {
	queue []RosterChange
	// needsRoster means that the consumer gets the whole roster next, instead of the changes in queue.
	needsRoster bool
}

// WatchRoster yields MemberAdded for each present member and then every change, until the call or
// ctx ends. A consumer never delays the call: one that falls 4,096 changes behind gets a RosterReset
// and the present members instead.
func (c *Call) WatchRoster(ctx context.Context) iter.Seq[RosterChange] {
	return func(yield func(RosterChange) bool) {
		watcher := &rosterWatcher{needsRoster: true}
		c.mutex.Lock()
		c.watchers = append(c.watchers, watcher)
		c.mutex.Unlock()
		defer func() {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.watchers = removeElement(c.watchers, watcher)
		}()
		for ctx.Err() == nil {
			changes, err := watcher.takeChanges(ctx, c)
			if err != nil {
				return
			}
			for _, change := range changes {
				if !yield(change) {
					return
				}
			}
		}
	}
}

func (w *rosterWatcher) takeChanges(ctx context.Context, c *Call) ([]RosterChange, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	err := c.waitUntil(ctx, func() bool { return w.needsRoster || len(w.queue) > 0 })
	changes := w.queue
	if w.needsRoster {
		for _, member := range c.listMembers() {
			changes = append(changes, RosterChange{Kind: MemberAdded, Member: member})
			if c.isRejected(member) {
				member.ApplicationData = bytes.Clone(member.ApplicationData)
				changes = append(changes, RosterChange{Kind: MemberRejected, Member: member})
			}
		}
	}
	*w = rosterWatcher{}
	return changes, err
}

func (w *rosterWatcher) reset() {
	*w = rosterWatcher{queue: []RosterChange{{Kind: RosterReset}}, needsRoster: true}
}

func (c *Call) resetWatchers() {
	for _, watcher := range c.watchers {
		watcher.reset()
	}
	c.notifyWaiters()
}

func (c *Call) publishChange(change RosterChange) {
	c.observeChange(change)
	if c.observer.RosterChanged != nil {
		observed := change
		observed.Member.ApplicationData = bytes.Clone(change.Member.ApplicationData)
		c.observer.RosterChanged(observed)
	}
	for _, watcher := range c.watchers {
		if len(watcher.queue) == maxQueuedChangeCount {
			watcher.reset()
		} else if !watcher.needsRoster {
			change.Member.ApplicationData = bytes.Clone(change.Member.ApplicationData)
			watcher.queue = append(watcher.queue, change)
		}
	}
	c.notifyWaiters()
}

func (c *Call) applySnapshot(snapshot *pb.RosterSnapshot, now clock.Time, dating clock.Dating) error {
	own := c.membership
	own.held = nil
	snapshot.Members, _ = own.held.selectMembers(snapshot, c.isInRoster, dating, now)
	update, err := c.decodeUpdate(snapshot.Members, snapshot.Confirmations, dating)
	if err = cmp.Or(err, own.checkSummary(snapshot.IsSummary, update.Members)); err != nil {
		return fmt.Errorf("snapshot: %w", err)
	}
	update.Members, snapshot.Members = c.omitLeavers(update.Members, snapshot.Members)
	listed := make(map[MembershipID]struct{}, len(update.Members))
	var profiles profileTable
	profiles.reserve(snapshot.Members)
	for index, entry := range update.Members {
		listed[entry.ID] = struct{}{}
		profiles.setProfile(snapshot.Members[index])
	}
	if _, hasOwn := listed[own.id]; !hasOwn {
		return errors.New("snapshot: it lacks the device's own membership")
	}

	if !own.hasSnapshot {
		own.isOwnHeld = !showsOwnMembership(update, now)
	}
	omissionReason := pb.LeaveReason_LEAVE_REASON_UNSPECIFIED
	if snapshot.IsSummary { // It also omits the listeners that are still in the call.
		omissionReason = pb.LeaveReason_LEAVE_REASON_OUT_OF_VIEW
	}
	for entry := range own.ring.ListMembers() {
		if _, isListed := listed[entry.ID]; !isListed {
			c.publishRemoval(entry, omissionReason, 0)
		}
	}
	for index, entry := range update.Members {
		c.publishEntry(entry, snapshot.Members[index])
	}
	own.ring.ApplySnapshot(now, update)
	c.lobby.finish(now, snapshot.Version.GetReplicaId())
	own.recordConfirmations(update, dating.ConvertTime(clock.Time(snapshot.KeepAliveAtUs)))
	own.profiles, own.hasSnapshot = profiles, true
	c.releaseOwnMembership(update, now)
	own.applySummarySnapshot(snapshot, &c.observer)
	own.replicaID, own.rosterCounter = snapshot.Version.GetReplicaId(), snapshot.Version.GetCounter()
	c.finishSynchronization()
	return nil
}

// applyResume applies the delta that answers a resume in place of a snapshot.
func (c *Call) applyResume(delta *pb.RosterDelta, now clock.Time, dating clock.Dating) error {
	if c.membership == nil || c.membership.replicaID == 0 {
		return errors.New("delta: it has is_resume, but the Join had no roster_version")
	}
	c.membership.ring.Resume(now)
	if err := c.applyDelta(delta, now, dating); err != nil {
		return err
	}
	c.finishSynchronization()
	return nil
}

func (c *Call) finishSynchronization() {
	c.membership.identityRequestAt, c.isSynchronized, c.lastRefusal = 0, true, nil
	c.reportedHandles, c.mayNeedPinReport = nil, true
	if c.observer.SnapshotApplied != nil {
		c.observer.SnapshotApplied(c.membership.id, c.membership.ring.GetMemberCount())
	}
}

func (c *Call) applyDelta(delta *pb.RosterDelta, now clock.Time, dating clock.Dating) error {
	own := c.membership
	// Each removal is applied by itself, so that a member that leaves and returns in one delta is
	// published as added.
	for _, removal := range delta.Removals {
		delete(own.held, removal.Handle)
		if entry, isPresent := own.ring.GetMemberByHandle(removal.Handle); isPresent {
			c.publishRemoval(entry, removal.Reason, removal.DepartureProof)
			own.profiles.deleteProfile(removal.Handle)
			arrivedAt := dating.WrittenAt
			if removal.ArrivedAtUs != 0 {
				arrivedAt = dating.ConvertTime(clock.Time(removal.ArrivedAtUs))
			}
			own.ring.ApplyDelta(now, keyring.Update{WrittenAt: arrivedAt, Removals: []keyring.Removal{{
				Handle: removal.Handle, IsByModerator: event.IsByModerator(removal.Reason), ConfirmedAt: dating.ConvertTime(clock.Time(removal.ConfirmedAtUs)),
				MayReturn: removal.Reason == pb.LeaveReason_LEAVE_REASON_ENTRY_EXPIRED,
			}}})
		}
	}
	members, heldKeys := own.held.selectMembers(delta, c.isInRoster, dating, now)
	update, err := c.decodeUpdate(members, delta.Confirmations, dating)
	if err = cmp.Or(err, own.checkSummary(own.summaryCount != 0, update.Members)); err != nil {
		return fmt.Errorf("delta: %w", err)
	}
	update.Members, members = c.omitLeavers(update.Members, members)
	addedCount := 0
	for _, entry := range update.Members {
		byHandle, _ := own.ring.GetMemberByHandle(entry.Handle)
		byID, isPresent := own.ring.GetMemberByID(entry.ID)
		if byHandle != byID {
			return fmt.Errorf("delta: handle %d and membership %v name different members", entry.Handle, entry.ID)
		}
		if !isPresent {
			addedCount++
		}
	}
	if count := own.ring.GetMemberCount() + len(own.held) + addedCount; count > limits.MaxCallSize {
		return fmt.Errorf("delta: the roster has %d members, limit is %d", count, limits.MaxCallSize)
	}
	for index, entry := range update.Members {
		c.publishEntry(entry, members[index])
		own.profiles.setProfile(members[index])
	}
	own.ring.ApplyDelta(now, update)
	// A server answers a keep-alive without confirmations if it has no roster for the device, as after the end of its membership.
	if len(update.Confirmations) > 0 {
		c.releaseOwnMembership(update, now)
	}
	if len(heldKeys) > 0 {
		own.ring.ReceiveRecords(now, heldKeys, c.observer.KeyReceived)
	}
	own.recordConfirmations(update, dating.ConvertTime(clock.Time(delta.KeepAliveAtUs)))
	own.rosterCounter = cmp.Or(delta.Counter, own.rosterCounter)
	own.applySummaryDelta(delta, &c.observer)
	return nil
}

// isInRoster is true for the device's own membership even before its first snapshot.
func (c *Call) isInRoster(member *pb.Member) bool {
	id := event.ComputeMembershipID(c.roomID, member.UserId, member.DeviceId, member.PublicKey)
	_, isPresent := c.findEntry(id)
	return isPresent || id == c.membership.id
}

func areDistinct(entries []keyring.Member) bool {
	handles, ids := make(map[uint32]struct{}, len(entries)), make(map[MembershipID]struct{}, len(entries))
	for _, entry := range entries {
		handles[entry.Handle], ids[entry.ID] = struct{}{}, struct{}{}
	}
	return len(handles) == len(entries) && len(ids) == len(entries)
}

// decodeUpdate validates members, and converts times to the device's clock.
func (c *Call) decodeUpdate(members []*pb.Member, confirmations []*pb.Confirmation, dating clock.Dating) (keyring.Update, error) {
	if count := max(len(members), len(confirmations)); count > limits.MaxCallSize {
		return keyring.Update{}, fmt.Errorf("it lists %d members or origins, limit is %d", count, limits.MaxCallSize)
	}
	update := keyring.Update{WrittenAt: dating.WrittenAt, Members: make([]keyring.Member, len(members)), Confirmations: make([]keyring.Confirmation, len(confirmations))}
	for index, member := range members {
		if member.Handle == 0 || len(member.PublicKey) != event.PublicKeySize || len(member.UserId) > limits.MaxUserIDSize ||
			len(member.DeviceId) > limits.MaxDeviceIDSize || len(member.Name) > limits.MaxNameSize || len(member.ApplicationData) > limits.MaxApplicationDataSize {
			return keyring.Update{}, fmt.Errorf("member with handle %d has a zero handle or a field of the wrong size", member.Handle)
		}
		id := event.ComputeMembershipID(c.roomID, member.UserId, member.DeviceId, member.PublicKey)
		update.Members[index] = keyring.Member{
			Handle: member.Handle, Origin: member.Origin, ID: id, PublicKey: [32]byte(member.PublicKey), IsSender: member.IsSender,
			IsBlocked: c.checkPin(id, member.UserId, member.DeviceId), AcceptsBuckets: member.AcceptsBuckets, StageRole: uint8(min(uint32(member.StageRole), math.MaxUint8)),
		}
	}
	if len(members) > 1 && !areDistinct(update.Members) {
		return keyring.Update{}, errors.New("it lists a handle or a member twice")
	}
	for index, confirmation := range confirmations {
		update.Confirmations[index] = keyring.Confirmation{
			Origin: confirmation.Origin, ConfirmedAt: dating.ConvertTime(clock.Time(confirmation.ConfirmedAtUs)), LinkEpoch: confirmation.LinkEpoch,
			RefusesBuckets: confirmation.RefusesBuckets,
		}
	}
	return update, nil
}

// publishEntry publishes how entry differs from the roster, before it is applied.
func (c *Call) publishEntry(entry keyring.Member, member *pb.Member) {
	kind := MemberAdded
	if known, isPresent := c.membership.ring.GetMemberByID(entry.ID); isPresent {
		if known.IsSender == entry.IsSender && known.StageRole == entry.StageRole && bytes.Equal(c.membership.profiles.getApplicationData(known.Handle), member.ApplicationData) {
			return
		}
		kind = MemberUpdated
		if entry.ID == c.membership.id {
			c.membership.isEntryChanged = true
		}
	}
	if entry.ID == c.membership.id {
		if c.applyOwnRole(member.StageRole); c.membership.isOwnHeld {
			return
		}
	}
	c.membership.forgetDeparture(entry.ID)
	c.publishChange(RosterChange{Kind: kind, Member: newMember(entry.ID, member)})
}

func (c *Call) publishRemoval(entry keyring.Member, reason pb.LeaveReason, departureProof uint64) {
	delete(c.membership.identities, entry.ID)
	removed := c.membership.describeMember(entry)
	c.recordDeparture(removed, reason, departureProof)
	// P3: a snapshot gives no reason, and also omits the members that have only expired.
	c.publishChange(RosterChange{Kind: MemberRemoved, Member: removed, Reason: cmp.Or(reason, pb.LeaveReason_LEAVE_REASON_OUT_OF_VIEW)})
}

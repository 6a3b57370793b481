package engine

import (
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/gateway"
	"github.com/rollcall/rollcall/internal/keyroute"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/roster"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// resumesPerTick paces the snapshots after a restart. Each causes several more messages,
	// and 18,000 at once overflow the network queue that the links need too. P3 and P5: after a
	// long outage they start at resumeTimeout, and 18,000 must leave time for their keys within 10 s.
	resumesPerTick = 1200
	// minDeltaDelay lets the entry of a joiner wait for its key, which then takes both to a device.
	minDeltaDelay = 32 * time.Millisecond
	// maxResumeWait is how long a resume waits for the other local devices of its call.
	maxResumeWait = 1500 * time.Millisecond
	// While resumes keep arriving, it waits on until its device's last confirmation is maxConfirmationAge
	// old. Serving part of a call makes its senders rotate, which takes the CPU from the other handshakes.
	maxConfirmationAge = limits.KeyValidity - 3*time.Second
	// maxSnapshotDelay bounds that wait. P3 and P5: it leaves 3 s of the 10 s after an attachment.
	maxSnapshotDelay = 7 * time.Second
)

// publishedMember is an entry as devices have been told of it.
type publishedMember struct {
	entry *roster.Entry
	// snapshotField is a RosterSnapshot of this one member. Concatenated, they are the snapshot.
	snapshotField []byte
}

// subscriber repeats its session's connection, so that a delta need not read the session.
type subscriber struct {
	gateway.Connection
	session *session
}

func (r *room) removeFormerSubscribers() {
	if r.hasFormerSubscriber {
		isFormer := func(s subscriber) bool { return !s.session.isSubscribed || s.session.membership.room != r }
		r.subscribers, r.hasFormerSubscriber = slices.DeleteFunc(slices.Clone(r.subscribers), isFormer), false
	}
}

// publication is what one seal tells the devices of one room. It is immutable once it is an effect.
type publication struct {
	// delta goes to the earlier subscribers, snapshot to the joiners and confirmations to the
	// devices whose keep-alives waited for the seal. Each is encoded once.
	delta, snapshot, confirmations []byte
	joiners                        []*joinRequest
	confirmed                      []*session
	addedMembers                   []keyroute.Member
	removedHandles                 []uint32
}

// publishRoster queues a room's roster changes for its devices, the key router and the watchers.
func (e *Engine) publishRoster(r *room) {
	r.removeFormerSubscribers()
	out := &publication{}
	changes := r.roster.TakeChanges()
	e.notifyWatchers(r, changes)
	if delta := r.buildDelta(changes, out); len(r.subscribers) > 0 && len(delta) > 0 {
		out.delta = encodeDelta(delta)
	}
	for _, waiting := range r.awaitingConfirmations {
		if waiting.isAwaitingConfirmations = false; waiting.isSubscribed && waiting.membership.room == r {
			out.confirmed = append(out.confirmed, waiting)
		}
	}
	if r.awaitingConfirmations = nil; len(out.confirmed) > 0 {
		out.confirmations = r.encodeConfirmations()
	}
	subscribers := r.subscribers
	e.subscribeJoiners(r, out)
	if len(changes) == 0 && out.delta == nil && out.snapshot == nil && out.confirmations == nil {
		return
	}

	call, delay := r.call, max(keyroute.GetFlushDelay(r.roster.Len()), minDeltaDelay)
	e.addEffect(func() {
		// Under the router's lock, no key precedes its sender's entry and no answer finds a handle missing.
		call.Update(func(table *keyroute.Table) {
			for _, handle := range out.removedHandles {
				table.RemoveMember(handle)
			}
			for _, member := range out.addedMembers {
				table.AddMember(member)
			}
			for _, joiner := range out.joiners {
				joiner.session.endpoint.Store(table.Attach(joiner.id, joiner.session.connection))
				// A resume's Reply follows at once, and can share the write.
				var snapshotDelay time.Duration
				if joiner.message.IsResume {
					snapshotDelay = keyroute.MinFlushDelay
				}
				joiner.session.connection.Send(out.snapshot, snapshotDelay)
			}
			if out.delta != nil {
				for _, subscriber := range subscribers {
					subscriber.Send(out.delta, delay)
				}
			}
		})
		for _, confirmed := range out.confirmed {
			confirmed.connection.Send(out.confirmations, delay)
		}
	})
}

// buildDelta records the changes as published, and returns them as an encoded RosterDelta.
func (r *room) buildDelta(changes []roster.Change, out *publication) []byte {
	delta := &pb.RosterDelta{}
	for _, change := range changes {
		entry := change.Entry
		if change.IsRemoval() {
			delete(r.published, change.Handle)
			delta.Removals = append(delta.Removals, &pb.Removal{Handle: change.Handle, Reason: change.LeaveReason, ConfirmedAtUs: int64(change.ConfirmedAt)})
			out.removedHandles = append(out.removedHandles, change.Handle)
			continue
		}
		member := &pb.Member{
			Handle:          change.Handle,
			Origin:          entry.GetOriginHandle(),
			UserId:          entry.UserID,
			DeviceId:        entry.Content.DeviceId,
			PublicKey:       entry.Content.PublicKey,
			IsSender:        entry.Content.IsSender,
			ApplicationData: entry.Content.ApplicationData,
		}
		if r.published == nil {
			r.published = make(map[uint32]publishedMember)
		}
		r.published[change.Handle] = publishedMember{entry: entry, snapshotField: encodeMessage(&pb.RosterSnapshot{Members: []*pb.Member{member}})}
		delta.Members = append(delta.Members, member)
		out.addedMembers = append(out.addedMembers, keyroute.Member{
			Handle: change.Handle, Origin: entry.Origin.Handle, OriginName: entry.Origin.Source.Name, MembershipID: entry.ID, IsSender: member.IsSender,
		})
		// Senders need a fresh confirmation before they encrypt a key for the new member.
		r.origins[entry.Origin.Handle-1].needsConfirmation = true
	}
	encoded := encodeMessage(delta)
	for _, o := range r.origins {
		if o.needsConfirmation && o.entries.CountShown() > 0 {
			encoded = o.appendConfirmation(encoded, deltaConfirmationsField)
		}
		o.needsConfirmation = false
	}
	return encoded
}

// isResumeDue reports whether the room's waiting resumes get their snapshots now. They go together,
// so that their keys share frames: during a reconnection storm they wait briefly for the others.
func (e *Engine) isResumeDue(r *room) bool {
	if e.resumeBudget <= 0 || len(r.awaitingSnapshot) == 0 {
		return false
	}
	isComplete := len(r.subscribers)+len(r.awaitingSnapshot) >= r.own.entries.CountEntries()
	if e.readiness.isReady || isComplete {
		return true
	}
	isUrgent := func(request *joinRequest) bool {
		return e.now.Sub(request.confirmedAt) >= maxConfirmationAge || e.now.Sub(request.boundAt) >= maxSnapshotDelay
	}
	return e.now.Sub(r.awaitingSnapshot[0].boundAt) >= maxResumeWait &&
		(e.now.Sub(e.readiness.grace.lastResumeAt) >= tickInterval || slices.ContainsFunc(r.awaitingSnapshot, isUrgent))
}

// subscribeJoiners answers the joins whose entries are shown. The others wait for the next renewal.
func (e *Engine) subscribeJoiners(r *room, out *publication) {
	isResumeDue := e.isResumeDue(r)
	r.awaitingSnapshot = slices.DeleteFunc(r.awaitingSnapshot, func(request *joinRequest) bool {
		switch {
		case request.isVoid():
			return true
		case r.catchUp != nil || !request.session.membership.entry.IsShown() || request.session.membership.entry.IsUnconfirmed():
			return false
		case request.message.IsResume && !isResumeDue:
			e.markTimed(r)
			return false
		case request.message.IsResume:
			e.resumeBudget--
		}
		out.joiners = append(out.joiners, request)
		return true
	})
	if len(r.awaitingSnapshot) == 0 {
		r.awaitingSnapshot = nil
	}
	if len(out.joiners) == 0 {
		return
	}
	out.snapshot = r.encodeSnapshot()
	hasNewOrigin := false
	for _, request := range out.joiners {
		s := request.session
		hasNewOrigin = s.membership.entry.TakeOriginChange() || hasNewOrigin
		s.join, s.isSubscribed = nil, true
		// Appending leaves alone the elements that earlier effects hold.
		r.subscribers = append(r.subscribers, subscriber{s.connection, s})
		s.acknowledge(request.requestID, s.membership.entry.EventID)
	}
	if hasNewOrigin {
		// Only a snapshot tells earlier subscribers of a member's new origin. Concatenated frames are one frame.
		out.delta = append(out.delta, out.snapshot...)
	}
}

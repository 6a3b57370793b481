package engine

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/clock"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/federation"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/store"
	"github.com/rollcall/rollcall/internal/stream"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// announceDelay is how long the known servers of a room have to answer before it is announced.
	announceDelay = time.Second
	// announceInterval repeats the announcement of a server that has joined but is unconfirmed.
	announceInterval = 2 * time.Second
	// entryTimeout fails the requests that wait for an entry.
	entryTimeout = 6 * time.Second
	// guestDuration is how long a resident pushes to an entrant whose join has not arrived.
	guestDuration = 30 * time.Second
)

// roomEntry is this server's entry into a room. First it waits for a resident's control graph. Once
// a user has joined, it waits for any server to confirm that join, because a resident that dies
// halfway would leave two entrants unaware of each other.
type roomEntry struct {
	// waiters is empty in the second phase.
	waiters []entryWaiter
	// userID is the user on whose behalf servers are asked.
	userID  string
	servers map[*peer]*entryServer
	// target is the marks of the first answer, or nil.
	target     map[string][]stream.Mark
	announceAt clock.Time
	// isAnnouncing is set once every server of the directory is in servers.
	isAnnouncing bool
}

type entryWaiter struct {
	userID    string
	timeoutAt clock.Time
	resume    func(*room, error)
}

// entryServer is a server that the entry retains a link to.
type entryServer struct {
	// isAsked has the server sent a summary with the entering user.
	isAsked bool
	// announcedOn is the link that carried the announcement.
	announcedOn federation.Link
	isAbsent    bool
}

// getUserFor returns the user to name in summaries to remote, or "". The entry may be nil.
func (entry *roomEntry) getUserFor(remote *origin) string {
	if entry == nil || entry.servers[remote.peer] == nil || !entry.servers[remote.peer].isAsked {
		return ""
	}
	return entry.userID
}

// withResidentRoom calls resume, under the mutex, once this server has a current copy of the room.
func (e *Engine) withResidentRoom(roomID, userID string, resume func(*room, error)) {
	r, err := e.ensureRoom(roomID)
	if err == nil {
		err = r.getState().CheckVersion()
	}
	if err != nil || r.isResident() {
		resume(r, err)
		return
	}
	if r.entry != nil && len(r.entry.waiters) == 0 {
		if err := r.checkIdle(); err != nil {
			resume(r, err) // The join of the first user is being attached.
			return
		}
		e.endEntry(r)
	}
	if r.entry == nil {
		r.entry = &roomEntry{userID: userID, servers: make(map[*peer]*entryServer), announceAt: e.now.Add(announceDelay)}
		for _, name := range append(r.getState().ListServers(), event.GetServerName(roomID)) {
			if name != e.self.Name && e.isActiveServer(name) {
				e.askServer(r, e.ensurePeer(name))
			}
		}
		if len(r.entry.servers) == 0 {
			r.entry.announceAt = e.now
		}
		e.markTimed(r)
	}
	r.entry.waiters = append(r.entry.waiters, entryWaiter{userID: userID, timeoutAt: e.now.Add(entryTimeout), resume: resume})
}

func (e *Engine) ensureEntryServer(r *room, p *peer) *entryServer {
	if r.entry.servers[p] == nil {
		r.entry.servers[p] = &entryServer{}
		e.retainLink(p)
	}
	return r.entry.servers[p]
}

func (e *Engine) askServer(r *room, p *peer) {
	server := e.ensureEntryServer(r, p)
	server.isAsked, server.isAbsent = true, false
	e.ensureOrigin(r, p.Name).needsAnswer = true
	e.markDirty(r)
}

func (r *room) authorizeJoin(userID string) error {
	return r.explainRefusedJoin(userID, r.getState().Authorize(newMemberEvent(userID, userID, pb.RoomMembership_ROOM_MEMBERSHIP_JOIN, "")))
}

// admitGuest lets a server read the room if the user that it names may join.
func (e *Engine) admitGuest(guest *origin, userID string) {
	r := guest.room
	err := newNotResidentError(e.self.Name)
	if r.isResident() {
		if err = r.authorizeJoin(userID); err == nil {
			guest.guestUntil = e.now.Add(guestDuration)
			return
		}
	}
	guest.request, guest.isPushing, guest.guestUntil = nil, false, 0
	e.sendRefusal(guest.peer, r.id, userID, err)
}

func (e *Engine) observeEntrySummary(sender *origin, marks map[string][]stream.Mark, isAnswer bool) {
	r := sender.room
	switch {
	case r.entry == nil:
	case len(r.entry.waiters) == 0:
		lacksOwnEvent := func(position *stream.Position) bool {
			return position.Stream.Class == event.ClassControl && stream.FindMark(marks[e.self.Name], position.Stream).Complete < position.Complete
		}
		if sender.isParticipant && !slices.ContainsFunc(r.own.streams, lacksOwnEvent) {
			e.endEntry(r)
		}
	case isAnswer && r.entry.getUserFor(sender) != "":
		r.entry.target = marks
		e.checkEntry(r)
	}
}

// checkEntry resumes the waiters once the control graph has reached the resident's marks. It reports whether they
// wait only for the end of a resolution.
func (e *Engine) checkEntry(r *room) (isAwaitingJob bool) {
	entry := r.entry
	if entry == nil || entry.target == nil {
		return false
	}
	for _, marks := range entry.target {
		for _, mark := range marks {
			if mark.Stream.Class == event.ClassControl && r.getMark(mark.Stream).Complete < mark.Complete && !r.control.Usage.IsRefused(mark.Stream) {
				return false
			}
		}
	}
	// Marks do not cover a suspended origin, whose events are fetched by ID when they are parents. One may be withheld,
	// and any origin's events may be slow to attach. So after entryTimeout it is enough that the graph has every moderation
	// event and authorises entry.userID.
	isIncomplete := r.control.HasWork() || (r.control.Usage.HasSuspension() && r.control.HasMissingParents())
	if isIncomplete && (e.now < entry.waiters[0].timeoutAt || r.control.IsStale() || r.control.HasWaitingModeration() || r.authorizeJoin(entry.userID) != nil) {
		return false
	}
	if r.checkIdle() != nil {
		return true
	}
	waiters := entry.waiters
	entry.waiters, entry.target, entry.announceAt = nil, nil, e.now.Add(announceInterval)
	for _, waiter := range waiters {
		waiter.resume(r, nil)
	}
	if r.needsNoConfirmation() {
		e.endEntry(r)
		return false
	}
	for p, server := range entry.servers {
		if server.isAsked {
			e.askServer(r, p)
		}
	}
	return false
}

// needsNoConfirmation reports whether nobody has joined, or there is nobody to confirm it.
func (r *room) needsNoConfirmation() bool {
	return !r.control.IsBusy() && (!r.own.isParticipant || len(r.getState().ListServers()) == 1)
}

func (e *Engine) observeEntryRefusal(sender *origin, refusal *pb.Error, refusedUserID string) {
	r := sender.room
	if r.entry.getUserFor(sender) == "" || len(r.entry.waiters) == 0 {
		return
	}
	if refusal.GetCode() != pb.ErrorCode_ERROR_CODE_FORBIDDEN {
		*r.entry.servers[sender.peer] = entryServer{isAbsent: true, announcedOn: sender.peer.link}
		r.entry.announceAt = e.now
		return
	}
	// The entry may have moved on to another user since the summary that this answers.
	err := apierror.New(pb.ErrorCode_ERROR_CODE_FORBIDDEN, "server %s refused the entry: %.500s", sender.peer.Name, refusal.Message).WithDenial(refusal.Denial)
	if e.failWaiters(r, err, func(waiter entryWaiter) bool { return waiter.userID == refusedUserID }) {
		r.entry.userID = r.entry.waiters[0].userID
		e.askServer(r, sender.peer)
	}
}

// failWaiters fails the selected waiters, and reports whether any remain. If none does, the entry ends.
func (e *Engine) failWaiters(r *room, err error, isSelected func(entryWaiter) bool) bool {
	r.entry.waiters = slices.DeleteFunc(r.entry.waiters, func(waiter entryWaiter) bool {
		if !isSelected(waiter) {
			return false
		}
		waiter.resume(nil, err)
		return true
	})
	if len(r.entry.waiters) == 0 {
		e.endEntry(r)
	}
	return r.entry != nil
}

func (e *Engine) endEntry(r *room) {
	for p := range r.entry.servers {
		e.releaseLink(p)
	}
	r.entry = nil
	delete(e.searches, r.hash)
}

// advanceEntry runs the entry's timers, and reports whether it goes on.
func (e *Engine) advanceEntry(r *room) bool {
	isAwaitingJob := e.checkEntry(r)
	entry := r.entry
	if entry == nil {
		return false
	}
	if len(entry.waiters) == 0 && r.needsNoConfirmation() {
		e.endEntry(r)
		return false
	}
	if len(entry.waiters) > 0 && e.now >= entry.waiters[0].timeoutAt && !isAwaitingJob {
		err := apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, retryDelay, "no server of room %s answered within %v", r.id, entryTimeout)
		if !e.failWaiters(r, err, func(waiter entryWaiter) bool { return e.now >= waiter.timeoutAt }) {
			return false
		}
	}
	if e.now >= entry.announceAt && entry.target == nil {
		e.startAnnouncing(r)
	}
	if !entry.isAnnouncing {
		return true
	}
	absentCount := 0
	for p, server := range entry.servers {
		if server.isAbsent {
			absentCount++
		} else if p.link != server.announcedOn {
			server.announcedOn = p.link
			e.sendToPeer(p, &pb.ReplicationMessage{Body: &pb.ReplicationMessage_Announcement{Announcement: r.hash[:]}})
		}
	}
	if absentCount == len(entry.servers) && len(entry.waiters) > 0 {
		return e.failWaiters(r, apierror.New(pb.ErrorCode_ERROR_CODE_NOT_FOUND, "no server of the federation is in room %s", r.id), func(entryWaiter) bool { return true })
	}
	return true
}

// startAnnouncing begins a round in which every server of the directory is asked for the room.
func (e *Engine) startAnnouncing(r *room) {
	r.entry.isAnnouncing, r.entry.announceAt = true, e.now.Add(announceInterval)
	e.searches[r.hash] = r
	for _, listed := range e.options.Directory.Get().ListServers() {
		if listed.Name != e.self.Name && !listed.IsRevoked {
			server := e.ensureEntryServer(r, e.ensurePeer(listed.Name))
			server.announcedOn, server.isAbsent = nil, false
		}
	}
}

func (e *Engine) handleAnnouncement(p *peer, hash store.RoomHash) {
	events, _, err := e.getStore().ListEvents(hash, nil, 1, limits.MaxEventSize)
	e.checkStore(err)
	offer := &pb.RoomOffer{RoomHash: hash[:], IsResident: len(events) > 0}
	if offer.IsResident {
		offer.Proof = computeOfferProof(e.self.Name, events[0].RoomID)
	}
	// A server that is still replaying its mirrors does not know that it lacks the room.
	if offer.IsResident || e.recovery.HasReplayed() {
		e.sendToPeer(p, &pb.ReplicationMessage{Body: &pb.ReplicationMessage_Offer{Offer: offer}})
	}
}

// computeOfferProof shows that a server knows the room ID, which asking it for the room would reveal.
func computeOfferProof(serverName, roomID string) []byte {
	proof := sha256.Sum256([]byte("rollcall.v1 room offer" + roomID + "\x00" + serverName))
	return proof[:]
}

func (e *Engine) handleOffer(p *peer, hash store.RoomHash, offer *pb.RoomOffer) {
	r := e.searches[hash]
	if r == nil || r.entry.servers[p] == nil {
		return
	}
	if offer.IsResident && bytes.Equal(offer.Proof, computeOfferProof(p.Name, r.id)) {
		e.askServer(r, p)
	} else {
		r.entry.servers[p].isAbsent = true
	}
}

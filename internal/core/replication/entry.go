package replication

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/stream"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// AnnounceDelay is how long the known servers of a room have to answer before it is announced.
	AnnounceDelay = time.Second
	// announceInterval repeats the announcement of a server that has joined but is unconfirmed.
	announceInterval = 2 * time.Second
	// EntryTimeout fails the requests that wait for an entry.
	EntryTimeout = 6 * time.Second
	// entryRetryDelay is the hint after EntryTimeout.
	entryRetryDelay = 500 * time.Millisecond
	// guestDuration is how long a resident pushes to an entrant whose join has not arrived.
	guestDuration = 30 * time.Second
)

// entryPhase is the progress of a roomEntry.
type entryPhase uint8

const (
	// entryFetching waits for a resident's control graph. Only this phase has waiters.
	entryFetching entryPhase = iota
	// entryJoining waits for the owner to commit and attach the waiters' joins.
	entryJoining
	// entryConfirming waits for any server to confirm a join, because a resident that dies halfway would
	// leave two entrants unaware of each other.
	entryConfirming
)

// EntryProgress says whether the control graph of an entrant can admit users.
type EntryProgress uint8

// The values of EntryProgress.
const (
	GraphIncomplete EntryProgress = iota
	// GraphBusy lacks only the end of a resolution, and so delays the timeout.
	GraphBusy
	GraphComplete
)

// EntryResult answers calls of EnterRoom. Without Err, the owner commits their joins and then calls ConfirmEntry.
type EntryResult struct {
	Room     *Room
	Requests []any
	Err      error
}

// roomEntry is this server's entry into a room.
type roomEntry struct {
	phase   entryPhase
	waiters []entryWaiter
	// userID is the user on whose behalf servers are asked.
	userID  string
	servers map[*Peer]*entryServer
	// target is the marks of the first answer, or nil.
	target     map[string][]stream.Mark
	announceAt clock.Time
	// isAnnouncing is set once every server of the directory is in servers.
	isAnnouncing bool
}

type entryWaiter struct {
	userID    string
	timeoutAt clock.Time
	request   any
}

// entryServer is a server that the entry retains a link to.
type entryServer struct {
	// isAsked has the server sent a summary with the entering user.
	isAsked bool
	// announcedEpoch is the linkEpoch of the link that carried the announcement, or 0.
	announcedEpoch uint32
	isAbsent       bool
}

// getUserFor returns the user to name in summaries to remote, or "". The entry may be nil.
func (entry *roomEntry) getUserFor(remote *Origin) string {
	if entry == nil || entry.servers[remote.Peer] == nil || !entry.servers[remote.Peer].isAsked {
		return ""
	}
	return entry.userID
}

// IsJoining reports whether an entry has admitted users whose joins are not attached yet. EnterRoom must wait for that.
func (r *Room) IsJoining() bool { return r.entry != nil && r.entry.phase == entryJoining }

// EnterRoom fetches a room of which the server is no resident, on behalf of userID. An EntryResult returns request.
func (m *Machine) EnterRoom(r *Room, userID string, request any) {
	if r.entry != nil && r.entry.phase != entryFetching {
		m.endEntry(r)
	}
	if r.entry == nil {
		r.entry = &roomEntry{userID: userID, servers: make(map[*Peer]*entryServer), announceAt: m.now.Add(AnnounceDelay)}
		if creator := event.GetServerName(r.ID); m.options.Directory.IsActive(creator) {
			m.EnsureOrigin(r, creator)
		}
		for _, remote := range r.ListRemoteOrigins() {
			if name := remote.Peer.Name; (remote.IsParticipant || name == event.GetServerName(r.ID)) && m.options.Directory.IsActive(name) {
				m.askServer(r, remote.Peer)
			}
		}
		if len(r.entry.servers) == 0 {
			r.entry.announceAt = m.now
		}
		m.markTimed(r)
	}
	r.entry.waiters = append(r.entry.waiters, entryWaiter{userID: userID, timeoutAt: m.now.Add(EntryTimeout), request: request})
}

func (m *Machine) ensureEntryServer(r *Room, p *Peer) *entryServer {
	if r.entry.servers[p] == nil {
		r.entry.servers[p] = &entryServer{}
		m.RetainLink(p)
	}
	return r.entry.servers[p]
}

func (m *Machine) askServer(r *Room, p *Peer) {
	server := m.ensureEntryServer(r, p)
	server.isAsked, server.isAbsent = true, false
	m.EnsureOrigin(r, p.Name).needsAnswer = true
	m.MarkDirty(r)
}

// admitGuest lets a server read the room if the user that it names may join.
func (m *Machine) admitGuest(guest *Origin, userID string) {
	r := guest.Room
	if r.history.IsStateIncomplete() {
		guest.waitingUserID, r.hasWaitingGuest = userID, true
		return
	}
	err := newNotResidentError(m.self.Name)
	if r.IsResident() {
		err = r.history.AuthorizeJoin(userID)
		if err == nil {
			guest.guestUntil = m.now.Add(guestDuration)
			return
		}
	}
	guest.request, guest.isPushing, guest.guestUntil = nil, false, 0
	m.sendRefusal(guest.Peer, r.ID, userID, err)
}

// HandleGraphChange follows each job of the room's control graph.
func (m *Machine) HandleGraphChange(r *Room) {
	if r.hasWaitingGuest {
		r.hasWaitingGuest = false
		for _, guest := range r.ListRemoteOrigins() {
			if userID := guest.waitingUserID; userID != "" {
				guest.waitingUserID = ""
				m.admitGuest(guest, userID)
			}
		}
	}
	m.checkEntry(r)
	m.MarkDirty(r)
}

func (m *Machine) observeEntrySummary(sender *Origin, marks map[string][]stream.Mark, isAnswer bool) {
	r := sender.Room
	switch {
	case r.entry == nil || r.entry.phase == entryJoining:
	case r.entry.phase == entryConfirming:
		lacksOwnEvent := func(position *stream.Position) bool {
			return position.Stream.Class == event.ClassControl && stream.FindMark(marks[m.self.Name], position.Stream).Complete < position.Complete
		}
		if sender.IsParticipant && !slices.ContainsFunc(r.Own.Streams, lacksOwnEvent) {
			m.endEntry(r)
		}
	case isAnswer && r.entry.getUserFor(sender) != "":
		r.entry.target = marks
		m.checkEntry(r)
	}
}

// checkEntry answers the waiters once the control graph has reached the resident's marks.
func (m *Machine) checkEntry(r *Room) EntryProgress {
	entry := r.entry
	if entry == nil || entry.target == nil {
		return GraphIncomplete
	}
	for _, marks := range entry.target {
		for _, mark := range marks {
			if mark.Stream.Class == event.ClassControl && r.GetMark(mark.Stream).Complete < mark.Complete && !r.isRefused(mark.Stream) {
				return GraphIncomplete
			}
		}
	}
	progress := r.history.GetEntryProgress(entry.userID, m.now >= entry.waiters[0].timeoutAt)
	if progress == GraphComplete {
		entry.phase, entry.target = entryJoining, nil
		m.answerWaiters(r, nil, func(entryWaiter) bool { return true })
	}
	return progress
}

// ConfirmEntry reports that the joins of an EntryResult are in the resolved state, or have failed.
func (m *Machine) ConfirmEntry(r *Room) {
	if !r.IsJoining() {
		return
	}
	if !r.Own.IsParticipant || r.countParticipants() == 1 {
		m.endEntry(r) // Nobody joined, or there is nobody to confirm it.
		return
	}
	r.entry.phase, r.entry.announceAt = entryConfirming, m.now.Add(announceInterval)
	for p, server := range r.entry.servers {
		if server.isAsked {
			m.askServer(r, p)
		}
	}
}

func (m *Machine) answerWaiters(r *Room, err error, isSelected func(entryWaiter) bool) {
	result, effects := EntryResult{Room: r, Err: err}, m.getEffects()
	r.entry.waiters = slices.DeleteFunc(r.entry.waiters, func(waiter entryWaiter) bool {
		if !isSelected(waiter) {
			return false
		}
		result.Requests = append(result.Requests, waiter.request)
		return true
	})
	effects.Entries = append(effects.Entries, result)
}

// failWaiters fails the selected waiters, and reports whether any remain. If none does, the entry ends.
func (m *Machine) failWaiters(r *Room, err error, isSelected func(entryWaiter) bool) bool {
	m.answerWaiters(r, err, isSelected)
	if len(r.entry.waiters) == 0 {
		m.endEntry(r)
	}
	return r.entry != nil
}

func (m *Machine) observeEntryRefusal(sender *Origin, refusal *pb.Error, refusedUserID string) {
	r := sender.Room
	if r.entry.getUserFor(sender) == "" || r.entry.phase != entryFetching {
		return
	}
	if refusal.GetCode() != pb.ErrorCode_ERROR_CODE_FORBIDDEN {
		*r.entry.servers[sender.Peer] = entryServer{isAbsent: true, announcedEpoch: sender.Peer.linkEpoch}
		r.entry.announceAt = m.now
		return
	}
	// The entry may have moved on to another user since the summary that this answers.
	err := apierror.New(pb.ErrorCode_ERROR_CODE_FORBIDDEN, "server %s refused the entry: %.500s", sender.Peer.Name, refusal.Message).WithDenial(refusal.Denial)
	if m.failWaiters(r, err, func(waiter entryWaiter) bool { return waiter.userID == refusedUserID }) {
		r.entry.userID = r.entry.waiters[0].userID
		m.askServer(r, sender.Peer)
	}
}

func (m *Machine) endEntry(r *Room) {
	for p := range r.entry.servers {
		m.ReleaseLink(p)
	}
	r.entry = nil
	delete(m.searches, string(r.hash))
}

// advanceEntry runs the entry's timers, and reports whether it goes on.
func (m *Machine) advanceEntry(r *Room) bool {
	progress := m.checkEntry(r)
	entry := r.entry
	if entry == nil || entry.phase == entryJoining {
		return entry != nil
	}
	if entry.phase == entryConfirming && !r.Own.IsParticipant {
		m.endEntry(r)
		return false
	}
	if entry.phase == entryFetching && m.now >= entry.waiters[0].timeoutAt && progress != GraphBusy {
		err := apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, entryRetryDelay, "no server of room %s answered within %v", r.ID, EntryTimeout)
		if !m.failWaiters(r, err, func(waiter entryWaiter) bool { return m.now >= waiter.timeoutAt }) {
			return false
		}
	}
	if m.now >= entry.announceAt && entry.target == nil {
		m.startAnnouncing(r)
	}
	if !entry.isAnnouncing {
		return true
	}
	absentCount := 0
	for p, server := range entry.servers {
		if server.isAbsent {
			absentCount++
		} else if p.isLinked && p.linkEpoch != server.announcedEpoch {
			server.announcedEpoch = p.linkEpoch
			m.SendToPeer(p, &pb.ReplicationMessage{Body: &pb.ReplicationMessage_Announcement{Announcement: r.hash}})
		}
	}
	if absentCount == len(entry.servers) && entry.phase == entryFetching {
		return m.failWaiters(r, apierror.New(pb.ErrorCode_ERROR_CODE_NOT_FOUND, "no server of the federation is in room %s", r.ID), func(entryWaiter) bool { return true })
	}
	return true
}

// startAnnouncing begins a round in which every server of the directory is asked for the room.
func (m *Machine) startAnnouncing(r *Room) {
	r.entry.isAnnouncing, r.entry.announceAt = true, m.now.Add(announceInterval)
	m.searches[string(r.hash)] = r
	for _, name := range m.options.Directory.ListActive() {
		if name != m.self.Name {
			server := m.ensureEntryServer(r, m.EnsurePeer(name))
			server.announcedEpoch, server.isAbsent = 0, false
		}
	}
}

// HandleAnnouncement answers a search. roomID is empty unless the store has a room with that hash.
func (m *Machine) HandleAnnouncement(p *Peer, hash []byte, roomID string) {
	offer := &pb.RoomOffer{RoomHash: hash, IsResident: roomID != ""}
	if offer.IsResident {
		offer.Proof = ComputeOfferProof(m.self.Name, roomID)
	}
	// A server that is still replaying its mirrors does not know that it lacks the room.
	if offer.IsResident || m.hasReplayed {
		m.SendToPeer(p, &pb.ReplicationMessage{Body: &pb.ReplicationMessage_Offer{Offer: offer}})
	}
}

// ComputeOfferProof shows that a server knows the room ID, which asking it for the room would reveal.
func ComputeOfferProof(serverName, roomID string) []byte {
	proof := sha256.Sum256([]byte("rollcall.v1 room offer" + roomID + "\x00" + serverName))
	return proof[:]
}

// HandleOffer takes the answer to an announcement.
func (m *Machine) HandleOffer(p *Peer, offer *pb.RoomOffer) {
	r := m.searches[string(offer.RoomHash)]
	if r == nil || r.entry.servers[p] == nil {
		return
	}
	if offer.IsResident && bytes.Equal(offer.Proof, ComputeOfferProof(p.Name, r.ID)) {
		m.askServer(r, p)
	} else {
		r.entry.servers[p].isAbsent = true
	}
}

package replication

import (
	"slices"
	"strings"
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
	// announceInterval is the least time between two announcements of a room, until a server has confirmed this server's
	// join.
	announceInterval = 2 * time.Second
	// BootstrapTimeout fails the requests that wait for a bootstrap. It counts from a request, or from a later page of the history.
	BootstrapTimeout = 6 * time.Second
	// bootstrapRetryDelay is the hint after BootstrapTimeout.
	bootstrapRetryDelay = 500 * time.Millisecond
	// bootstrapAccessDuration is how long a current replica sends a room's events to a bootstrapping server whose join has not
	// arrived.
	bootstrapAccessDuration = 30 * time.Second
)

// bootstrapPhase is the progress of a bootstrap.
type bootstrapPhase uint8

const (
	// bootstrapFetching waits for a current replica's control graph. Only this phase has waiting requests.
	bootstrapFetching bootstrapPhase = iota
	// bootstrapJoining waits for the owner to commit and attach the waiters' joins.
	bootstrapJoining
	// bootstrapConfirming waits for any server to confirm that it has the join. Without this phase, a current replica
	// that crashes midway would leave two bootstrapping servers unaware of each other.
	bootstrapConfirming
)

// BootstrapProgress says whether the control graph of a bootstrapping server can admit users.
type BootstrapProgress uint8

// The values of BootstrapProgress.
const (
	GraphIncomplete BootstrapProgress = iota
	// GraphBusy means that only a running resolution is missing. The bootstrap does not time out meanwhile.
	GraphBusy
	GraphComplete
)

// BootstrapResult answers calls of BootstrapRoom. Without Err, the owner commits their joins and then calls ConfirmBootstrap.
type BootstrapResult struct {
	Room *Room
	// UserID is the user on whose behalf servers were asked.
	UserID   string
	Requests []any
	Err      error
}

// bootstrap is this server's fetch of a room that it is not in, up to the confirmation of its first join.
type bootstrap struct {
	phase   bootstrapPhase
	waiters []bootstrapWaiter
	// userID is the user on whose behalf servers are asked.
	userID string
	// candidates is the part of servers that has not stated that it lacks the room.
	servers, candidates map[*Peer]*bootstrapServer
	// hasAnswer is set while the events of an answer are being fetched or resolved.
	hasAnswer  bool
	announceAt clock.Time
	// fetchedAt is when a history page last brought new events.
	fetchedAt clock.Time
	// isAnnouncing is set once every server of the directory is in servers.
	isAnnouncing bool
}

type bootstrapWaiter struct {
	userID    string
	timeoutAt clock.Time
	request   any
}

// bootstrapServer is a server that the bootstrap retains a link to.
type bootstrapServer struct {
	// isAsked is set if the server is sent summaries that name the joining user, which ask it for the room.
	isAsked bool
	// announcedEpoch is the linkEpoch of the link that carried the announcement, or 0.
	announcedEpoch uint32
	// hasReplied is set once the server has answered or refused, and target is the watermarks of its last answer, or nil.
	hasReplied bool
	target     map[string][]stream.Watermark
}

// getUserFor returns the user to name in summaries to remote, or "". The bootstrap may be nil.
func (state *bootstrap) getUserFor(remote *Origin) string {
	if state == nil || state.servers[remote.Peer] == nil || !state.servers[remote.Peer].isAsked {
		return ""
	}
	return state.userID
}

// IsJoining reports whether a bootstrap has admitted users whose joins are not attached yet. BootstrapRoom must wait for that.
func (r *Room) IsJoining() bool { return r.bootstrap != nil && r.bootstrap.phase == bootstrapJoining }

// IsBootstrapping reports whether a bootstrap has yet to commit its joins.
func (r *Room) IsBootstrapping() bool {
	return r.bootstrap != nil && r.bootstrap.phase != bootstrapConfirming
}

// IsBootstrapSource reports whether such a bootstrap has asked o for the room.
func (o *Origin) IsBootstrapSource() bool {
	return o.Room.IsBootstrapping() && o.Room.bootstrap.getUserFor(o) != ""
}

// BootstrapRoom fetches a room of which the server is no current replica, on behalf of userID. A BootstrapResult returns request.
func (m *Machine) BootstrapRoom(r *Room, userID string, request any) {
	if r.bootstrap != nil && r.bootstrap.phase != bootstrapFetching {
		m.endBootstrap(r)
	}
	if r.bootstrap == nil {
		r.bootstrap = &bootstrap{userID: userID, servers: make(map[*Peer]*bootstrapServer), candidates: make(map[*Peer]*bootstrapServer), announceAt: m.now.Add(AnnounceDelay)}
		if creator := event.GetServerName(r.ID); m.options.Directory.IsActive(creator) {
			m.EnsureOrigin(r, creator)
		}
		m.askKnownServers(r)
		if len(r.bootstrap.servers) == 0 {
			r.bootstrap.announceAt = m.now
		}
		m.scheduleTick(r)
	}
	r.bootstrap.waiters = append(r.bootstrap.waiters, bootstrapWaiter{userID: userID, timeoutAt: m.now.Add(BootstrapTimeout), request: request})
}

// askKnownServers asks the servers that the copy names and that have not been asked: the creator's, the participants,
// and in an empty room every server that may have entered it.
func (m *Machine) askKnownServers(r *Room) {
	isEmpty := r.isEmpty()
	for _, remote := range r.ListRemoteOrigins() {
		name, server := remote.Peer.Name, r.bootstrap.servers[remote.Peer]
		isKnown := remote.IsParticipant || name == event.GetServerName(r.ID) || isEmpty && remote.mayHaveEntered()
		if isKnown && m.options.Directory.IsActive(name) && (server == nil || !server.isAsked && !server.hasReplied) {
			m.askServer(r, remote.Peer)
		}
	}
}

func (m *Machine) addCandidate(r *Room, p *Peer) *bootstrapServer {
	server := r.bootstrap.servers[p]
	if server == nil {
		server = &bootstrapServer{}
		r.bootstrap.servers[p] = server
		m.RetainLink(p)
	}
	r.bootstrap.candidates[p] = server
	return server
}

func (m *Machine) askServer(r *Room, p *Peer) {
	m.addCandidate(r, p).isAsked = true
	m.EnsureOrigin(r, p.Name).needsAnswer = true
	m.MarkDirty(r)
}

// admitBootstrappingPeer lets a bootstrapping server read the room if userID, on whose behalf it asks, may join.
func (m *Machine) admitBootstrappingPeer(requester *Origin, userID string) {
	r := requester.Room
	requester.waitingUserID = ""
	isWaiting, refusal := r.history.CheckBootstrap(userID)
	if isWaiting {
		requester.waitingUserID, r.hasWaitingBootstrap = userID, true
		return
	}
	err := newNotInRoomError(m.self.Name)
	// The bootstrapping peer compares an empty room with its other former servers itself. Only those are told of a new entry.
	if r.Own.IsParticipant || r.isEmpty() && r.Own.wasAdmitted() {
		if err = refusal; err == nil {
			if len(requester.request) == 0 && !m.MayRead(requester) {
				requester.introducedUserID = userID
			}
			requester.bootstrapAccessUntil = m.now.Add(bootstrapAccessDuration)
			return
		}
	}
	if !r.Own.IsParticipant && requester.wasAdmitted() && requester.request != nil {
		// Either copy may be the newer one, so the bootstrapping peer judges the user by both.
		err = newNotInRoomError(m.self.Name)
		m.sendControlEvents(requester, requester.request)
		m.sendFinalSummary(requester, true, false)
	}
	requester.request, requester.isPushing, requester.bootstrapAccessUntil = nil, false, 0
	m.sendRefusal(requester.Peer, r.ID, userID, err)
}

// HandleGraphChange must be called after each job of the room's control graph. It continues the bootstraps that
// waited for the resolved state.
func (m *Machine) HandleGraphChange(r *Room) {
	m.ResumeBootstrappingPeers(r)
	m.checkBootstrap(r)
	m.MarkDirty(r)
}

// ResumeBootstrappingPeers decides again on the bootstrapping servers whose admission waits.
func (m *Machine) ResumeBootstrappingPeers(r *Room) {
	if r.hasWaitingBootstrap {
		r.hasWaitingBootstrap = false
		for _, requester := range r.ListRemoteOrigins() {
			if requester.IsParticipant {
				requester.waitingUserID = "" // Another current replica has admitted it.
			} else if userID := requester.waitingUserID; userID != "" {
				m.admitBootstrappingPeer(requester, userID)
			}
		}
		m.MarkDirty(r)
	}
}

func (m *Machine) observeBootstrapSummary(sender *Origin, watermarks map[string][]stream.Watermark, isAnswer bool) {
	r := sender.Room
	switch {
	case r.bootstrap == nil || r.bootstrap.phase == bootstrapJoining:
	case r.bootstrap.phase == bootstrapConfirming:
		lacksOwnEvent := func(position *stream.Position) bool {
			return position.Stream.Class == event.ClassControl && stream.FindWatermark(watermarks[m.self.Name], position.Stream).Complete < position.Complete
		}
		if sender.IsParticipant && !slices.ContainsFunc(r.Own.Streams, lacksOwnEvent) {
			m.endBootstrap(r)
		}
	case isAnswer && r.bootstrap.getUserFor(sender) != "":
		server := r.bootstrap.servers[sender.Peer]
		server.hasReplied, server.target = true, watermarks
		m.checkBootstrap(r)
	}
}

// checkBootstrap answers the waiters once the room has the control events and the grants of a participant. An empty
// room has none, and any of its former servers may have entered it again, so all of those must have replied.
func (m *Machine) checkBootstrap(r *Room) BootstrapProgress {
	state := r.bootstrap
	if state == nil || state.phase != bootstrapFetching {
		return GraphIncomplete
	}
	var hasReachedAny, hasReachedParticipant, hasUnreached bool
	for _, remote := range r.ListRemoteOrigins() {
		if server := state.servers[remote.Peer]; server != nil && server.target != nil {
			lacksGrants := remote.hasGrantBacklog()
			isReached := !lacksGrants && r.hasControlEvents(server.target)
			if !isReached && !lacksGrants && !remote.hasControlBacklog() {
				// The server's link has failed, or it has stopped serving the events. It is asked again like any other.
				server.isAsked, server.hasReplied, server.target = false, false, nil
				continue
			}
			hasReachedAny, hasUnreached = hasReachedAny || isReached, hasUnreached || !isReached
			hasReachedParticipant = hasReachedParticipant || isReached && (r.Own.IsParticipant || remote.IsParticipant)
		}
	}
	state.hasAnswer = hasReachedAny || hasUnreached
	if !hasReachedAny && !r.isEmpty() {
		return GraphIncomplete
	}
	if progress := r.history.GetBootstrapProgress(state.userID, m.now >= state.waiters[0].timeoutAt); progress != GraphComplete {
		return progress
	}
	if !hasReachedParticipant && (hasUnreached || !r.isEmpty() || len(m.listSilentServers(r)) > 0) {
		state.hasAnswer = hasUnreached
		m.askKnownServers(r)
		return GraphIncomplete
	}
	state.phase, state.hasAnswer = bootstrapJoining, false
	m.answerWaiters(r, nil, func(bootstrapWaiter) bool { return true })
	return GraphComplete
}

// hasControlEvents reports whether the room has the control events up to target, except those that it refuses.
func (r *Room) hasControlEvents(target map[string][]stream.Watermark) bool {
	for _, watermarks := range target {
		for _, watermark := range watermarks {
			if watermark.Stream.Class == event.ClassControl && r.GetWatermark(watermark.Stream).Complete < watermark.Complete && !r.isRefused(watermark.Stream) {
				return false
			}
		}
	}
	return true
}

// listSilentServers returns the servers that may have entered an empty room, and have not replied to its bootstrap.
// Any server may have entered through a participant that is now revoked, and only the announcement finds it. The same
// holds after a former server's refusal without watermarks, which hides a newer copy from a server that was never admitted.
func (m *Machine) listSilentServers(r *Room) []string {
	needsAnnouncement := slices.ContainsFunc(r.Origins, func(o *Origin) bool {
		server := r.bootstrap.servers[o.Peer]
		hasHiddenCopy := server != nil && server.hasReplied && server.target == nil && o.wasAdmitted() && !r.Own.wasAdmitted()
		return hasHiddenCopy || o.IsParticipant && o.isRevoked()
	})
	return slices.DeleteFunc(m.options.Directory.ListActive(), func(name string) bool {
		remote, server := r.FindOrigin(name), r.bootstrap.servers[m.peers[name]]
		switch {
		case remote == r.Own, server != nil && server.hasReplied:
			return true
		case remote != nil && remote.mayHaveEntered():
			return false
		}
		return !needsAnnouncement || server != nil && r.bootstrap.candidates[m.peers[name]] == nil
	})
}

func (m *Machine) newBootstrapTimeoutError(r *Room) error {
	if names := m.listSilentServers(r); r.isEmpty() && len(names) > 0 {
		return apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, bootstrapRetryDelay,
			"room %s is empty on server %s, and %s, which may have a newer copy, did not answer within %v", r.ID, m.self.Name, strings.Join(names, ", "), BootstrapTimeout)
	}
	return apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, bootstrapRetryDelay, "no server of room %s answered within %v", r.ID, BootstrapTimeout)
}

// ConfirmBootstrap reports that the joins of a BootstrapResult are in the resolved state, or have failed.
func (m *Machine) ConfirmBootstrap(r *Room) {
	if !r.IsJoining() {
		return
	}
	if !r.Own.IsParticipant || r.countParticipants() == 1 {
		m.endBootstrap(r) // Nobody joined, or no participant can confirm it.
		return
	}
	r.bootstrap.phase, r.bootstrap.announceAt = bootstrapConfirming, m.now.Add(announceInterval)
	for p, server := range r.bootstrap.servers {
		if server.isAsked {
			m.askServer(r, p)
		}
	}
}

// HasBootstrap is true from BootstrapRoom until a participant has confirmed the join, or the bootstrap has failed.
func (r *Room) HasBootstrap() bool { return r.bootstrap != nil }

// ResumeBootstrap awaits the confirmation of a join by which an earlier run entered r. HasBootstrap must be false.
func (m *Machine) ResumeBootstrap(r *Room, userID string) {
	if !r.Own.IsParticipant {
		return
	}
	r.bootstrap = &bootstrap{phase: bootstrapJoining, userID: userID, servers: make(map[*Peer]*bootstrapServer), candidates: make(map[*Peer]*bootstrapServer)}
	m.askKnownServers(r)
	m.scheduleTick(r)
	m.ConfirmBootstrap(r)
}

func (m *Machine) answerWaiters(r *Room, err error, isSelected func(bootstrapWaiter) bool) {
	result, effects := BootstrapResult{Room: r, UserID: r.bootstrap.userID, Err: err}, m.getEffects()
	r.bootstrap.waiters = slices.DeleteFunc(r.bootstrap.waiters, func(waiter bootstrapWaiter) bool {
		if !isSelected(waiter) {
			return false
		}
		result.Requests = append(result.Requests, waiter.request)
		return true
	})
	effects.Bootstraps = append(effects.Bootstraps, result)
}

// failWaiters fails the selected waiters, and reports whether any remain. If none does, the bootstrap ends.
func (m *Machine) failWaiters(r *Room, err error, isSelected func(bootstrapWaiter) bool) bool {
	m.answerWaiters(r, err, isSelected)
	if len(r.bootstrap.waiters) == 0 {
		m.endBootstrap(r)
	}
	return r.bootstrap != nil
}

func (m *Machine) observeBootstrapRefusal(sender *Origin, refusal *pb.Error, refusedUserID string) {
	r := sender.Room
	if r.bootstrap.getUserFor(sender) == "" || r.bootstrap.phase == bootstrapJoining {
		return
	}
	if r.bootstrap.phase == bootstrapConfirming {
		if refusal.GetCode() == pb.ErrorCode_ERROR_CODE_FORBIDDEN && refusedUserID != "" {
			m.proveEntry(sender)
		}
		return
	}
	if refusal.GetCode() != pb.ErrorCode_ERROR_CODE_FORBIDDEN {
		server := r.bootstrap.servers[sender.Peer]
		server.isAsked, server.hasReplied, server.announcedEpoch = false, true, sender.Peer.linkEpoch
		delete(r.bootstrap.candidates, sender.Peer)
		r.bootstrap.announceAt = m.now
		return
	}
	// The refusal applies only to refusedUserID. The bootstrap may have moved on to another user since the summary
	// that it answers.
	err := apierror.New(pb.ErrorCode_ERROR_CODE_FORBIDDEN, "server %s refused the entry: %.500s", sender.Peer.Name, refusal.Message).WithDenial(refusal.Denial)
	hasWaiters := m.failWaiters(r, err, func(waiter bootstrapWaiter) bool { return waiter.userID == refusedUserID })
	if hasWaiters {
		r.bootstrap.userID = r.bootstrap.waiters[0].userID
		m.askServer(r, sender.Peer)
	}
}

// proveEntry sends this server's first join to a current replica that now refuses its user, as after a ban or a lock. That makes
// this server a former one there, and it asks as such for the control events.
func (m *Machine) proveEntry(source *Origin) {
	r, batch := source.Room, &pb.EventBatch{}
	for _, position := range r.Own.Streams {
		if position.Stream.Class == event.ClassControl && len(batch.Events) < maxPushCount {
			first, _ := r.history.ReadStream(position.Stream, 0, 1)
			batch.Events = append(batch.Events, first...)
		}
	}
	m.chargeWork(source.Peer, len(batch.Events))
	m.SendToPeer(source.Peer, NewEventsMessage(r.ID, batch))
	m.sendFinalSummary(source, false, true)
}

func (m *Machine) endBootstrap(r *Room) {
	for p := range r.bootstrap.servers {
		m.ReleaseLink(p)
	}
	r.bootstrap = nil
	delete(m.announcer.searches, string(r.hash))
}

// advanceBootstrap runs the bootstrap's timers, and reports whether it goes on.
func (m *Machine) advanceBootstrap(r *Room) bool {
	progress := m.checkBootstrap(r)
	state := r.bootstrap
	if state == nil || state.phase == bootstrapJoining {
		return state != nil
	}
	if state.phase == bootstrapConfirming && !r.Own.IsParticipant {
		m.endBootstrap(r)
		return false
	}
	if state.phase == bootstrapFetching && m.now >= max(state.waiters[0].timeoutAt, state.fetchedAt.Add(BootstrapTimeout)) && progress != GraphBusy {
		hasWaiters := m.failWaiters(r, m.newBootstrapTimeoutError(r), func(waiter bootstrapWaiter) bool { return m.now >= waiter.timeoutAt })
		if !hasWaiters {
			return false
		}
		state.userID = state.waiters[0].userID
	}
	switch {
	case m.now < state.announceAt:
	case state.hasAnswer:
		// The fetch is slow. It moves on to another source if it has one.
		m.askKnownServers(r)
	default:
		m.announcer.requestRound(r)
	}
	if !state.isAnnouncing {
		return true
	}
	for _, remote := range r.ListRemoteOrigins() {
		server := state.servers[remote.Peer]
		if server != nil && state.candidates[remote.Peer] == nil && !server.isAsked && !server.hasReplied && remote.IsParticipant && state.phase == bootstrapFetching {
			m.askServer(r, remote.Peer) // It has entered the room since it answered the announcement.
		}
	}
	m.announcer.sendAnnouncements(r)
	if len(state.candidates) == 0 && state.phase == bootstrapFetching && !state.hasAnswer && !r.isEmpty() {
		return m.failWaiters(r, apierror.New(pb.ErrorCode_ERROR_CODE_NOT_FOUND, "no server of the federation is in room %s", r.ID), func(bootstrapWaiter) bool { return true })
	}
	return true
}

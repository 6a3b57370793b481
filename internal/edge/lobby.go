package edge

import (
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/budget"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// A lobby is a series of requests, each of which the core authorises by itself. It has no outbox and no handle, so no key can be
// routed to it (P9). See journal/decisions/interfaces/lobby.md.

const (
	// maxLobbyPace is the wait of writes from which lobbies are shed. Joins are admitted up to five times that.
	maxLobbyPace = budget.MaxPace / 10
	// maxGrantAge bounds how long after a ban or a lock a blocked connection can still get a roster.
	maxGrantAge = time.Second
	// lobbyRetention is how long after a lobby's request a room without outboxes keeps its change log.
	lobbyRetention = 3 * limits.LobbyInterval

	lobbyRosterField, lobbyMembersField protowire.Number = 13, 4
)

var (
	errLobbyAfterJoin = apierror.New(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "a LobbyRequest needs a connection that has sent no Join")
	errStaleGrant     = apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, limits.LobbyInterval, "the lobby's roster could not be written in time")
)

// lobbyState is the part of a session that precedes its first attachment. The session's mutex guards it.
type lobbyState struct {
	// grant is nil unless the next write answers it.
	grant     *pb.LobbyGrant
	grantedAt clock.Time
	// bundle is nil unless it waits for the Attachment of bundleJoin.
	bundle     *pb.LobbyBundle
	bundleJoin *pb.ClientMessage
}

// checkLobbyLoad sheds lobbies before any join has to wait.
func (e *Edge) checkLobbyLoad() error {
	status := e.options.Budget.GetStatus()
	if e.overload.isOverloaded.Load() || status.IsCPUExhausted || status.Pace >= maxLobbyPace || status.WaitingJoinCount > 0 {
		return apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, limits.LobbyInterval, "server %s is overloaded, and serves no lobby", e.self.name)
	}
	return nil
}

func (s *session) forwardLobbyRequest(request *pb.ClientMessage, writtenAt clock.Time) error {
	if err := s.edge.checkLobbyLoad(); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch link := s.ensureLink(); {
	case s.join != nil:
		return errLobbyAfterJoin
	case link == nil:
		return errNoCore
	default:
		s.sendRequest(link, request, writtenAt)
		return nil
	}
}

func (s *session) applyLobbyGrant(grant *pb.LobbyGrant) {
	now := s.edge.options.Clock.Now()
	s.mutex.Lock()
	s.lobby.grant, s.lobby.grantedAt = grant, now
	s.mutex.Unlock()
	go s.requestWrite(budget.Update, now)
}

// appendLobbyRoster answers the session's grant, unless a Join has followed it. It needs s.mutex.
func (s *session) appendLobbyRoster(frame *frameBuffer, now clock.Time) {
	grant := s.lobby.grant
	s.lobby.grant = nil
	if grant == nil || s.join != nil {
		return
	}
	if now.Sub(s.lobby.grantedAt) > maxGrantAge || s.edge.isReplicaStale(now) {
		reply := &pb.Reply{RequestId: grant.RequestId, Result: &pb.Reply_Error{Error: apierror.Encode(errStaleGrant)}}
		frame.Messages = appendMessage(frame.Messages, &pb.ServerMessage{Body: &pb.ServerMessage_Reply{Reply: reply}})
		return
	}
	roster := &pb.LobbyRoster{RequestId: grant.RequestId, IsComplete: true, IsKnown: grant.IsKnown, HasNames: grant.HasNames, IsClosed: grant.IsClosed, ForbidsSending: grant.ForbidsSending}
	body := frame.scratch[:0]
	if r := s.edge.findRoom(grant.Request.GetRoomId()); r != nil && grant.IsKnown {
		body = r.describeForLobby(body, roster, grant.Request, now)
	}
	body = append(body, wire.Encode(roster)...)
	frame.appendBody(lobbyRosterField, body)
	frame.scratch = body
}

// describeForLobby appends the members of roster to body, and sets its other fields.
func (r *room) describeForLobby(body []byte, roster *pb.LobbyRoster, request *pb.LobbyRequest, now clock.Time) []byte {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.lobbyRetainedUntil = now.Add(lobbyRetention)
	known := request.Version.GetCounter()
	roster.IsComplete = request.Version.GetReplicaId() != r.replicaID || known < r.oldestVersion || known > r.version || request.HasNames != roster.HasNames
	roster.Version, roster.MemberCount = &pb.RosterVersion{ReplicaId: r.replicaID, Counter: r.version}, uint32(len(r.byHandle))
	isShown := func(listed *member) bool {
		return listed != nil && (listed.isSender || !request.OmitsListeners || event.IsAutomated(listed.profile.Kind))
	}
	if roster.IsComplete {
		for _, row := range r.byHandle {
			if isShown(row.member) {
				body = appendLobbyMember(body, row.member, roster.HasNames)
			}
		}
	} else {
		for _, logged := range r.listChanges(known) {
			switch changed, listed := logged.listing, r.byHandle.findMember(logged.listing.handle); {
			case changed.version != logged.version:
			case isShown(listed):
				body = appendLobbyMember(body, listed, roster.HasNames)
			case changed.addedVersion <= known:
				roster.RemovedHandles = append(roster.RemovedHandles, changed.handle)
			}
		}
	}
	if roster.HasNames {
		roster.OwnOrigin = r.origins[0].handle
		for _, o := range r.origins {
			if o.memberCount > 0 || o.handle == roster.OwnOrigin {
				roster.Confirmations = append(roster.Confirmations, &pb.Confirmation{Origin: o.handle, ConfirmedAtUs: int64(o.getConfirmedAt())})
			}
		}
	}
	return body
}

func appendLobbyMember(body []byte, listed *member, hasNames bool) []byte {
	if hasNames {
		return wire.AppendBytes(body, lobbyMembersField, listed.encoded)
	}
	fields := wire.AppendBytes(wire.AppendVarint(make([]byte, 0, 48), 1, uint64(listed.handle)), 5, listed.content.PublicKey)
	fields = wire.AppendVarint(fields, 6, protowire.EncodeBool(listed.isSender))
	if event.IsAutomated(listed.profile.Kind) {
		fields = wire.AppendVarint(fields, 15, uint64(listed.profile.Kind))
	}
	return wire.AppendBytes(body, lobbyMembersField, fields)
}

// handleLobbyBundle routes bundle, or keeps it in place of any earlier one if the session's Join is undecided.
func (s *session) handleLobbyBundle(bundle *pb.LobbyBundle) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lobby.bundle, s.lobby.bundleJoin = bundle, s.join
	if s.outbox == nil && s.isJoining {
		return nil
	}
	return s.releaseLobbyBundle()
}

// releaseLobbyBundle routes the kept bundle if its Join is attached, and otherwise drops it. It needs s.mutex.
func (s *session) releaseLobbyBundle() error {
	kept, own := s.lobby.bundle, s.outbox
	s.lobby.bundle = nil
	if kept.GetBundle() == nil || own == nil || s.lobby.bundleJoin != s.join || own.room.replicaID != kept.ReplicaId {
		return nil
	}
	own.room.mutex.Lock()
	defer own.room.mutex.Unlock()
	if !own.isServing(s) {
		return nil
	}
	return own.routeBundle(kept.Bundle, s.edge.options.Clock.Now())
}

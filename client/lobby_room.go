package client

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/keyring"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// lobbyRequestTimeout exceeds the server's waits for a room. A request gets no answer if the leader is lost.
	lobbyRequestTimeout = 10 * time.Second
	// previewLifetime is the time after an answer from which the next one is overdue.
	previewLifetime = 2 * limits.LobbyInterval
	// agreementPartSize is the number of agreements between two acquisitions of the call's mutex.
	agreementPartSize = 64
	// draftHandle stands for the own membership, which has no handle before its snapshot.
	draftHandle = math.MaxUint32
)

var errPreviewOutdated = errors.New("the preview is out of date, because the server does not answer")

// lobbyRoom is what a Lobby knows of its room, until the first snapshot of the call that takes it. The call's mutex guards it.
type lobbyRoom struct {
	call    *Call
	roomID  string
	options LobbyOptions

	// source is the connection of the last request. requestID is zero unless a request on it is unanswered.
	source        *connection
	requestID     uint32
	nextRequestAt clock.Time
	// err is the refusal of the last request.
	err error

	// roster is the last answer without its lists, or nil. members and confirmations are their present state.
	roster                *pb.LobbyRoster
	members               map[uint32]*pb.Member
	confirmations         []keyring.Confirmation
	writtenAt, answeredAt clock.Time

	// privateKey goes to one membership, which sets isKeyTaken.
	privateKey [32]byte
	isKeyTaken bool
	secrets    keyring.SharedSecrets
	// unagreedHandles has the members that runAgreements has yet to take, while isAgreeing is set.
	unagreedHandles []uint32
	isAgreeing      bool

	// draft is nil unless the first key was drawn before the snapshot. It followed the Join with draftRequestID.
	draft          *keyring.Draft
	draftRequestID uint32
}

func newLobbyRoom(call *Call, roomID string, options LobbyOptions) *lobbyRoom {
	l := &lobbyRoom{call: call, roomID: roomID, options: options, members: map[uint32]*pb.Member{}, secrets: keyring.SharedSecrets{}}
	_, _ = rand.Read(l.privateKey[:]) // rand.Read never fails.
	return l
}

// isOpen reports whether l, which may be nil, belongs to a Lobby that no join has taken.
func (l *lobbyRoom) isOpen() bool {
	return l != nil && l.call.lobby == l && l.call.roomID == "" && l.call.endErr == nil
}

// hasEnded reports whether the last refusal is one that a repeated request on this connection would get too.
func (l *lobbyRoom) hasEnded() bool { return l.nextRequestAt == never }

// sendRequest returns when to call it again. l may be nil.
func (l *lobbyRoom) sendRequest(now clock.Time) clock.Time {
	if !l.isOpen() || l.call.connection == nil || l.call.connection != l.call.welcomed {
		return never
	}
	if l.source != l.call.connection {
		l.source, l.requestID, l.nextRequestAt = l.call.connection, 0, 0
	}
	if now >= l.nextRequestAt {
		l.call.request.id++
		l.requestID, l.nextRequestAt = l.call.request.id, now.Add(lobbyRequestTimeout)
		request := &pb.LobbyRequest{RoomId: l.roomID, OmitsListeners: !l.options.IsSender, Version: l.roster.GetVersion(), HasNames: l.roster.GetHasNames()}
		l.source.enqueue(&pb.ClientMessage{RequestId: l.requestID, Body: &pb.ClientMessage_LobbyRequest{LobbyRequest: request}})
		l.source.flush()
	}
	return l.nextRequestAt
}

// applyReply takes the refusal of a request. One that is not retryable ends the requests, and discards the roster. l may be nil.
func (l *lobbyRoom) applyReply(reply *pb.Reply, now clock.Time) {
	if !l.isOpen() || reply.RequestId != l.requestID || l.requestID == 0 {
		return
	}
	refusal := decodeError(reply.GetError())
	l.requestID, l.err, l.nextRequestAt = 0, refusal, now.Add(max(refusal.RetryAfter, limits.LobbyInterval/2))
	if !refusal.isRetryable() {
		l.nextRequestAt, l.roster = never, nil
		clear(l.members)
		clear(l.secrets)
	}
	l.call.notifyWaiters()
}

// applyRoster fails if roster breaks the protocol. l may be nil.
func (l *lobbyRoom) applyRoster(roster *pb.LobbyRoster, now clock.Time, dating clock.Dating) error {
	if !l.isOpen() || roster.RequestId != l.requestID {
		return nil
	}
	previous := l.members
	if l.roster = nil; roster.IsComplete {
		l.members, l.unagreedHandles = make(map[uint32]*pb.Member, len(roster.Members)), nil
	}
	for _, handle := range roster.RemovedHandles {
		if removed := l.members[handle]; removed != nil {
			delete(l.secrets, [32]byte(removed.PublicKey))
			delete(l.members, handle)
		}
	}
	for _, member := range roster.Members {
		if len(member.PublicKey) != event.PublicKeySize || member.Handle == draftHandle || len(l.members) > limits.MaxCallSize {
			return fmt.Errorf("lobby roster: member with handle %d has an invalid handle or public key, or exceeds the size of a call", member.Handle)
		}
		l.members[member.Handle], l.unagreedHandles = member, append(l.unagreedHandles, member.Handle)
	}
	if roster.IsComplete && len(previous) > 0 {
		l.dropUnlistedSecrets()
	}
	l.confirmations, l.writtenAt = l.confirmations[:0], dating.WrittenAt
	for _, confirmation := range roster.Confirmations {
		l.confirmations = append(l.confirmations, keyring.Confirmation{Origin: confirmation.Origin, ConfirmedAt: dating.ConvertTime(clock.Time(confirmation.ConfirmedAtUs))})
	}
	roster.Members, roster.RemovedHandles, roster.Confirmations = nil, nil, nil
	l.answeredAt = now
	l.roster, l.err, l.requestID, l.nextRequestAt = roster, nil, 0, now.Add(limits.LobbyInterval)
	if !l.isAgreeing && len(l.unagreedHandles) > 0 {
		l.isAgreeing = true
		l.call.connector.goroutines.Go(l.runAgreements)
	}
	l.call.notifyWaiters()
	return nil
}

func (l *lobbyRoom) dropUnlistedSecrets() {
	listed := make(keyring.SharedSecrets, len(l.members))
	for _, member := range l.members {
		if secret, isKnown := l.secrets[[32]byte(member.PublicKey)]; isKnown {
			listed[[32]byte(member.PublicKey)] = secret
		}
	}
	l.secrets = listed
}

// runAgreements uses one thread, and holds the call's mutex only between parts, so that it never delays the join.
func (l *lobbyRoom) runAgreements() {
	l.call.mutex.Lock()
	defer l.call.mutex.Unlock()
	for l.isOpen() && len(l.unagreedHandles) > 0 {
		var publicKeys [][32]byte
		for ; len(l.unagreedHandles) > 0 && len(publicKeys) < agreementPartSize; l.unagreedHandles = l.unagreedHandles[1:] {
			if member := l.members[l.unagreedHandles[0]]; member != nil {
				if _, isKnown := l.secrets[[32]byte(member.PublicKey)]; !isKnown {
					publicKeys = append(publicKeys, [32]byte(member.PublicKey))
				}
			}
		}
		privateKey := l.privateKey
		l.call.mutex.Unlock()
		computed := keyring.ComputeSharedSecrets(&privateKey, publicKeys)
		l.call.mutex.Lock()
		maps.Copy(l.secrets, computed)
	}
	l.isAgreeing = false
	l.call.notifyWaiters()
}

// takePrivateKey replaces privateKey with the lobby's, for the first membership of its room only. Any other drops l, which may be nil.
func (l *lobbyRoom) takePrivateKey(privateKey *[32]byte) {
	switch {
	case l == nil:
	case l.isKeyTaken || l.roomID != l.call.roomID:
		l.call.lobby = nil
	default:
		*privateKey, l.privateKey, l.isKeyTaken = l.privateKey, [32]byte{}, true
	}
}

// sendFirstKey follows each Join. After the first, it draws and sends the first key if the lobby has every member's name, from
// which the pairwise keys are derived. l may be nil.
func (l *lobbyRoom) sendFirstKey(now clock.Time) {
	if l == nil || l.draftRequestID != 0 {
		return
	}
	c := l.call
	l.draftRequestID = c.request.id
	if c.welcomed != c.connection || !l.roster.GetHasNames() || !l.options.IsSender || !c.entry.IsSender || len(l.members) == 0 {
		return
	}
	c.connection.flush() // The server commits the Join meanwhile.
	own := c.membership
	update := keyring.Update{WrittenAt: l.writtenAt, Confirmations: l.confirmations, Members: make([]keyring.Member, 0, len(l.members)+1)}
	isListed := map[MembershipID]bool{own.id: true}
	for _, member := range l.members {
		id := event.ComputeMembershipID(l.roomID, member.UserId, member.DeviceId, member.PublicKey)
		// A pinned member proves its identity only after the snapshot. The own device's earlier membership is about to be replaced.
		isOwnDevice := member.UserId == c.client.GetUserID() && member.DeviceId == c.client.options.DeviceID
		if !isListed[id] && !isOwnDevice && c.client.getPin(member.UserId, member.DeviceId) == nil && !slices.Contains(c.leftPrefixes, id.GetPrefix()) {
			isListed[id] = true
			update.Members = append(update.Members, keyring.Member{Handle: member.Handle, Origin: member.Origin, ID: id, PublicKey: [32]byte(member.PublicKey)})
		}
	}
	update.Members = append(update.Members, keyring.Member{Handle: draftHandle, Origin: l.roster.OwnOrigin, ID: own.id, IsSender: true})
	l.draft = keyring.NewDraft(&own.ring)
	l.draft.ApplySnapshot(now, update)
	l.secrets.ApplyTo(&l.draft.Ring)
	for _, bundle := range l.draft.Poll(now).Bundles {
		c.observer.observeBundle(&l.draft.Ring, bundle)
		encoded := &pb.LobbyBundle{ReplicaId: l.roster.Version.GetReplicaId(), Bundle: encodeBundle(bundle).GetKeyBundle()}
		c.connection.enqueue(&pb.ClientMessage{Body: &pb.ClientMessage_LobbyBundle{LobbyBundle: encoded}})
	}
}

// finish passes the lobby's work to the ring, which has just applied its first snapshot, and drops l. l may be nil.
func (l *lobbyRoom) finish(now clock.Time, replicaID uint64) {
	if l == nil {
		return
	}
	ring := &l.call.membership.ring
	if l.draft != nil {
		// Each repetition of the Join, on any connection, has a new request ID.
		l.draft.MoveTo(ring, now, l.writtenAt, l.call.request.id == l.draftRequestID && replicaID == l.roster.Version.GetReplicaId())
	}
	l.secrets.ApplyTo(ring)
	clear(l.secrets)
	l.call.lobby = nil
}

func (l *lobbyRoom) getPreview() Preview {
	preview := Preview{IsKnown: l.roster.GetIsKnown(), MemberCount: int(l.roster.GetMemberCount()), HasNames: l.roster.GetHasNames(), Err: l.err}
	if l.err == nil && l.roster != nil && l.call.clock.Now().Sub(l.answeredAt) > previewLifetime {
		preview.Err = errPreviewOutdated
	}
	preview.IsClosed, preview.ForbidsSending = l.roster.GetIsClosed(), l.roster.GetForbidsSending()
	for _, member := range l.members {
		preview.HasRecorder = preview.HasRecorder || member.Kind == pb.MemberKind_MEMBER_KIND_RECORDER
		if preview.HasNames {
			described := newMember(event.ComputeMembershipID(l.roomID, member.UserId, member.DeviceId, member.PublicKey), member)
			described.ApplicationData = slices.Clone(member.ApplicationData)
			preview.Members = append(preview.Members, described)
		}
	}
	slices.SortFunc(preview.Members, func(a, b Member) int {
		return cmp.Or(cmp.Compare(a.UserID, b.UserID), cmp.Compare(a.DeviceID, b.DeviceID))
	})
	return preview
}

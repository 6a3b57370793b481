package client

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	mathrand "math/rand/v2"
	"time"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/keyring"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// minRetryDelay applies to a retryable refusal without a longer hint.
const minRetryDelay = 200 * time.Millisecond

// maxTokenRefusalGap bounds what the time between two refusals of a token adds to their duration. A longer gap is an
// outage or a suspend, during which the server has refused nothing.
const maxTokenRefusalGap = limits.MaxRedialInterval

// membership is the state that a rejoin replaces.
type membership struct {
	id        MembershipID
	publicKey []byte
	signature []byte
	// previousPublicKey is set if the membership is an automatic rejoin.
	previousPublicKey []byte
	profiles          profileTable
	held              heldMembers
	// isOwnHeld keeps the own membership, which the ring needs at once, out of the roster while only late frames have listed it (P3).
	isOwnHeld bool
	// confirmationRequestedAt is when held last caused a keep-alive.
	confirmationRequestedAt clock.Time
	// identities has the checked identity key of each member that was asked for; nil for a bad
	// signature. unresolved are the members without an answer. One request is in flight at a time, while
	// isAwaitingIdentities is set, and all are asked for again at identityRequestAt.
	identities           map[MembershipID]ed25519.PublicKey
	unresolved           map[MembershipID]*identityFetch
	identityRequestAt    clock.Time
	isAwaitingIdentities bool
	// departedPrefixes has the ID prefixes of the home server's last removed members, which each resume reports.
	// departureProofs is parallel to it. Their elements are never overwritten.
	departedPrefixes, departureProofs []uint64
	serverName                        string
	// confirmedAt is when the server wrote the last snapshot or delta with a confirmation. Until the first one, it
	// is when the first Join was queued, before which no lease can have begun.
	confirmedAt clock.Time
	// leaseStartedAt is when the device wrote the last keep-alive that the server has applied, or zero if the
	// server has not reported one.
	leaseStartedAt clock.Time
	// replicaID and rosterCounter are the version of the roster. They are zero if a resume needs a snapshot.
	replicaID, rosterCounter uint64
	// summaryCount is the size of the whole roster while the ring has a summary of it, and otherwise zero.
	summaryCount int
	stage        Stage
	// messageWindows is nil until the first sealed message.
	messageWindows keyring.MessageWindows

	// isRequested is true once a Join was queued, so the server may know the membership.
	isRequested, hasSnapshot bool
	receipt                  *Receipt
	// isEntryChanged is true if the own roster entry has changed since restoreEntry compared it.
	isEntryChanged bool
	// isListener is whether the own roster entry was a listener at the last poll of the ring.
	isListener bool
	// firstKeyDeadline is nonzero while a former listener waits for the delivery of its first key.
	firstKeyDeadline clock.Time
	// observedIndex is the last one passed to Observer.SenderKeyChanged.
	observedIndex KeyIndex
	// isKeyUsable is whether an export would have succeeded at the last observeSenderKey.
	isKeyUsable bool
	// exportedUntil is the ValidUntil of the last exported key, until Observer.SenderKeyChanged has revoked it.
	exportedUntil clock.Time
	ring          keyring.Ring
}

type requestKind int

const (
	requestNone requestKind = iota
	requestJoin
	requestUpdate
	requestLeave
)

type request struct {
	// id grows with each request, so that the Reply to an abandoned one matches nothing.
	id   uint32
	kind requestKind
	// isJoined is true once the connection's Join has been acknowledged.
	isJoined bool
	retryAt  clock.Time
}

// startMembership replaces the membership with a new one, which has a new key pair.
func (c *Call) startMembership(userID string) {
	fillRandom := func(secret []byte) { _, _ = rand.Read(secret) } // rand.Read never fails.
	options := keyring.Options{RoomID: c.roomID, FillRandom: fillRandom, RunBatch: runBatch}
	fillRandom(options.PrivateKey[:])
	c.lobby.takePrivateKey(&options.PrivateKey)
	publicKey := keyring.ComputePublicKey(options.PrivateKey)
	options.ID = event.ComputeMembershipID(c.roomID, userID, c.client.options.DeviceID, publicKey[:])
	signature := ed25519.Sign(c.client.options.IdentityKey, event.EncodeIdentityStatement(options.ID))
	ring := keyring.New(options)
	if c.membership != nil {
		ring.InheritWindows(&c.membership.ring)
	}
	c.membership = &c.membershipStorage
	*c.membership = membership{
		id: options.ID, publicKey: publicKey[:], signature: signature, ring: *ring,
		serverName: event.GetServerName(userID),
	}
}

// canSend reports whether the application may use the own key. m may be nil.
func (m *membership) canSend() bool {
	return m != nil && m.ring.IsSender() && m.firstKeyDeadline == 0
}

// forgetVersion makes the next resume request a snapshot instead of a delta. m may be nil.
func (m *membership) forgetVersion() {
	if m != nil {
		m.replicaID, m.rosterCounter = 0, 0
	}
}

func (c *Call) handleConnect(opened *connection) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if opened.ctx.Err() != nil {
		return // A later connection replaced opened while this goroutine waited for the lock.
	}
	c.connection, c.isSynchronized, c.keyCount, c.request = opened, false, 0, request{id: c.request.id}
	now := c.clock.Now()
	// opened may have been dialled before the server sent a retry hint. That hint must not delay a resume (P6).
	c.connector.cancelRetryHint(now)
	c.advance(now)
}

// handleDialError ends the call if the user is signed out. It also ends a first join if the certificate of the
// server's only URL is invalid, which a retry does not change. A running call keeps dialling instead, so that it
// survives a faulty certificate renewal.
func (c *Call) handleDialError(err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, isCertificateError := errors.AsType[*tls.CertificateVerificationError](err)
	if errors.Is(err, ErrSignedOut) || (isCertificateError && !c.hasJoined() && len(c.client.addresses.ListURLs()) == 1) {
		c.endCall(err)
	}
}

func (c *Call) hasJoined() bool {
	return c.membership != nil && (c.membership.hasSnapshot || c.membership.previousPublicKey != nil)
}

func (c *Call) handleTimer() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.advance(c.clock.Now())
}

func (c *Call) handleFrame(source *connection, frame *pb.ServerFrame, dating clock.Dating) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.move != nil && source == c.move.target {
		c.move.applyTargetFrame(frame)
	}
	if source != c.connection || c.endErr != nil {
		return
	}
	now := c.clock.Now()
	c.heldFrames.scheduleRetry(c)
	if err := c.applyFrame(frame, now, dating); err != nil {
		_, isRefusal := errors.AsType[*ServerError](err)
		if !isRefusal {
			c.membership.forgetVersion()
		}
		// The server closes the source of a move once it has accepted the resume, usually before the target's roster arrives.
		if !isRefusal || !c.move.switchToTarget() {
			c.connection, c.isSynchronized = nil, false
		}
		source.close(err)
	} else if own := c.membership; own != nil && (len(own.held) > 0 || own.isOwnHeld) && now.Sub(dating.WrittenAt) > maxFrameAge && dating.WrittenAt >= own.confirmationRequestedAt {
		own.confirmationRequestedAt = now
		c.connector.requestKeepAlive(now) // Its answer has the confirmations for the held members.
	}
	c.move.checkTimeout(now)
	c.advance(now)
}

// applyFrame returns an error if the frame breaks the protocol.
func (c *Call) applyFrame(frame *pb.ServerFrame, now clock.Time, dating clock.Dating) error {
	for _, message := range frame.Messages {
		if err := c.applyMessage(message, now, dating); err != nil || c.endErr != nil {
			return err
		}
	}
	records, recordCount, err := readKeyRecords(frame)
	if err != nil {
		return err
	}
	c.keyCount += uint64(recordCount)
	if c.roomID == "" && c.observer.LobbyFrameReceived != nil {
		c.observer.LobbyFrameReceived(recordCount)
	}
	if c.isSynchronized {
		c.membership.ring.SetPace(decodePace(frame))
	}
	if len(frame.Keys) > 0 && c.isSynchronized {
		c.membership.held.holdKeys(records)
		c.membership.ring.ReceiveRecords(now, records, c.observer.KeyReceived)
	} else if len(frame.Keys) > 0 {
		c.membership.forgetVersion() // The server repeats no key that is acknowledged, but a snapshot makes the ring ask.
	}
	if frame.AcknowledgeKeys || len(frame.Keys) > 0 {
		c.connection.acknowledgeKeys(c.keyCount, frame.AcknowledgeKeys)
	}
	return nil
}

func (c *Call) applyMessage(message *pb.ServerMessage, now clock.Time, dating clock.Dating) error {
	switch body := message.Body.(type) {
	case *pb.ServerMessage_Welcome:
		if err := checkRelease(body.Welcome); err != nil && c.hasJoined() {
			return err // The server has other nodes, which refuse this one (P8).
		}
		c.applyWelcome(body.Welcome)
	case *pb.ServerMessage_NodeList:
		c.client.addresses.SetNodeURLs(body.NodeList.NodeUrls)
	case *pb.ServerMessage_ResumeMark:
		c.connector.setResumeMark(body.ResumeMark)
	case *pb.ServerMessage_RoomState:
		c.applyRoomState(body.RoomState)
	case *pb.ServerMessage_RejoinContext:
		c.rejoinContext = body.RejoinContext
	case *pb.ServerMessage_Error:
		return c.applyError(decodeError(body.Error), now)
	case *pb.ServerMessage_Reply:
		c.lobby.applyReply(body.Reply, now)
		c.queries.applyReply(c, body.Reply, now)
		c.applyMessageRefusal(body.Reply, now)
		c.applyReply(body.Reply, now)
	case *pb.ServerMessage_RosterPage:
		c.queries.applyPage(c, body.RosterPage, now, dating)
	case *pb.ServerMessage_LobbyRoster:
		return c.lobby.applyRoster(body.LobbyRoster, now, dating)
	case *pb.ServerMessage_MembershipEnded:
		c.applyMembershipEnded(body.MembershipEnded)
	case *pb.ServerMessage_Snapshot:
		if c.membership != nil && c.membership.isRequested && c.failure == nil {
			return c.applySnapshot(body.Snapshot, now, dating)
		}
	case *pb.ServerMessage_Delta:
		if body.Delta.IsResume {
			return c.applyResume(body.Delta, now, dating)
		}
	}
	if !c.isSynchronized {
		return nil
	}
	switch body := message.Body.(type) {
	case *pb.ServerMessage_Delta:
		return c.applyDelta(body.Delta, now, dating)
	case *pb.ServerMessage_MoveRequest:
		c.startMove(now)
	case *pb.ServerMessage_StageState:
		c.applyStageState(body.StageState)
	case *pb.ServerMessage_DeliveryReport:
		c.membership.ring.HandleReport(body.DeliveryReport.ReportId, body.DeliveryReport.Origins, body.DeliveryReport.UnconfirmedMembers)
	case *pb.ServerMessage_KeyRequest:
		c.membership.ring.HandleRequest(keyring.Request{Handles: body.KeyRequest.Members, IsConditional: body.KeyRequest.IsConditional})
	case *pb.ServerMessage_Identities:
		c.applyIdentities(body.Identities, now)
	case *pb.ServerMessage_RecipientList:
		c.applyRecipientList(body.RecipientList)
	case *pb.ServerMessage_MessageDelivery:
		c.applyDelivery(body.MessageDelivery)
	}
	return nil
}

func checkRelease(welcome *pb.Welcome) error {
	if !welcome.HasStage { // Every server since release 0.4 sets it.
		return fmt.Errorf("server %.300q runs release 0.3 or earlier, which this SDK does not support", welcome.ServerName)
	}
	return nil
}

func (c *Call) applyWelcome(welcome *pb.Welcome) {
	err := cmp.Or(checkRelease(welcome), c.client.confirmUserID(welcome.UserId))
	if err != nil {
		// The Join was in the frame of the Hello, so the server has admitted the device.
		if c.leave == nil {
			c.failure = err
			c.abandon()
		} else if c.failure == nil {
			c.endCall(err) // The application's Leave cannot succeed under another user's token.
		}
		return
	}
	c.client.addresses.SetNodeURLs(welcome.NodeUrls)
	c.client.addresses.SetAnsweringNode(c.connection.serverURL, welcome.OwnNodeUrl)
	c.wasWelcomed, c.tokenRefusedAt, c.tokenRefusalDuration = true, 0, 0
	c.welcomed = c.connection
	c.notifyWaiters()
	if c.membership == nil && c.roomID != "" {
		c.startMembership(welcome.UserId)
	}
}

// applyError handles an Error outside a Reply. It returns the error if the connection is over.
func (c *Call) applyError(refusal *ServerError, now clock.Time) error {
	switch refusal.Code {
	case pb.ErrorCode_ERROR_CODE_UNAVAILABLE:
		if c.hasJoined() || c.leave != nil {
			refusal.RetryAfter = min(refusal.RetryAfter, limits.RedialInterval) // P6
		}
		c.connector.postponeDial(now.Add(refusal.RetryAfter))
		return refusal
	case pb.ErrorCode_ERROR_CODE_UNAUTHENTICATED, pb.ErrorCode_ERROR_CODE_TOKEN_EXPIRED:
		// A running call redials until its lease has expired, because the TokenSource may return a valid token by
		// then.
		c.tokenRefusalDuration += min(now.Sub(cmp.Or(c.tokenRefusedAt, now)), maxTokenRefusalGap)
		c.tokenRefusedAt = now
		if !c.hasJoined() || c.tokenRefusalDuration >= limits.LeaseDelay {
			c.endCall(refusal)
		}
		return refusal
	case pb.ErrorCode_ERROR_CODE_NOT_IN_CALL:
		return nil // A message crossed the end of a membership.
	}
	if c.isSynchronized {
		return nil // The error is about a key message, whose recipients will ask again.
	}
	c.lastRefusal = refusal
	if refusal.Code == pb.ErrorCode_ERROR_CODE_FORBIDDEN || (!refusal.isRetryable() && !c.hasJoined()) {
		c.endCall(refusal)
	}
	return nil
}

func (c *Call) applyReply(reply *pb.Reply, now clock.Time) {
	kind := c.request.kind
	if kind == requestNone || reply.RequestId != c.request.id {
		return
	}
	c.request.kind = requestNone
	defer c.notifyWaiters()
	var err error
	if reply.GetReceipt() == nil {
		refusal := decodeError(reply.GetError())
		if refusal.isRetryable() || (refusal.Code == pb.ErrorCode_ERROR_CODE_INTERNAL && kind == requestJoin && c.hasJoined()) {
			delay := max(refusal.RetryAfter, minRetryDelay)
			if kind == requestJoin && c.membership.hasSnapshot {
				delay = min(delay, limits.RedialInterval/2) // P6
			}
			c.request.retryAt, c.lastRefusal = now.Add(delay+mathrand.N(delay/2)), refusal
			return
		}
		err = refusal
	}
	receipt := Receipt{MembershipID: c.membership.id, EventID: reply.GetReceipt().GetEventId(), IsMirrored: reply.GetReceipt().GetIsMirrored()}
	switch kind {
	case requestJoin:
		c.finishJoin(receipt, err)
	case requestUpdate:
		c.finishUpdate(receipt, err)
	case requestLeave:
		c.leave.isDone, c.leave.receipt, c.leave.err = true, receipt, err
		if err == nil && c.observer.LeaveAcknowledged != nil {
			c.observer.LeaveAcknowledged(receipt.clone())
		}
		c.lastReason = pb.LeaveReason_LEAVE_REASON_HANG_UP
		c.endCall(ErrLeft)
	}
}

func (c *Call) finishJoin(receipt Receipt, err error) {
	if err != nil {
		c.endCall(err)
		return
	}
	c.request.isJoined = true
	if c.membership.receipt == nil {
		c.membership.receipt = &receipt
		if c.observer.JoinAcknowledged != nil {
			c.observer.JoinAcknowledged(receipt.clone())
		}
	}
}

func (c *Call) applyMembershipEnded(ended *pb.MembershipEnded) {
	if c.membership == nil || !bytes.Equal(ended.PublicKey, c.membership.publicKey) {
		return
	}
	c.isSynchronized = false
	if c.leave != nil {
		return // The Reply to Leave follows.
	}
	if c.observer.MembershipEnded != nil {
		c.observer.MembershipEnded(c.membership.id, ended.Reason)
	}
	c.lastReason = ended.Reason
	c.resetWatchers()
	if ended.Reason != pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED {
		c.endCall(&RemovedError{Reason: ended.Reason, Denial: decodeDenial(ended.Denial)})
		return
	}
	c.revokeExportedKey()
	previousPublicKey := c.membership.publicKey
	c.startMembership(c.client.GetUserID())
	c.membership.previousPublicKey, c.request = previousPublicKey, request{id: c.request.id}
}

// advance must be called after each input. It sends the messages that the new state needs, sets the timer and
// publishes the state.
func (c *Call) advance(now clock.Time) {
	if c.endErr != nil {
		return
	}
	wakeAt := c.lobby.sendRequest(now)
	if c.membership != nil {
		if c.leave == nil {
			c.awaitsListenerEntry = c.awaitsListenerEntry && c.membership.ring.IsSender()
			c.restoreEntry()
			c.sendPinReport()
			wakeAt = min(c.expireSender(now), c.requestIdentities(now), c.pollKeys(now), c.queries.advanceQueries(c, now), c.advanceMessages(now))
		}
		if c.connection != nil {
			wakeAt = min(wakeAt, c.sendRequest(now))
			c.connection.flush()
		}
	}
	c.connector.setTimer(now, wakeAt)
	if state := c.computeState(now); !state.isEqual(c.state) {
		c.state = state
		c.notifyWaiters()
	}
}

// restoreEntry repeats the last acknowledged Update if the own roster entry has changed to other content. A server that
// loses its disk can lose an Update, or get an earlier one back from a peer.
func (c *Call) restoreEntry() {
	own := c.membership
	if !own.isEntryChanged || len(c.updates) > 0 {
		return
	}
	own.isEntryChanged = false
	listed, isPresent := own.ring.GetMemberByID(own.id)
	if isPresent && (listed.IsSender != own.isShownAsSender(c.entry) || !bytes.Equal(own.profiles.getApplicationData(listed.Handle), c.entry.ApplicationData)) {
		c.updates = append(c.updates, &operation{})
	}
}

// sendRequest sends the next Leave, Join or Update. It returns when a retry is due, or never.
func (c *Call) sendRequest(now clock.Time) clock.Time {
	if c.request.kind != requestNone {
		return never
	}
	if now < c.request.retryAt {
		return c.request.retryAt
	}
	own, message := c.membership, new(pb.ClientMessage)
	switch {
	case c.leave != nil:
		c.request.kind, message.Body = requestLeave, &pb.ClientMessage_Leave{Leave: &pb.Leave{RoomId: c.roomID, PublicKey: own.publicKey}}
	case !c.request.isJoined:
		if c.observer.JoinSent != nil {
			c.observer.JoinSent(own.id, own.hasSnapshot)
		}
		if !own.isRequested {
			own.confirmedAt = now
		}
		own.isRequested, c.isSynchronized = true, false
		c.request.kind, message.Body = requestJoin, &pb.ClientMessage_Join{Join: c.buildJoin(now)}
	case len(c.updates) > 0 && c.connection.ctx.Err() == nil: // A raise that was never written is no repetition.
		c.request.kind, message.Body = requestUpdate, &pb.ClientMessage_Update{Update: c.buildUpdate()}
	default:
		return never
	}
	c.request.id++
	message.RequestId = c.request.id
	c.connection.enqueue(message)
	if c.request.kind == requestJoin {
		c.lobby.sendFirstKey(now)
	}
	return never
}

func (c *Call) buildJoin(now clock.Time) *pb.Join {
	own := c.membership
	return &pb.Join{
		RoomId: c.roomID, PublicKey: own.publicKey, IdentityKey: c.client.GetIdentityKey(), IdentitySignature: own.signature,
		IsSender: c.entry.IsSender, ApplicationData: c.entry.ApplicationData, IsResume: own.hasSnapshot, AcceptsBuckets: true, AcceptsMessages: c.inbox.onMessage != nil, AcceptsRoomState: true,
		IsRejoin: own.previousPublicKey != nil, PreviousPublicKey: own.previousPublicKey, RejoinContext: c.rejoinContext,
		AgeMs: max(encodeAge(now.Sub(c.startedAt)), 1), DecidedAtUs: c.decidedAtUs, WriteEpoch: c.writeEpoch,
		RosterVersion:    &pb.RosterVersion{ReplicaId: own.replicaID, Counter: own.rosterCounter},
		PrefersSummary:   c.prefersSummary && (!own.hasSnapshot || own.summaryCount != 0),
		DepartedPrefixes: own.departedPrefixes, DepartureProofs: own.departureProofs,
		UnconfirmedMs: encodeAge(now.Sub(own.confirmedAt)), LeaseAgeMs: own.encodeLeaseAge(now),
	}
}

func (m *membership) encodeLeaseAge(now clock.Time) uint32 {
	if m.leaseStartedAt == 0 {
		return 0
	}
	return encodeAge(now.Sub(m.leaseStartedAt) + time.Millisecond) // The age is rounded up.
}

func encodeAge(age time.Duration) uint32 {
	return uint32(min(max(age.Milliseconds(), 0), math.MaxUint32))
}

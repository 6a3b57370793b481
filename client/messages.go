package client

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/keyring"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// firstMessageRequestID keeps the request IDs of messages apart from all others.
	firstMessageRequestID = 1 << 30
	// The delay before the repetition of a message doubles from the first to the second.
	minResendDelay, maxResendDelay = time.Second, 4 * time.Second
)

// MessageStatus is the outcome of a message for one recipient.
type MessageStatus string

// Nothing was sent to a recipient with one of the last three.
const (
	// MessageDelivered is proved by the recipient's receipt.
	MessageDelivered MessageStatus = "delivered"
	// MessageUnconfirmed means that no receipt came within 15 s. The recipient may have the message.
	MessageUnconfirmed MessageStatus = "unconfirmed"
	// MessageAbsent is for a membership that is not in the call, or is the sender's own.
	MessageAbsent MessageStatus = "absent"
	// MessageUnsupported is for a member that takes no messages.
	MessageUnsupported MessageStatus = "unsupported"
	// MessageRejected is for a member that contradicts a pinned identity, or has an unusable key.
	MessageRejected MessageStatus = "rejected"
)

// MessageResult is about one recipient. Member has no ApplicationData, and with MessageAbsent only its ID.
type MessageResult struct {
	Member Member
	Status MessageStatus
}

// messenger is the part of a Call that sends sealed messages. The call's mutex guards it.
type messenger struct {
	owner    *Call
	outgoing []*outgoingMessage
	// lastSequence runs on through rejoins, so it never repeats under one key.
	lastSequence        uint64
	messageRequestCount uint32
	inbox               messageInbox
}

type outgoingMessage struct {
	data []byte
	// recipientIDs is empty for the moderators.
	recipientIDs []MembershipID
	deadline     clock.Time
	// requestID and connection are those of the last query or bundle.
	requestID  uint32
	connection *connection
	retryAt    clock.Time
	// sequence is zero until the message is sealed, by the membership senderID.
	sequence    uint64
	senderID    MembershipID
	bundleCount int
	results     []MessageResult
	awaited     []awaitedReceipt
	isDone      bool
	// err means that nothing was sent, and lastRefusal is the last retryable one.
	err, lastRefusal error
}

type awaitedReceipt struct {
	resultIndex int
	prefix      uint64
	cipher      *keyring.MessageCipher
	ciphertext  []byte
}

// SendMessage seals at most 1,024 bytes for each of at most 128 members, and waits up to 15 s for their receipts. It returns one
// result for each distinct recipient, in their order. A recipient gets the message at most once, and overlapping messages in any
// order. An error without results means that nothing was sent, for example above 5 messages a second.
func (m *messenger) SendMessage(ctx context.Context, data []byte, recipientIDs ...MembershipID) ([]MessageResult, error) {
	if count := len(recipientIDs); count == 0 || count > limits.MaxMessageRecipientCount {
		return nil, fmt.Errorf("recipientIDs has %d elements, expected 1 to %d", count, limits.MaxMessageRecipientCount)
	}
	var distinct []MembershipID
	for _, id := range recipientIDs {
		if !slices.Contains(distinct, id) {
			distinct = append(distinct, id)
		}
	}
	return m.runMessage(ctx, &outgoingMessage{data: data, recipientIDs: distinct})
}

// SendToModerators is SendMessage for the moderators' other devices in the call. No result means that there is none.
func (m *messenger) SendToModerators(ctx context.Context, data []byte) ([]MessageResult, error) {
	return m.runMessage(ctx, &outgoingMessage{data: data})
}

func (m *messenger) runMessage(ctx context.Context, message *outgoingMessage) ([]MessageResult, error) {
	if len(message.data) > limits.MaxMessageSize {
		return nil, fmt.Errorf("the message has %d bytes, limit is %d", len(message.data), limits.MaxMessageSize)
	}
	c := m.owner
	c.mutex.Lock()
	defer c.mutex.Unlock()
	message.deadline, m.outgoing = c.clock.Now().Add(limits.MessageTimeout), append(m.outgoing, message)
	defer func() { m.outgoing = removeElement(m.outgoing, message) }()
	c.advance(c.clock.Now())
	if err := cmp.Or(c.waitUntil(ctx, func() bool { return message.isDone }), message.err); err != nil {
		return message.results, fmt.Errorf("send the message: %w", err)
	}
	return message.results, nil
}

// finishMessage takes the reason why nothing was sent, or nil.
func (m *messenger) finishMessage(message *outgoingMessage, err error) {
	if message.isDone, message.err = true, err; err != nil {
		message.results = nil
	}
	m.owner.notifyWaiters()
}

// advanceMessages sends the queries and bundles that are due, and returns when to call it again.
func (m *messenger) advanceMessages(now clock.Time) (wakeAt clock.Time) {
	c, wakeAt := m.owner, never
	for _, message := range m.outgoing {
		isSealed := message.sequence != 0
		switch {
		case message.isDone:
			continue
		case isSealed && (len(message.awaited) == 0 || now >= message.deadline || message.senderID != c.membership.id):
			m.finishMessage(message, nil)
		case now >= message.deadline:
			m.finishMessage(message, cmp.Or(message.lastRefusal, fmt.Errorf("the server has not answered within %v", limits.MessageTimeout)))
		case !c.isSynchronized:
		case message.connection != c.connection || now >= message.retryAt:
			m.messageRequestCount++
			message.requestID, message.connection = firstMessageRequestID|m.messageRequestCount%firstMessageRequestID, c.connection
			c.connection.enqueue(message.buildRequest(now))
		}
		if wakeAt = min(wakeAt, message.deadline); c.isSynchronized {
			wakeAt = min(wakeAt, max(message.retryAt, now+1))
		}
	}
	return wakeAt
}

// buildRequest returns the next query or bundle, and sets retryAt.
func (o *outgoingMessage) buildRequest(now clock.Time) *pb.ClientMessage {
	if o.sequence == 0 {
		query := &pb.RecipientQuery{}
		for _, id := range o.recipientIDs {
			query.MembershipIds = append(query.MembershipIds, id[:])
		}
		o.retryAt = never
		return &pb.ClientMessage{RequestId: o.requestID, Body: &pb.ClientMessage_RecipientQuery{RecipientQuery: query}}
	}
	bundle := &pb.MessageBundle{Sequence: o.sequence, IsForModerators: len(o.recipientIDs) == 0}
	for _, awaited := range o.awaited {
		bundle.RecipientPrefixes, bundle.Ciphertexts = append(bundle.RecipientPrefixes, awaited.prefix), append(bundle.Ciphertexts, awaited.ciphertext...)
	}
	o.retryAt = now.Add(min(minResendDelay<<min(o.bundleCount, 8), maxResendDelay))
	o.bundleCount++
	return &pb.ClientMessage{RequestId: o.requestID, Body: &pb.ClientMessage_MessageBundle{MessageBundle: bundle}}
}

func (m *messenger) findMessage(requestID uint32) *outgoingMessage {
	for _, message := range m.outgoing {
		if message.connection != nil && message.requestID == requestID && !message.isDone {
			return message
		}
	}
	return nil
}

// applyMessageRefusal fails a message only if no bundle of it can have passed.
func (m *messenger) applyMessageRefusal(reply *pb.Reply, now clock.Time) {
	message := m.findMessage(reply.RequestId)
	if message == nil || message.bundleCount > 1 {
		return
	}
	refusal := decodeError(reply.GetError())
	if refusal.Code != pb.ErrorCode_ERROR_CODE_UNAVAILABLE && refusal.Code != pb.ErrorCode_ERROR_CODE_NOT_IN_CALL {
		m.finishMessage(message, refusal)
	}
	message.lastRefusal, message.retryAt = refusal, now.Add(minResendDelay)
}

// applyRecipientList seals the message that list answers.
func (m *messenger) applyRecipientList(list *pb.RecipientList) {
	message := m.findMessage(list.RequestId)
	if message == nil || message.sequence != 0 {
		return
	}
	m.lastSequence++
	message.sequence, message.senderID, message.retryAt = m.lastSequence, m.owner.membership.id, 0
	isForModerators := len(message.recipientIDs) == 0
	for _, id := range message.recipientIDs {
		message.results = append(message.results, MessageResult{Member{ID: id}, MessageAbsent})
	}
	for _, listed := range list.Recipients[:min(len(list.Recipients), limits.MaxMessageRecipientCount)] {
		recipient, cipher, status := m.checkPeer(listed, isForModerators)
		index := slices.IndexFunc(message.results, func(result MessageResult) bool { return result.Member.ID == recipient.ID })
		if index < 0 && isForModerators {
			index, message.results = len(message.results), append(message.results, MessageResult{Member{ID: recipient.ID}, MessageAbsent})
		}
		if index < 0 || status == MessageAbsent || message.results[index].Status != MessageAbsent {
			continue
		}
		if cipher != nil && !listed.AcceptsMessages {
			status = MessageUnsupported
		} else if cipher != nil {
			message.awaited = append(message.awaited, awaitedReceipt{index, recipient.ID.GetPrefix(), cipher, cipher.SealMessage(message.sequence, isForModerators, message.data)})
		}
		message.results[index] = MessageResult{recipient, status}
	}
}

// checkPeer returns a cipher and MessageUnconfirmed if the device may exchange messages with peer. The server can list an invented
// member, so it must be one that the application can see: in the roster, unless that is a summary and mustBeListed is false.
func (m *messenger) checkPeer(peer *pb.MessagePeer, mustBeListed bool) (_ Member, _ *keyring.MessageCipher, status MessageStatus) {
	c, listed := m.owner, cmp.Or(peer.GetMember(), &pb.Member{})
	member := newMember(event.ComputeMembershipID(c.roomID, listed.UserId, listed.DeviceId, listed.PublicKey), listed)
	entry, isListed := c.findEntry(member.ID)
	if isListed {
		member = c.membership.describeMember(entry)
	}
	member.ApplicationData = nil
	if !isListed && (mustBeListed || c.membership.summaryCount == 0 || slices.Contains(c.leftPrefixes, member.ID.GetPrefix())) || len(listed.PublicKey) != 32 {
		return member, nil, MessageAbsent
	}
	if pin := c.client.getPin(member.UserID, member.DeviceID); pin != nil && !ed25519.Verify(pin, event.EncodeIdentityStatement(member.ID), peer.GetIdentitySignature()) {
		return member, nil, MessageRejected
	}
	if cipher := keyring.NewMessageCipher(&c.membership.ring, member.ID, [32]byte(listed.PublicKey)); cipher != nil {
		return member, cipher, MessageUnconfirmed
	}
	return member, nil, MessageRejected
}

func (m *messenger) applyReceipt(receipt *pb.MessageReceipt) {
	for _, message := range m.outgoing {
		if message.sequence != receipt.Sequence || message.isDone {
			continue
		}
		message.awaited = slices.DeleteFunc(message.awaited, func(awaited awaitedReceipt) bool {
			isConfirmed := awaited.prefix == receipt.PeerPrefix && awaited.cipher.VerifyReceipt(receipt.Sequence, receipt.Tag)
			if isConfirmed {
				message.results[awaited.resultIndex].Status = MessageDelivered
			}
			return isConfirmed
		})
	}
}

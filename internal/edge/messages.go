package edge

import (
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/keyroute"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// This file routes the members' sealed messages and their receipts, and message_inbox.go delivers them. Whatever cannot go on at
// once is dropped, and the sender repeats it. See journal/decisions/keys/sealed-messages.md.

const (
	kindSealed   = pb.KeyRouteKind_KEY_ROUTE_KIND_SEALED
	kindReceipts = pb.KeyRouteKind_KEY_ROUTE_KIND_RECEIPTS

	// A member may ask for the recipients of 5 messages a second, and 20 at once.
	costPerRecipientQuery, recipientQueryBurst = 200 * time.Millisecond, 4 * time.Second
	// Its first bundles have four times that rate, and 32 KiB a second. The burst fits the largest twice. Repetitions have as much again.
	costPerBundle, costPerBundleByte, bundleBurst = 50 * time.Millisecond, time.Second / (32 << 10), 10 * time.Second
)

var (
	errMessageRate = apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_RATE_LIMITED, time.Second, "the device sends more than 5 messages or 32 KiB of ciphertexts a second")
)

// messageLimiters is the part of a member that limits its sealed messages.
type messageLimiters struct {
	recipientQueries clock.Allowance
	// A refusal of a first bundle is final, so the repetitions of other messages must not cause one.
	firstBundles, repeatedBundles bundleAllowance
	// lastMessageSequence is the greatest sequence number of an allowed bundle.
	lastMessageSequence uint64
}

type bundleAllowance struct{ count, size clock.Allowance }

func (m *messageLimiters) allowBundle(bundle *pb.KeyRouteMessage, burst time.Duration, now clock.Time) bool {
	allowance := &m.firstBundles
	if bundle.KeyIndex <= m.lastMessageSequence {
		allowance = &m.repeatedBundles
	}
	if !allowance.count.TrySpend(now, costPerBundle, burst) || !allowance.size.TrySpend(now, time.Duration(len(bundle.Ciphertexts))*costPerBundleByte, burst) {
		return false
	}
	m.lastMessageSequence = max(m.lastMessageSequence, bundle.KeyIndex)
	return true
}

// messageRouter has the methods of a room for sealed messages. They need its mutex.
type messageRouter struct{ *room }

// handleSealed handles a RecipientQuery, a MessageBundle or a MessageAcknowledgement.
func (s *session) handleSealed(message *pb.ClientMessage) error {
	if acknowledgement := message.GetMessageAcknowledgement(); acknowledgement != nil {
		return s.handleMessageAcknowledgement(acknowledgement)
	}
	var list *pb.RecipientList
	err := s.withOutbox(func(own *outbox, now clock.Time) (err error) {
		switch router := (messageRouter{own.room}); {
		case message.GetMessageBundle() != nil:
			return router.routeBundle(own, message.GetMessageBundle(), now)
		default:
			list, err = router.listRecipients(own.member, message.GetRecipientQuery(), now)
			return err
		}
	})
	if list != nil {
		list.RequestId = message.RequestId
		s.Send(&pb.ServerMessage{Body: &pb.ServerMessage_RecipientList{RecipientList: list}}, 0)
	}
	return err
}

// handleMessageAcknowledgement also counts while the member is missing from the roster, since its inbox would otherwise stay blocked.
func (s *session) handleMessageAcknowledgement(acknowledgement *pb.MessageAcknowledgement) error {
	s.mutex.Lock()
	own := s.outbox
	s.mutex.Unlock()
	if own == nil {
		return nil
	}
	own.room.mutex.Lock()
	defer own.room.mutex.Unlock()
	if own.session != s {
		return nil
	}
	now := s.edge.options.Clock.Now()
	receipts := acknowledgement.Receipts[:min(len(acknowledgement.Receipts), own.inbox.acknowledgeDelivery(own, now))]
	if len(receipts) == 0 || own.findMember() == nil {
		return nil
	}
	whole := &pb.KeyRouteMessage{Kind: kindReceipts, RoomId: own.room.id, MembershipId: own.id[:]}
	for _, receipt := range receipts {
		whole.Targets, whole.KeyIndexes = append(whole.Targets, receipt.PeerPrefix), append(whole.KeyIndexes, receipt.Sequence)
		whole.Ciphertexts = append(whole.Ciphertexts, receipt.Tag...)
	}
	if err := keyroute.ValidateSealed(whole); err != nil {
		return apierror.WrapInvalidArgument(err)
	}
	messageRouter{own.room}.splitByOrigin(own.member, whole, now)
	return nil
}

func (r messageRouter) listRecipients(author *member, query *pb.RecipientQuery, now clock.Time) (*pb.RecipientList, error) {
	if count := len(query.MembershipIds); count > limits.MaxMessageRecipientCount {
		return nil, apierror.New(pb.ErrorCode_ERROR_CODE_TOO_LARGE, "the query names %d members, limit is %d", count, limits.MaxMessageRecipientCount)
	}
	if !author.recipientQueries.TrySpend(now, costPerRecipientQuery, recipientQueryBurst) {
		return nil, errMessageRate
	}
	var recipients []*member
	for _, id := range query.MembershipIds {
		if len(id) != len(event.MembershipID{}) {
			return nil, apierror.New(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "a membership ID has %d bytes, expected %d", len(id), len(event.MembershipID{}))
		}
		recipients = append(recipients, r.byID[event.MembershipID(id)])
	}
	if len(query.MembershipIds) == 0 {
		recipients = r.listModerators()
	}
	recipients = slices.DeleteFunc(recipients, func(listed *member) bool { return listed == nil || listed == author })
	if len(recipients) > limits.MaxMessageRecipientCount {
		return nil, apierror.New(pb.ErrorCode_ERROR_CODE_LIMIT_EXCEEDED, "the moderators have %d devices in the call, and a message reaches at most %d", len(recipients), limits.MaxMessageRecipientCount)
	}
	if slices.ContainsFunc(recipients, func(listed *member) bool { return r.isSilencedFor(author, listed) }) {
		return nil, apierror.New(pb.ErrorCode_ERROR_CODE_FORBIDDEN, "%s is silenced, and may write only to moderators", author.userID)
	}
	list := &pb.RecipientList{}
	for _, listed := range recipients {
		list.Recipients = append(list.Recipients, describeMessagePeer(listed))
	}
	return list, nil
}

func (r messageRouter) listModerators() (listed []*member) {
	byName := r.byName.ensureIndex(r.byHandle)
	for _, userID := range r.moderators.GetUserIds() {
		for _, device := range byName.listAfter(userID, "") {
			if device.userID != userID {
				break
			}
			listed = append(listed, device)
		}
	}
	return listed
}

func describeMessagePeer(peer *member) *pb.MessagePeer {
	described, content := describeMember(peer), peer.content
	described.Handle, described.Origin, described.ApplicationData = 0, 0, nil
	return &pb.MessagePeer{Member: described, IdentitySignature: content.IdentitySignature, AcceptsMessages: content.AcceptsMessages}
}

func (r messageRouter) routeBundle(own *outbox, bundle *pb.MessageBundle, now clock.Time) error {
	whole := &pb.KeyRouteMessage{
		Kind: kindSealed, RoomId: r.id, MembershipId: own.id[:], Targets: bundle.RecipientPrefixes, KeyIndex: bundle.Sequence,
		Ciphertexts: bundle.Ciphertexts, IsForModerators: bundle.IsForModerators,
	}
	if err := keyroute.ValidateSealed(whole); err != nil {
		return apierror.WrapInvalidArgument(err)
	}
	if !own.member.allowBundle(whole, bundleBurst, now) {
		return errMessageRate
	}
	own.ensureInbox().expectReceipts(len(whole.Targets))
	r.splitByOrigin(own.member, whole, now)
	return nil
}

// mayReceive is checked by the sender's edge, and by the recipient's before each write.
func (r messageRouter) mayReceive(author, recipient *member, isForModerators bool) bool {
	return recipient.content.AcceptsMessages && !recipient.isUnconfirmed && (!isForModerators || r.isModerator(recipient.userID)) && !r.isSilencedFor(author, recipient)
}

func (r messageRouter) isSilencedFor(author, recipient *member) bool {
	return author.stageRole == pb.StageRole_STAGE_ROLE_SILENCED && !r.isModerator(recipient.userID)
}

// splitByOrigin sends whole towards those of its targets that are in the roster.
func (r messageRouter) splitByOrigin(author *member, whole *pb.KeyRouteMessage, now clock.Time) {
	for _, o := range r.origins {
		var indexes []int
		for index, prefix := range whole.Targets {
			if target := r.byPrefix.findMember(r.byHandle, o.server, prefix); target != nil && (whole.Kind == kindReceipts || r.mayReceive(author, target, whole.IsForModerators)) {
				indexes = append(indexes, index)
			}
		}
		switch {
		case len(indexes) == 0:
		case r.edge.isOnlyEdgeOf(o.server):
			r.queueSealed(author, keyroute.SelectSealedTargets(whole, indexes), now)
		default:
			o.server.sealed.Send(keyroute.SelectSealedTargets(whole, indexes), false)
		}
	}
}

// receiveSealed applies a message of the home server of author, who may be nil.
func (r messageRouter) receiveSealed(author *member, message *pb.KeyRouteMessage, now clock.Time) {
	// The edge of a local author has limited it, and may be this one.
	if author != nil && (message.Kind == kindReceipts || author.origin.server == r.edge.self || author.allowBundle(message, 2*bundleBurst, now)) {
		r.queueSealed(author, message, now)
	}
}

// queueSealed does not retain message. A lobby has no outbox, so it gets nothing (P9).
func (r messageRouter) queueSealed(author *member, message *pb.KeyRouteMessage, now clock.Time) {
	for index, prefix := range message.Targets {
		recipient := r.outboxesByPrefix[prefix]
		if recipient == nil || recipient.session == nil {
			continue
		}
		sequence, ciphertext := keyroute.GetSealedTarget(message, index)
		if message.Kind == kindReceipts {
			recipient.inbox.queueReceipt(&pb.MessageReceipt{PeerPrefix: author.prefix, Sequence: sequence, Tag: slices.Clone(ciphertext)})
		} else {
			recipient.ensureInbox().queueMessage(queuedMessage{messageKey{author, sequence}, message.IsForModerators, slices.Clone(ciphertext), now})
		}
		recipient.inbox.scheduleWrite(recipient, now)
	}
}

func (e *Edge) sendSealed(serverName string, payload []byte) {
	if e.options.KeyRouter != nil {
		e.options.KeyRouter.SendSealed(serverName, payload)
	}
}

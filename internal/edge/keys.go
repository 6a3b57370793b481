package edge

import (
	"fmt"
	"sync"
	"time"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/budget"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/keyrecord"
	"github.com/rollcall/rollcall/internal/keyroute"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// This file routes key bundles and key requests. The sender's edge splits each by destination server, and the
// destination queues one record in each recipient's outbox. A device speaks only for its own membership, and a
// server only for its own members.

const (
	kindBundle  = pb.KeyRouteKind_KEY_ROUTE_KIND_BUNDLE
	kindRequest = pb.KeyRouteKind_KEY_ROUTE_KIND_REQUEST
	kindReport  = pb.KeyRouteKind_KEY_ROUTE_KIND_REPORT

	// backlogAge is the age from which a payload has waited in a queue: twice the longest round trip.
	backlogAge = 2 * time.Second
	// maxRequestPause leaves the requests most of the 10 s that P5 allows after an outage.
	maxRequestPause = 4 * time.Second
)

// splitters holds a *[]*pb.KeyRouteMessage, with one reusable message for each origin of a room.
var splitters = sync.Pool{New: func() any { return new([]*pb.KeyRouteMessage) }}

// routeBundle sends each key of a device's bundle towards its recipient, and skips the handles that are not in the
// roster. It changes bundle, and does not retain it.
func (o *outbox) routeBundle(bundle *pb.KeyBundle, now clock.Time) error {
	err := keyroute.ValidateBundle(bundle, len(bundle.Recipients))
	if err == nil {
		keyroute.GetLayout(bundle).DecodeGaps(bundle.Recipients)
		err = o.route(bundle.Recipients, bundle, nil, now)
	}
	o.hasUnconfirmedKey = o.hasUnconfirmedKey || bundle.ReportId == 0 || err != nil
	return err
}

// routeRequest sends a device's key request towards each sender that it names, and skips the other handles.
func (o *outbox) routeRequest(request *pb.KeyRequest, now clock.Time) error {
	if err := keyroute.ValidateTargetCount(len(request.Members)); err != nil {
		return err
	}
	return o.route(request.Members, nil, request, now)
}

// route splits bundle or request, of which the other is nil, by the home servers of handles.
func (o *outbox) route(handles []uint32, bundle *pb.KeyBundle, request *pb.KeyRequest, now clock.Time) error {
	r, author := o.room, o.findMember()
	switch {
	case author == nil:
		return apierror.New(pb.ErrorCode_ERROR_CODE_NOT_IN_CALL, "only a member of the call can send or request keys")
	case bundle != nil && !author.isSender:
		return apierror.New(pb.ErrorCode_ERROR_CODE_FORBIDDEN, "a key bundle needs a membership with is_sender set")
	case !author.limiter.TrySpend(now, computeMessageCost(len(handles)), localBurst):
		r.edge.metrics.countDrop(dropRateLimited)
		return apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_RATE_LIMITED, time.Second, "the device sends or requests keys faster than the server allows")
	}
	parts := splitters.Get().(*[]*pb.KeyRouteMessage)
	defer splitters.Put(parts)
	for len(*parts) < len(r.origins) {
		*parts = append(*parts, new(pb.KeyRouteMessage))
	}
	nextRowIndex, cursor := 0, keyroute.NewCursor(bundle)
	for _, handle := range handles {
		var kind keyrecord.Kind
		var ciphertext []byte
		if bundle != nil {
			kind, ciphertext = cursor.ReadNext()
		}
		rowIndex, isPresent := r.byHandle.findIndex(handle, nextRowIndex)
		if !isPresent || (bundle == nil && !r.byHandle[rowIndex].member.isSender) {
			continue
		}
		target := &r.byHandle[rowIndex]
		nextRowIndex = rowIndex + 1
		if request != nil && !request.IsConditional {
			o.ensureTrace().recordRequest(target.prefix, now)
		}
		part := (*parts)[target.originHandle-1]
		part.Targets = append(part.Targets, target.prefix)
		if bundle != nil {
			keyroute.AppendCiphertext(part, kind, ciphertext)
		}
	}
	// The local part, at index 0, is routed last. Its report can complete at once, and would look like the
	// bundle's last report if the others were not expected yet.
	for index := len(r.origins) - 1; index >= 0; index-- {
		part := (*parts)[index]
		if len(part.Targets) == 0 {
			continue
		}
		part.Kind, part.RoomId, part.MembershipId = kindRequest, r.id, o.id[:]
		part.KeyIndex, part.ReportId = bundle.GetKeyIndex(), bundle.GetReportId()
		part.CanDeferReport, part.IsConditional = bundle.GetCanDeferReport(), request.GetIsConditional()
		if bundle != nil {
			part.Kind = kindBundle
			o.expectReport(r.origins[index], part)
		}
		r.sendToOrigin(r.origins[index], author, part, time.Duration(bundle.GetSlackMs())*time.Millisecond, now)
		part.MembershipId, part.Targets, part.Ciphertexts = nil, part.Targets[:0], part.Ciphertexts[:0]
		part.BucketSizes, part.EnrolmentCount = part.BucketSizes[:0], 0
	}
	return nil
}

// isOnlyEdgeOf reports whether all devices of home are on this edge.
func (e *Edge) isOnlyEdgeOf(home *server) bool {
	return home == e.self && !e.options.HasOtherEdges
}

// sendToOrigin may delay message by slack, so that it shares a write to the peer with others.
func (r *room) sendToOrigin(destination *origin, author *member, message *pb.KeyRouteMessage, slack time.Duration, now clock.Time) {
	switch home := destination.server; {
	case r.edge.isOnlyEdgeOf(home):
		r.deliverMessage(author, message, now)
	case message.Kind == kindRequest && !message.IsConditional && now < clock.Time(home.backloggedUntil.Load()):
		r.edge.metrics.countDrop(dropPeerBacklogged)
	default:
		keyroute.AbbreviateReply(message, &r.abbreviatedID)
		r.edge.sendWithin(home, message, slack)
	}
}

func (e *Edge) sendToServer(destination *server, message *pb.KeyRouteMessage, canDefer bool) {
	var maxDelay time.Duration
	if canDefer {
		maxDelay = keyroute.MaxDeferral
	}
	e.sendWithin(destination, message, maxDelay)
}

func (e *Edge) sendWithin(destination *server, message *pb.KeyRouteMessage, maxDelay time.Duration) {
	isQueued := destination.keys.SendWithin(message, maxDelay)
	if !isQueued {
		e.metrics.countDrop(dropOutboxFull)
	}
}

// HandleKeys routes a payload of a server's key lane, which was written no earlier than writtenAt. An error means
// that the server broke the protocol. It does not retain payload.
//
// While payloads arrive late, requests to that server are dropped: the missing keys are in its queue, and a resend
// would only lengthen that queue. Devices ask again, except with a conditional request, which therefore passes.
func (e *Edge) HandleKeys(serverName string, payload []byte, writtenAt clock.Time) error {
	source, now := e.ensureServer(serverName), e.options.Clock.Now()
	// Before the first complete batch, a missing room may have members that are about to resume. A report would make
	// the sender switch to a key that they lack. Without one, they request the key when they resume.
	link := e.link.Load()
	hasRosters, hasSealed := link != nil && link.isSynchronized.Load(), false
	err := keyroute.DecodePayload(payload, func(message *pb.KeyRouteMessage) error {
		hasSealed = hasSealed || keyroute.IsSealed(message)
		r := e.findRoom(message.RoomId)
		if r == nil {
			e.refuseMessage(source, message, hasRosters)
			return nil
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		return r.receiveMessage(source, message, true, now)
	})
	// The age of sealed messages is that of their own lane.
	if age := now.Sub(writtenAt); age >= backlogAge && !hasSealed {
		source.backloggedUntil.Store(int64(now.Add(min(age, maxRequestPause))))
	}
	if err != nil {
		return fmt.Errorf("key message from %s: %w", serverName, err)
	}
	return nil
}

// refuseMessage drops a message for a room that this edge lacks. With canReport, a bundle gets a report that confirms no
// recipient, so that its sender does not wait.
func (e *Edge) refuseMessage(source *server, message *pb.KeyRouteMessage, canReport bool) {
	e.metrics.countDrop(dropUnknownCall)
	if canReport && message.Kind == kindBundle && message.ReportId != 0 && event.ValidateRoomID(message.RoomId) == nil {
		e.sendReport(source, &pb.KeyRouteMessage{
			Kind: kindReport, RoomId: message.RoomId, MembershipId: message.MembershipId, ReportId: message.ReportId, Targets: message.Targets,
		}, false)
	}
}

// receiveMessage applies a message of source. canHold says whether it may wait for the roster.
func (r *room) receiveMessage(source *server, message *pb.KeyRouteMessage, canHold bool, now clock.Time) error {
	id := event.MembershipID(message.MembershipId)
	if message.Kind == kindReport {
		r.receiveReport(id, r.findOrigin(source.name), message.ReportId, message.Targets, now)
		return nil
	}
	var author *member
	if keyroute.IsAbbreviated(message) {
		author = r.byPrefix.findMember(r.byHandle, source, id.GetPrefix())
	} else {
		author = r.byID[id]
	}
	switch {
	case author != nil && author.origin.server != source:
		r.edge.metrics.countDrop(dropWrongOrigin)
		return fmt.Errorf("membership %s is at home on %s", id, author.origin.server.name)
	case keyroute.IsSealed(message):
		messageRouter{r}.receiveSealed(author, message, now)
	case author == nil || (message.Kind == kindBundle && !author.isSender):
		if canHold {
			r.holdMessage(id.GetPrefix(), source, message, now)
		} else {
			r.edge.metrics.countDrop(dropAuthorAbsent)
		}
	case !author.limiter.TrySpend(now, computeMessageCost(len(message.Targets)), remoteBurst):
		r.edge.metrics.countDrop(dropRateLimited)
	default:
		r.deliverMessage(author, message, now)
	}
	return nil
}

func (r *room) deliverMessage(author *member, message *pb.KeyRouteMessage, now clock.Time) {
	if message.Kind == kindBundle {
		r.deliverBundle(author, message, now)
	} else {
		r.deliverRequest(author, message, now)
	}
}

func (r *room) deliverBundle(sender *member, bundle *pb.KeyRouteMessage, now clock.Time) {
	var headerBuffer [keyrecord.MaxHeaderSize]byte
	var header []byte
	headerKind, cursor := keyrecord.Plain, keyroute.NewCursor(bundle)
	r.reports.sequence++
	isUnmuting := sender.recordBundle(now)
	isJoinersKey := isUnmuting || now.Sub(sender.addedAt) < joinDuration
	// An Update waits for the report of its first key, so the acknowledgements are not spaced.
	isReportAwaited := isUnmuting && bundle.ReportId != 0 && !bundle.CanDeferReport
	// Just after a link's failover, a rotated key may be close to its deadline, so it must not wait for a batch
	// (P5).
	isOverdue := now.Sub(sender.origin.relinkedAt) < limits.KeyFreshness
	joinerInterval := min(r.getRoundInterval(), maxJoinerInterval)
	isWithinPairRate := sender.bundleLimiter.TrySpend(now, costPerPairKey, pairBurst)
	if isJoinersKey && !isUnmuting && bundle.ReportId != 0 && len(r.byHandle) > maxSmallCallSize {
		// In a large call, a member's replies to later joiners ask for no report.
		r.advanceRoundForFirstKey(sender, now)
	}
	var absentPrefixes []uint64
	for _, prefix := range bundle.Targets {
		kind, ciphertext := cursor.ReadNext()
		if header == nil || kind != headerKind {
			header, headerKind = keyrecord.AppendHeader(headerBuffer[:0], sender.handle, kind, bundle.KeyIndex), kind
		}
		recipient := r.findRecipient(prefix, now)
		switch {
		case recipient == nil:
			absentPrefixes = append(absentPrefixes, prefix)
			r.edge.metrics.countDrop(dropRecipientAbsent)
			continue
		case recipient.lastSequence == r.reports.sequence:
			continue
		case !isWithinPairRate && !recipient.allowKey(sender, now):
			absentPrefixes = append(absentPrefixes, prefix)
			r.edge.metrics.countDrop(dropRateLimited)
			continue
		case now.Sub(recipient.createdAt) < joinDuration && recipient.createdAt >= sender.addedAt:
			recipient.writeBy(max(now, recipient.keysWrittenAt.Add(joinerInterval)), budget.Key, now)
		case isOverdue:
			recipient.writeBy(r.reserveUrgentTime(now), budget.Key, now)
		case isJoinersKey:
			recipient.writeBy(r.reserveUrgentTime(now), budget.Update, now)
		default:
			recipient.writeBy(r.reserveBatchTime(now), budget.Key, now)
		}
		if isReportAwaited {
			recipient.askedAt = 0
		}
		recipient.lastSequence = r.reports.sequence
		recipient.queueKey(header, ciphertext, now)
		recipient.trace.recordKey(sender.prefix)
	}
	r.edge.metrics.deliveredKeys.Add(float64(len(bundle.Targets) - len(absentPrefixes)))
	if bundle.ReportId != 0 {
		r.awaitAcknowledgements(sender, bundle, absentPrefixes, now)
	}
}

// findRecipient returns the outbox of the member with prefix, or nil. It drops an outbox that has had no
// connection for a whole lease, because its device has moved to another edge.
func (r *room) findRecipient(prefix uint64, now clock.Time) *outbox {
	found := r.outboxesByPrefix[prefix]
	if found != nil && found.session == nil && now.Sub(found.activeAt) > changeRetention {
		r.removeOutbox(found, now)
		return nil
	}
	return found
}

// deliverRequest queues a key request for each local sender that it names. It skips a conditional request that the
// sender would not answer.
func (r *room) deliverRequest(requester *member, request *pb.KeyRouteMessage, now clock.Time) {
	for _, prefix := range request.Targets {
		sender := r.outboxesByPrefix[prefix]
		if sender == nil || !sender.isSender || (request.IsConditional && !sender.mayHaveUnconfirmedKey(requester.origin)) {
			continue
		}
		sender.queueRequest(requester.handle, request.IsConditional, now)
	}
}

func (o *outbox) queueRequest(requesterHandle uint32, isConditional bool, now clock.Time) {
	if o.requesters == nil {
		o.requesters = map[uint32]bool{}
	}
	wasConditional, isMerged := o.requesters[requesterHandle]
	o.requesters[requesterHandle] = isConditional && (wasConditional || !isMerged)
	o.writeBy(o.room.reserveBatchTime(now), budget.Update, now)
	o.room.edge.metrics.keyRequests.Inc()
}

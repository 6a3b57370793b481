package keyroute

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/clock"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Endpoint is one connection of a local membership. It is safe for concurrent use.
type Endpoint struct {
	call         *Call
	membershipID event.MembershipID
	connection   Connection
	// clock is the router's. A keep-alive would otherwise miss the cache for the Call.
	clock clock.Clock
	// activeAt is the clock.Time of the attachment, or of the latest keep-alive or acknowledgement.
	activeAt atomic.Int64
	// hasUnconfirmedKey is set once this device has sent a key that no report will confirm.
	hasUnconfirmedKey atomic.Bool

	// mutex guards the fields below, and makes queuing a key atomic with recording its key count.
	mutex sync.Mutex
	// isDetached stops flushes, because the connection may go on with another membership.
	isDetached bool
	// lastBundleID is the bundle that queued the latest key, to skip a repeated recipient.
	lastBundleID uint64
	// unacknowledged is in ascending order of keyCount.
	unacknowledged []unacknowledgedKey
	// urgentReportID is the latest that the device waits for. It numbers its reports in ascending order.
	urgentReportID uint32
	// expectedReports bounds the reports of each server to those that this device asked for.
	expectedReports map[*peer]expectedReports
	// reports (in order of report ID) and requesters wait for the next flush; a keep-alive also sends reports.
	// requesters has, by member handle, whether all its requests were conditional.
	reports       []*pb.DeliveryReport
	requesters    map[uint32]bool
	requestedAt   clock.Time
	flushDelay    time.Duration
	isFlushQueued bool
	// reportCount counts the origins in reports.
	reportCount int
}

// RouteBundle sends each ciphertext of bundle to its recipient, and skips handles that are not in
// the roster. It does not retain bundle.
func (e *Endpoint) RouteBundle(bundle *pb.KeyBundle) error {
	if bundle.GetReportId() == 0 {
		e.hasUnconfirmedKey.Store(true)
	}
	err := validateBundleSize(len(bundle.GetRecipients()), len(bundle.GetCiphertexts()))
	if err == nil {
		err = e.route(bundle.GetRecipients(), bundle, nil)
	}
	if err != nil {
		e.hasUnconfirmedKey.Store(true)
	}
	return err
}

// RouteRequest passes request to the senders that it lists, and skips every other handle.
func (e *Endpoint) RouteRequest(request *pb.KeyRequest) error {
	if err := validateTargetCount(len(request.GetMembers())); err != nil {
		return err
	}
	return e.route(request.GetMembers(), nil, request)
}

func validateTargetCount(targetCount int) error {
	if targetCount > limits.MaxCallSize {
		return apierror.New(pb.ErrorCode_ERROR_CODE_TOO_LARGE, "the message lists %d members, and the limit is %d", targetCount, limits.MaxCallSize)
	}
	return nil
}

func validateBundleSize(recipientCount, ciphertextSize int) error {
	if expected := recipientCount * limits.KeyCiphertextSize; ciphertextSize != expected {
		return apierror.New(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
			"the key bundle has %d bytes of ciphertexts, expected %d for %d recipients", ciphertextSize, expected, recipientCount)
	}
	return validateTargetCount(recipientCount)
}

// route splits bundle or request, of which the other is nil, by the home servers of handles.
func (e *Endpoint) route(handles []uint32, bundle *pb.KeyBundle, request *pb.KeyRequest) error {
	call, router := e.call, e.call.router
	now := router.options.Clock.Now()
	kind, isBundle := pb.KeyRouteKind_KEY_ROUTE_KIND_REQUEST, bundle != nil
	if isBundle {
		kind = pb.KeyRouteKind_KEY_ROUTE_KIND_BUNDLE
	}
	call.mutex.RLock()
	defer call.mutex.RUnlock()
	author := call.table.byID[e.membershipID]
	switch {
	case call.table.isClosed || author == nil || author.endpoint != e:
		return apierror.New(pb.ErrorCode_ERROR_CODE_NOT_IN_CALL, "only a member of the call can send or request keys")
	case isBundle && !author.IsSender:
		return apierror.New(pb.ErrorCode_ERROR_CODE_FORBIDDEN, "a key bundle needs a membership with is_sender set")
	case !author.limiter.allow(now, len(handles), localBurst):
		router.metrics.countDrop(dropRateLimited)
		return apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_RATE_LIMITED, time.Second, "the device sends or requests keys faster than the server allows")
	}

	splitter := router.splitters.Get().(*splitter)
	defer router.splitters.Put(splitter)
	defer splitter.reset()
	for index, handle := range handles {
		target, isPresent := call.table.byHandle[handle]
		if !isPresent || !isBundle && !target.isSender {
			continue
		}
		message := &splitter.getPart(target.home, target.origin).message
		message.Targets = append(message.Targets, target.prefix)
		if isBundle {
			message.Ciphertexts = append(message.Ciphertexts, getCiphertext(bundle.GetCiphertexts(), index)...)
		}
	}
	for _, part := range splitter.usedParts {
		message := &part.message
		message.Kind, message.RoomId, message.MembershipId = kind, call.roomID, e.membershipID[:]
		message.KeyIndex, message.ReportId = bundle.GetKeyIndex(), bundle.GetReportId()
		message.CanDeferReport, message.IsConditional = bundle.GetCanDeferReport(), request.GetIsConditional()
		if message.ReportId != 0 {
			e.expectReport(part.destination, part.origin, message)
		}
		switch {
		case part.destination.isLocal:
			call.deliver(author, message, now, false)
		case !isBundle && !message.IsConditional && now < clock.Time(part.destination.backloggedUntil.Load()):
			router.metrics.countDrop(dropPeerBacklogged)
		default:
			part.destination.send(message)
		}
	}
	return nil
}

// Detach ends the endpoint. It does nothing after another Detach or a later Attach.
func (e *Endpoint) Detach() {
	e.call.Update(func(table *Table) { table.detach(e) })
}

func getCiphertext(ciphertexts []byte, index int) []byte {
	return ciphertexts[index*limits.KeyCiphertextSize:][:limits.KeyCiphertextSize]
}

// splitter is reusable memory for grouping targets by their home server.
type splitter struct {
	// partsByPeer is indexed by peer.index.
	partsByPeer []*part
	usedParts   []*part
}

// part is the share of a bundle or request for one server. It is unused while destination is nil.
type part struct {
	destination *peer
	origin      uint32
	message     pb.KeyRouteMessage
}

func (s *splitter) getPart(destination *peer, origin uint32) *part {
	for len(s.partsByPeer) <= destination.index {
		s.partsByPeer = append(s.partsByPeer, new(part))
	}
	found := s.partsByPeer[destination.index]
	if found.destination == nil {
		found.destination, found.origin = destination, origin
		s.usedParts = append(s.usedParts, found)
	}
	return found
}

func (s *splitter) reset() {
	for _, used := range s.usedParts {
		used.destination, used.message.MembershipId = nil, nil
		used.message.Targets, used.message.Ciphertexts = used.message.Targets[:0], used.message.Ciphertexts[:0]
	}
	s.usedParts = s.usedParts[:0]
}

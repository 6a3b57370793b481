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
	// hasRequested is set by the first key request.
	hasRequested atomic.Bool
	connection   Connection

	// mutex guards the fields below, and makes queuing a key atomic with recording its key count.
	mutex sync.Mutex
	// isDetached stops flushes, because the connection may go on with another membership.
	isDetached bool
	// lastBundleID is the bundle that queued the latest key, to skip a repeated recipient.
	lastBundleID uint64
	// unacknowledged is in ascending order of keyCount.
	unacknowledged []unacknowledgedKey
	// isSlow is set once the device has acknowledged a key after the timeout of its report.
	isSlow bool
	// expectedReports bounds the reports of each server to those that this device asked for.
	expectedReports map[*peer]expectedReports
	// reports (origin handles by report ID) and requesters (member handles) wait for the next flush.
	reports       map[uint32][]uint32
	requesters    map[uint32]struct{}
	requestedAt   clock.Time
	flushDelay    time.Duration
	isFlushQueued bool
}

// RouteBundle sends each ciphertext of bundle to its recipient, and skips handles that are not in
// the roster. It does not retain bundle.
func (e *Endpoint) RouteBundle(bundle *pb.KeyBundle) error {
	if err := validateBundleSize(len(bundle.GetRecipients()), len(bundle.GetCiphertexts())); err != nil {
		return err
	}
	return e.route(bundle.GetRecipients(), bundle.GetCiphertexts(), pb.KeyRouteKind_KEY_ROUTE_KIND_BUNDLE, bundle.GetKeyIndex(), bundle.GetReportId())
}

// RouteRequest passes request to the senders that it lists, and skips every other handle.
func (e *Endpoint) RouteRequest(request *pb.KeyRequest) error {
	if err := validateTargetCount(len(request.GetMembers())); err != nil {
		return err
	}
	return e.route(request.GetMembers(), nil, pb.KeyRouteKind_KEY_ROUTE_KIND_REQUEST, 0, 0)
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

// route splits a bundle or a request by the home server of its targets.
func (e *Endpoint) route(handles []uint32, ciphertexts []byte, kind pb.KeyRouteKind, keyIndex uint64, reportID uint32) error {
	call, router := e.call, e.call.router
	now := router.options.Clock.Now()
	isBundle := kind == pb.KeyRouteKind_KEY_ROUTE_KIND_BUNDLE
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
			message.Ciphertexts = append(message.Ciphertexts, getCiphertext(ciphertexts, index)...)
		}
	}
	isLaterRequest := !isBundle && e.hasRequested.Swap(true)
	for _, part := range splitter.usedParts {
		message := &part.message
		message.Kind, message.RoomId, message.MembershipId = kind, call.roomID, e.membershipID[:]
		message.KeyIndex, message.ReportId = keyIndex, reportID
		if reportID != 0 {
			e.expectReport(part.destination, part.origin)
		}
		switch {
		case part.destination.isLocal:
			call.deliver(author, message, now, false)
		case isLaterRequest && now < clock.Time(part.destination.backloggedUntil.Load()):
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

package edge

import (
	"sync/atomic"
	"time"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// A request goes to the core when the link's window has capacity, and waits in the link's queue until then. Its connection is
// read meanwhile. Opens and keep-alives never wait.

const (
	// overloadRequestWait is the wait of any request from which the edge is overloaded.
	overloadRequestWait = time.Second
	// maxSessionBacklogLength is the waiting requests of one session from which its connection is not read. An SDK has one or two.
	maxSessionBacklogLength = 32
)

// maxRequestWaits has the wait after which a retryable request is shed. P5: a joiner has its keys or a retry hint within 10 s.
// They are no shorter, because a retry costs more than a wait, and the backlog of a failover or an outage usually ends sooner.
var maxRequestWaits = [requestClassCount]time.Duration{rejoinClass: 5 * time.Second, newWorkClass: 3 * time.Second}

// maxRetryHints is shorter for rejoins. Their hints follow a rate that late peers may have lowered tenfold for a few seconds, and the
// core must not be idle afterwards while members are out of their calls.
var maxRetryHints = [requestClassCount]time.Duration{rejoinClass: 1500 * time.Millisecond, newWorkClass: maxRetryDelay}

var errSuperseded = apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, coreRetryDelay,
	"the server is overloaded, and a later request of the connection has replaced this one")

// drainRate measures the requests that the core handles, between the calls of checkBacklog.
type drainRate struct {
	handledCount uint64
	// perSecond is a moving average.
	perSecond float64
	// retryAt has, for each class, the clock.Time of the last retry that was suggested.
	retryAt [requestClassCount]atomic.Int64
}

// sendRequest passes a request of device to the core or queues it, without blocking.
func (l *Link) sendRequest(device *pb.SessionOpen, input *pb.SessionInput, class requestClass) {
	now := l.edge.options.Clock.Now()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	// The queue has only requests for which the window has no capacity, and so none that this one would wrongly pass.
	if l.window.hasCapacity(class) && l.queue.bySession[input.Session] == nil {
		l.window.recordRequest(class, now)
		l.addInput(input)
		return
	}
	// Joiners who give up in an overload would otherwise have their joins admitted with the priority of their leaves.
	backlog, refused := l.queue.addRequest(waitingRequest{input, class}, l.edge.overload.isOverloaded.Load(), now)
	if id, isValid := computeJoinID(device, input.GetRequest().GetJoin()); isValid {
		backlog.membershipID = &id
		if class == resumeClass {
			l.addNamedKeepAlive(&id, clock.Time(input.WrittenAtUs))
		}
	}
	if len(refused) > 0 {
		go l.refuseRequests(refused, func() error { return errSuperseded }) // The caller holds the session's mutex.
	}
}

// waitForSessionCapacity returns when session has fewer than maxSessionBacklogLength waiting requests, or the link is closed.
func (l *Link) waitForSessionCapacity(session uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for l.edge.link.Load() == l && l.queue.bySession[session] != nil && len(l.queue.bySession[session].requests) >= maxSessionBacklogLength {
		l.dequeued.Wait()
	}
}

// computeJoinID returns the membership that join names. The ID includes the authenticated user and device. join may be nil.
func computeJoinID(device *pb.SessionOpen, join *pb.Join) (id event.MembershipID, isValid bool) {
	if len(join.GetPublicKey()) != event.PublicKeySize || event.ValidateRoomID(join.RoomId) != nil {
		return id, false
	}
	return event.ComputeMembershipID(join.RoomId, device.UserId, device.DeviceId, join.PublicKey), true
}

// sendClose ends a session after its waiting leaves and resumes, and drops its other requests.
func (l *Link) sendClose(session uint64) {
	now := l.edge.options.Clock.Now()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if isDeferred := l.queue.closeSession(session, now); !isDeferred {
		l.addInput(newCloseInput(session))
	}
}

func newCloseInput(session uint64) *pb.SessionInput {
	return &pb.SessionInput{Session: session, Body: &pb.SessionInput_Close{Close: &pb.SessionClose{}}}
}

// AcknowledgeRequests takes the number of this link's requests that the core has handled, whether or not it has answered them.
func (l *Link) AcknowledgeRequests(handledCount uint64) {
	now := l.edge.options.Clock.Now()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.window.acknowledgeRequests(handledCount, now)
	l.fillWindow(now)
}

func (l *Link) setResumeWindowSize(size int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.window.resumeSize = size
	l.fillWindow(l.edge.options.Clock.Now())
}

// fillWindow needs l.mutex.
func (l *Link) fillWindow(now clock.Time) {
	l.dequeued.Broadcast()
	for next := l.queue.findNextBacklog(&l.window); next != nil; next = l.queue.findNextBacklog(&l.window) {
		request, needsClose := l.queue.takeRequest(next, now)
		input := request.input
		if err := l.checkRequestAge(request, next.membershipID, now); err != nil {
			go l.refuseRequests([]waitingRequest{request}, func() error { return err })
		} else {
			l.window.recordRequest(request.class, now)
			l.addInput(input)
		}
		if needsClose {
			l.addInput(newCloseInput(input.Session))
		}
	}
}

// checkRequestAge refuses a request that leaves the queue too long after its device wrote it. P5: the network and this node's readers
// delay a storm of rejoins by seconds before the queue. membershipID is that of the request's backlog.
func (l *Link) checkRequestAge(request waitingRequest, membershipID *event.MembershipID, now clock.Time) error {
	age := now.Sub(clock.Time(request.input.WrittenAtUs))
	switch {
	case request.input.GetRequest().GetJoin().GetIsMove() && age > maxMoveAge:
		return errLateMove
	case request.class == rejoinClass && age > maxRequestWaits[rejoinClass] && l.edge.overload.isOverloaded.Load() &&
		(membershipID == nil || !l.edge.leases.hasLease(*membershipID)):
		l.edge.metrics.shedJoins.Inc()
		return apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, coreRetryDelay,
			"server %s is overloaded: the rejoin has waited over %v for the network and the event loop", l.edge.self.name, maxRequestWaits[rejoinClass])
	}
	return nil
}

// checkBacklog must be called in each overloadCheckInterval. It sheds the requests that have exceeded maxRequestWaits, and
// returns the longest wait of any request and of a resume.
func (l *Link) checkBacklog(now clock.Time) (longestWait, resumeWait time.Duration) {
	l.mutex.Lock()
	for class := range requestClassCount {
		longestWait = max(longestWait, l.queue.getWait(class, now))
	}
	resumeWait = l.queue.getWait(resumeClass, now)
	latestRate := float64(l.window.handledCount-l.drain.handledCount) / overloadCheckInterval.Seconds()
	l.drain.handledCount, l.drain.perSecond = l.window.handledCount, (3*l.drain.perSecond+latestRate)/4
	requestDuration := time.Duration(float64(time.Second) / max(l.drain.perSecond, 1))
	l.mutex.Unlock()
	l.shedRequests(rejoinClass, requestDuration, now)
	l.shedRequests(newWorkClass, requestDuration, now)
	return longestWait, resumeWait
}

// shedRequests refuses the requests of class that have waited too long, which costs the core nothing. Their retries follow the
// waiting requests of higher classes, at twice the core's rate, since an SDK adds up to half of a hint and the core must not be idle.
func (l *Link) shedRequests(class requestClass, requestDuration time.Duration, now clock.Time) {
	maxWait := maxRequestWaits[class]
	if l.takeover.hasDeferredRooms.Load() {
		maxWait = maxRequestWaits[rejoinClass] // A failover's resumes end by themselves, and a retry would wait behind later joins.
	}
	l.mutex.Lock()
	expired := l.queue.removeExpiredRequests(class, now.Add(-maxWait), now, l.edge.leases.hasLease)
	l.dequeued.Broadcast()
	minDelay := coreRetryDelay
	for higher := range class {
		minDelay += requestDuration * time.Duration(l.queue.byClass[higher].Len())
	}
	l.mutex.Unlock()
	l.refuseRequests(expired, func() error {
		l.edge.metrics.shedJoins.Inc()
		delay, _ := reserveSlot(&l.drain.retryAt[class], now, requestDuration/2, maxRetryHints[class])
		return apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, min(minDelay+delay, maxRetryHints[class]),
			"server %s is overloaded: the request has waited %v for the event loop", l.edge.self.name, maxWait)
	})
}

// refuseRequests answers requests as the core would. The caller must hold no mutex.
func (l *Link) refuseRequests(requests []waitingRequest, createCause func() error) {
	for _, refused := range requests {
		if open := l.edge.findSession(refused.input.Session); open != nil {
			open.applyReply(&pb.Reply{RequestId: refused.input.GetRequest().RequestId, Result: &pb.Reply_Error{Error: apierror.Encode(createCause())}})
		}
	}
}

// classifyRequest needs s.mutex.
func (s *session) classifyRequest(link *Link, request *pb.ClientMessage) requestClass {
	switch join := request.GetJoin(); {
	case request.GetLeave() != nil:
		return leaveClass
	case join == nil:
		return newWorkClass
	case join.IsResume && link.isSynchronized.Load() && s.hasLostLease(join):
		return expiredResumeClass
	case join.IsResume || s.repeatsJoin(join):
		return resumeClass
	case join.IsRejoin && !s.isJoinAdmittedAsNew:
		return rejoinClass
	}
	return newWorkClass
}

// hasLostLease reports whether both the device and the lease replica consider the lease of resume to be over.
func (s *session) hasLostLease(resume *pb.Join) bool {
	if time.Duration(resume.LeaseAgeMs)*time.Millisecond < limits.LeaseDelay {
		return false
	}
	id, _ := computeJoinID(s.device, resume) // The replica has no zero ID.
	return !s.edge.leases.hasLease(id)
}

// repeatsJoin reports whether join names a membership that exists, whose device then lost its connection before the snapshot.
// After a restart only the lease replica has it.
func (s *session) repeatsJoin(join *pb.Join) bool {
	id, isValid := computeJoinID(s.device, join)
	if !isValid || s.edge.leases.hasLease(id) {
		return isValid
	}
	r := s.edge.findRoom(join.RoomId)
	if r == nil {
		return false
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.byID[id] != nil
}

func (r *leaseReplica) hasLease(id event.MembershipID) bool {
	_, isKnown := LeaseReader{r}.FindKeepAlive(id)
	return isKnown
}

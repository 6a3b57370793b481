package edge

import (
	"container/list"
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// requestClass is the priority of a request that waits for the window, highest first.
type requestClass uint8

const (
	leaveClass requestClass = iota
	// resumeClass has every Join of a membership that may be live.
	resumeClass
	// expiredResumeClass has the resumes whose refusal begins a rejoin (P6). They must not delay those of live members.
	expiredResumeClass
	rejoinClass
	// newWorkClass has first joins, updates and lobbies.
	newWorkClass
	requestClassCount
)

// waitingRequest is a request of one session.
type waitingRequest struct {
	input *pb.SessionInput
	class requestClass
}

// isRetryable reports whether the request may be refused without a decision of the core.
func (r waitingRequest) isRetryable() bool { return r.class >= rejoinClass }

// sessionBacklog has the waiting requests of one session, in their order. It waits in the highest of their classes.
type sessionBacklog struct {
	session  uint64
	requests []waitingRequest
	// membershipID is nil, or that of the session's last waiting Join.
	membershipID *event.MembershipID
	// isClosed is set if the session's Close follows the last request.
	isClosed bool

	class    requestClass
	queuedAt clock.Time
	element  *list.Element
}

// requestQueue has the requests that wait for the window. Its size is bounded by the edge's connections. The zero value is empty.
type requestQueue struct {
	bySession map[uint64]*sessionBacklog
	// byClass has the same backlogs, in the order of their queuedAt.
	byClass [requestClassCount]list.List
}

func (q *requestQueue) isEmpty() bool { return len(q.bySession) == 0 }

// addRequest with replacesLower returns the session's retryable requests of a lower class, which it removes. Any that remain get
// the priority of added.
func (q *requestQueue) addRequest(added waitingRequest, replacesLower bool, now clock.Time) (backlog *sessionBacklog, refused []waitingRequest) {
	backlog = q.bySession[added.input.Session]
	if backlog == nil {
		backlog = &sessionBacklog{session: added.input.Session}
		if q.bySession == nil {
			q.bySession = map[uint64]*sessionBacklog{}
		}
		q.bySession[backlog.session] = backlog
	}
	if replacesLower {
		refused = backlog.removeRequests(func(earlier waitingRequest) bool { return earlier.isRetryable() && earlier.class > added.class })
	}
	backlog.requests = append(backlog.requests, added)
	q.updateBacklog(backlog, now)
	return backlog, refused
}

// findNextBacklog returns the oldest backlog of the highest class whose first request window admits, or nil. The requests
// before a leave may also use its slots.
func (q *requestQueue) findNextBacklog(window *requestWindow) *sessionBacklog {
	for class := range requestClassCount {
		oldest := q.getOldestBacklog(class)
		if oldest != nil && (window.hasCapacity(oldest.requests[0].class) || class == leaveClass && window.hasCapacity(leaveClass)) {
			return oldest
		}
	}
	return nil
}

// takeRequest removes the first request of backlog. needsClose is set if its session's Close must follow it.
func (q *requestQueue) takeRequest(backlog *sessionBacklog, now clock.Time) (request waitingRequest, needsClose bool) {
	request, backlog.requests = backlog.requests[0], backlog.requests[1:]
	q.unlinkBacklog(backlog) // Its next request waits for the other sessions.
	q.updateBacklog(backlog, now)
	return request, backlog.isClosed && len(backlog.requests) == 0
}

// closeSession drops all but the session's leaves and resumes, and reports whether its Close must wait for those. A resume still confirms
// its membership after a restart (P6), unless more wait than a server has devices.
func (q *requestQueue) closeSession(session uint64, now clock.Time) (isDeferred bool) {
	backlog := q.bySession[session]
	if backlog == nil {
		return false
	}
	backlog.isClosed = true
	lastKeptClass := resumeClass
	if q.byClass[resumeClass].Len() > maxPendingResumeCount {
		lastKeptClass = leaveClass
	}
	backlog.removeRequests(func(request waitingRequest) bool { return request.class > lastKeptClass })
	q.updateBacklog(backlog, now)
	return len(backlog.requests) > 0
}

// removeExpiredRequests returns the requests of the backlogs that have waited in a retryable class since before deadline. A Join
// whose lease has become known meanwhile moves to resumeClass instead, since a retry hint could outlast that lease (P6).
func (q *requestQueue) removeExpiredRequests(class requestClass, deadline, now clock.Time, hasLease func(event.MembershipID) bool) (expired []waitingRequest) {
	for oldest := q.getOldestBacklog(class); oldest != nil && oldest.queuedAt < deadline; oldest = q.getOldestBacklog(class) {
		isMember := oldest.membershipID != nil && hasLease(*oldest.membershipID)
		expired = append(expired, oldest.removeRequests(func(request waitingRequest) bool { return !isMember || request.input.GetRequest().GetJoin() == nil })...)
		for index := range oldest.requests {
			oldest.requests[index].class = resumeClass
		}
		q.updateBacklog(oldest, now)
	}
	return expired
}

// getWait returns how long the oldest backlog of class has waited.
func (q *requestQueue) getWait(class requestClass, now clock.Time) time.Duration {
	if oldest := q.getOldestBacklog(class); oldest != nil {
		return now.Sub(oldest.queuedAt)
	}
	return 0
}

func (q *requestQueue) getOldestBacklog(class requestClass) *sessionBacklog {
	if first := q.byClass[class].Front(); first != nil {
		return first.Value.(*sessionBacklog)
	}
	return nil
}

// updateBacklog follows each change of backlog.requests. It deletes an empty backlog, and moves any other to its class.
func (q *requestQueue) updateBacklog(backlog *sessionBacklog, now clock.Time) {
	class := requestClassCount
	for _, request := range backlog.requests {
		class = min(class, request.class)
	}
	if backlog.element != nil && class == backlog.class {
		return
	}
	q.unlinkBacklog(backlog)
	if len(backlog.requests) > 0 {
		backlog.class, backlog.queuedAt, backlog.element = class, now, q.byClass[class].PushBack(backlog)
	} else if delete(q.bySession, backlog.session); q.isEmpty() {
		q.bySession = nil // An emptied map keeps its capacity.
	}
}

func (q *requestQueue) unlinkBacklog(backlog *sessionBacklog) {
	if backlog.element != nil {
		q.byClass[backlog.class].Remove(backlog.element)
		backlog.element = nil
	}
}

func (b *sessionBacklog) removeRequests(isRemoved func(waitingRequest) bool) (removed []waitingRequest) {
	b.requests = slices.DeleteFunc(b.requests, func(request waitingRequest) bool {
		if !isRemoved(request) {
			return false
		}
		removed = append(removed, request)
		return true
	})
	return removed
}

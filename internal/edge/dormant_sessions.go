package edge

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// A session that was attached under an earlier core is dormant until the edge resumes it at the present one. It gets its roster
// and keys as before, and its keep-alives name its membership. It is resumed when its device sends a request, when
// its member is removed, and otherwise in the background. So a takeover queues no resumes ahead of new joins.
const (
	// maxDormantLeaseAge is the age of the lease replica from which a new link resumes every session at once. P6: the new core
	// may fire leases before it gets their keep-alives, so it is below limits.MaxHandoverAge.
	maxDormantLeaseAge = limits.MaxHandoverAge - time.Second
	// The background resumes 500 sessions a second. All edges do so at once, while the joins of the failover catch up.
	resumeGroupSize, resumeInterval = 10, 20 * time.Millisecond
	// It waits while the group that began resumeWindowSize sessions ago has no answer, so that it adds little to a backlog of the core.
	resumeWindowSize = 10 * resumeGroupSize
)

var errDisplaced = apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, 0, "the membership has moved to another connection")

// dormantSessions belongs to one Link. It is safe for concurrent use.
type dormantSessions struct {
	link *Link
	// isAllowed is unset once the link has no dormant session, and isResuming is set once the background has begun.
	isAllowed, isResuming atomic.Bool
}

// start passes each session to the core, or its last keep-alive if no core has applied that.
func (d *dormantSessions) start() {
	for _, open := range d.link.edge.listSessions() {
		open.mutex.Lock()
		if !open.isDormantOn(d.link) {
			open.ensureLink()
		} else if open.keepAliveAt > open.outbox.getLeaseStartTime() {
			open.sendKeepAlive(open.keepAliveAt)
		}
		open.mutex.Unlock()
	}
}

// observeBatch precedes each batch of the core. A core in a grace period needs every resume at once.
func (d *dormantSessions) observeBatch(batch *pb.CoreBatch) {
	isReceipt := batch.DeviceCount == 0 && !batch.IsComplete
	switch {
	case isReceipt || !d.isAllowed.Load():
	case !batch.AcceptsDormantSessions:
		d.isAllowed.Store(false)
		resumeSessions(d.link.edge.listSessions())
	case !batch.HasDeferredRooms && !d.isResuming.Swap(true):
		sessions := d.link.edge.listSessions()
		slices.Reverse(sessions) // Only the newest memberships can still compete with another Join of their devices.
		d.scheduleResumes(sessions, 0, 0)
	}
}

// scheduleResumes continues after the first resumedCount of sessions.
func (d *dormantSessions) scheduleResumes(sessions []*session, resumedCount int, delay time.Duration) {
	e := d.link.edge
	clock.AfterFunc(e.options.Clock, delay, func() {
		if e.link.Load() != d.link {
			return
		}
		if resumedCount < resumeWindowSize || slices.ContainsFunc(sessions[resumedCount-resumeWindowSize:][:resumeGroupSize], (*session).hasNoPendingResume) {
			group := sessions[resumedCount:min(resumedCount+resumeGroupSize, len(sessions))]
			resumeSessions(group)
			resumedCount += len(group)
		}
		if resumedCount < len(sessions) {
			d.scheduleResumes(sessions, resumedCount, resumeInterval)
		} else {
			d.isAllowed.Store(false)
		}
	})
}

func (s *session) hasNoPendingResume() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return !s.isReattaching || s.isClosed
}

// resumeRemovedMembers precedes update, so that the core tells those devices why their memberships have ended. With isComplete,
// update lists the whole roster.
func (d *dormantSessions) resumeRemovedMembers(r *room, update *pb.RoomUpdate, isComplete bool) {
	if d.isAllowed.Load() && (len(update.Removals) > 0 || isComplete && !update.HasSameEntries) {
		resumeSessions(r.listRemovedSessions(update, isComplete))
	}
}

func (r *room) listRemovedSessions(update *pb.RoomUpdate, isComplete bool) (sessions []*session) {
	isKept := make(map[string]bool, len(update.Entries)+len(update.Removals))
	for _, removal := range update.Removals {
		isKept[string(removal.MembershipId)] = false
	}
	for _, entry := range update.Entries {
		isKept[string(entry.MembershipId)] = true
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, own := range r.outboxes {
		if isListed, isNamed := isKept[string(own.id[:])]; own.session != nil && !isListed && (isNamed || isComplete) {
			sessions = append(sessions, own.session)
		}
	}
	return sessions
}

func resumeSessions(sessions []*session) {
	for _, open := range sessions {
		open.mutex.Lock()
		open.ensureLink()
		open.mutex.Unlock()
	}
}

// isDormantOn needs s.mutex.
func (s *session) isDormantOn(link *Link) bool {
	return link != nil && link != s.link && s.outbox != nil && link.dormant.isAllowed.Load()
}

// sendKeepAlive needs s.mutex.
func (s *session) sendKeepAlive(writtenAt clock.Time) {
	if link := s.edge.link.Load(); s.isDormantOn(link) {
		link.mutex.Lock()
		defer link.mutex.Unlock()
		link.addNamedKeepAlive(&s.outbox.id, writtenAt)
	} else if link := s.ensureLink(); link != nil {
		link.sendKeepAlive(s.number, s.findJoiningID(), writtenAt)
	}
}

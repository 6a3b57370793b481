package edge

import (
	"cmp"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/budget"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// maxLeaseLag is how much older than the core's the keep-alive time that a device knows may be, before the
	// device gets an extra write. The answer to a keep-alive reports the previous keep-alive, so only a late one
	// exceeds this.
	maxLeaseLag = limits.KeepAliveInterval + 500*time.Millisecond
	// leaseWriteDelay delays that extra write, so that it can merge with another.
	leaseWriteDelay = 200 * time.Millisecond
)

// leaseReplica has the leases of all the server's memberships, on the edge's clock. It is safe for concurrent use.
type leaseReplica struct {
	// finalizedAt is the clock.Time of the last update by a core that had every lease.
	finalizedAt atomic.Int64
	// graceEndsAt is the clock.Time at which the last grace period ends.
	graceEndsAt atomic.Int64

	mutex sync.Mutex // guards the fields below
	byID  map[event.MembershipID]*replicatedLease
	// unlistedKeepAlives has the keep-alives of the resumes that byID lacks, as after a restart, until a core has listed every lease.
	unlistedKeepAlives map[event.MembershipID]clock.Time
	// timeline is the last LeaseUpdate without its leases, or nil.
	timeline *pb.LeaseUpdate
	// linkCount counts the links to a core.
	linkCount uint32
}

// replicatedLease is shared by the replica and an outbox, so that neither takes the other's lock for a keep-alive.
type replicatedLease struct {
	// keepAliveAt is the clock.Time of Lease.keep_alive_at_us, and sentKeepAliveAt the latest that this edge has written to the device.
	keepAliveAt, sentKeepAliveAt atomic.Int64
	// receivedKeepAliveAt is the clock.Time of the latest that any edge is known to have received, which no core may have applied.
	receivedKeepAliveAt atomic.Int64
	// hasLocalKeepAlive is set once this edge has received one itself.
	hasLocalKeepAlive atomic.Bool
	// outbox is nil unless the membership has one on this edge.
	outbox atomic.Pointer[outbox]
	// linkCount is that of the replica at the lease's last update. The replica's mutex guards it.
	linkCount uint32
}

func (l *replicatedLease) isLagging() bool {
	return clock.Time(l.keepAliveAt.Load()).Sub(clock.Time(l.sentKeepAliveAt.Load())) > maxLeaseLag
}

func (l *replicatedLease) recordKeepAlive(writtenAtUs int64) {
	for known := l.receivedKeepAliveAt.Load(); known < writtenAtUs; known = l.receivedKeepAliveAt.Load() {
		l.receivedKeepAliveAt.CompareAndSwap(known, writtenAtUs)
	}
}

func (l *replicatedLease) recordLocalKeepAlive(writtenAt clock.Time) {
	l.hasLocalKeepAlive.Store(true)
	l.recordKeepAlive(int64(writtenAt))
}

// getKeepAliveTime with includesReceived counts the keep-alives that no core has applied.
func (l *replicatedLease) getKeepAliveTime(includesReceived bool) int64 {
	keepAliveAt := l.keepAliveAt.Load()
	// Zero is a membership that has not resumed, which only a core may change.
	if includesReceived && keepAliveAt != 0 {
		return max(keepAliveAt, l.receivedKeepAliveAt.Load())
	}
	return keepAliveAt
}

// recordKeepAlive records writtenAt in the lease of the membership that s has or is resuming. The ID includes the
// authenticated user and device, so a resume can name no other lease. The caller must hold s.mutex.
func (s *session) recordKeepAlive(writtenAt clock.Time) {
	if s.isResuming {
		if id, isValid := computeJoinID(s.device, s.join.GetJoin()); isValid {
			s.edge.leases.recordResumeKeepAlive(id, writtenAt)
			return
		}
	}
	if own := s.outbox; own != nil {
		own.room.mutex.Lock()
		defer own.room.mutex.Unlock()
		own.lease.recordLocalKeepAlive(writtenAt)
	}
}

func (r *leaseReplica) recordResumeKeepAlive(id event.MembershipID, writtenAt clock.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if found := r.byID[id]; found != nil {
		found.recordLocalKeepAlive(writtenAt)
	} else if previous, isKnown := r.unlistedKeepAlives[id]; isKnown || len(r.unlistedKeepAlives) < maxPendingResumeCount {
		if r.unlistedKeepAlives == nil {
			r.unlistedKeepAlives = map[event.MembershipID]clock.Time{}
		}
		r.unlistedKeepAlives[id] = max(previous, writtenAt)
	}
}

// takeKeepAliveTime returns the keep_alive_at_us of a snapshot or a delta. It needs the room's mutex.
//
// A keep-alive that the edge has received in time extends the lease by up to limits.LossCredit before the core has it: the core either
// gets it, or grants that credit for the loss of this edge. Without that, the device's proof of its lease would age for two
// keep-alive intervals, and not last through a disk loss with an outage of 12 s (P6).
func (o *outbox) takeKeepAliveTime(isResynchronizing bool) uint64 {
	keepAliveAt, sentAt := o.lease.keepAliveAt.Load(), o.lease.sentKeepAliveAt.Load()
	o.lease.sentKeepAliveAt.Store(max(keepAliveAt, sentAt))
	if receivedAt := o.lease.receivedKeepAliveAt.Load(); receivedAt > keepAliveAt && keepAliveAt != 0 &&
		o.room.edge.options.Clock.Now().Sub(clock.Time(keepAliveAt)) < limits.LeaseDelay-limits.MaxHandoverAge {
		return uint64(min(clock.Time(receivedAt), clock.Time(keepAliveAt).Add(limits.LossCredit)))
	}
	if keepAliveAt <= sentAt && !isResynchronizing {
		return 0
	}
	return uint64(keepAliveAt)
}

// getLeaseStartTime returns the last keep-alive that any core has applied. It takes the room's mutex.
func (o *outbox) getLeaseStartTime() clock.Time {
	o.room.mutex.Lock()
	defer o.room.mutex.Unlock()
	return clock.Time(max(o.lease.keepAliveAt.Load(), o.lease.sentKeepAliveAt.Load()))
}

// findLease returns the lease of a membership, or an empty one if it is unknown.
func (r *leaseReplica) findLease(id event.MembershipID) *replicatedLease {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if found := r.byID[id]; found != nil {
		return found
	}
	return &replicatedLease{}
}

// applyUpdate applies the core's lease changes, and returns the outboxes whose devices now lag by more than
// maxLeaseLag. Unless isCurrent, the core lacks some leases and their keep-alives, so the replica keeps its age.
func (r *leaseReplica) applyUpdate(update *pb.LeaseUpdate, isCurrent bool, convertTime func(clock.Time) clock.Time) (lagging []*outbox) {
	convert := func(coreTimeUs int64) int64 { return int64(convertTime(clock.Time(coreTimeUs))) }
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.byID == nil {
		r.byID = make(map[event.MembershipID]*replicatedLease, len(update.Leases))
	}
	for _, stated := range update.Leases {
		id := event.MembershipID(stated.MembershipId)
		if stated.HasEnded {
			delete(r.byID, id)
			continue
		}
		changed := r.byID[id]
		if changed == nil {
			changed = &replicatedLease{}
			r.byID[id] = changed
			if writtenAt, isReceived := r.unlistedKeepAlives[id]; isReceived {
				changed.recordLocalKeepAlive(writtenAt)
				delete(r.unlistedKeepAlives, id)
			}
		}
		changed.linkCount = r.linkCount
		changed.keepAliveAt.Store(convert(stated.KeepAliveAtUs))
		if own := changed.outbox.Load(); own != nil && changed.isLagging() {
			lagging = append(lagging, own)
		}
	}
	if isCurrent {
		r.finalizedAt.Store(convert(update.AsOfUs))
		r.unlistedKeepAlives = nil
	}
	r.timeline = &pb.LeaseUpdate{
		AsOfUs: r.finalizedAt.Load(), StartedAtUs: convert(update.StartedAtUs), RenewedAtUs: convert(update.RenewedAtUs),
		GraceStartedAtUs: convert(update.GraceStartedAtUs), GraceDurationUs: update.GraceDurationUs, IsGraceAfterFailovers: update.IsGraceAfterFailovers,
	}
	r.graceEndsAt.Store(r.timeline.GraceStartedAtUs + r.timeline.GraceDurationUs)
	return lagging
}

// beginListing precedes a new link, whose core lists every lease once.
func (r *leaseReplica) beginListing() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.linkCount++
}

// deleteUnlisted deletes the leases whose end the edge has missed.
func (r *leaseReplica) deleteUnlisted() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	maps.DeleteFunc(r.byID, func(_ event.MembershipID, listed *replicatedLease) bool { return listed.linkCount != r.linkCount })
}

// LeaseReader gives a new leader on this node single leases of the replica. It is safe for concurrent use.
type LeaseReader struct{ replica *leaseReplica }

// ReadLeases returns the replica's times without its leases, and a reader of those. The times are nil before the first update.
func (e *Edge) ReadLeases() (*pb.LeaseUpdate, LeaseReader) {
	e.leases.mutex.Lock()
	defer e.leases.mutex.Unlock()
	return proto.CloneOf(e.leases.timeline), LeaseReader{&e.leases}
}

// FindKeepAlive returns the Lease.keep_alive_at_us of a membership.
func (r LeaseReader) FindKeepAlive(id event.MembershipID) (keepAliveAt clock.Time, isKnown bool) {
	r.replica.mutex.Lock()
	defer r.replica.mutex.Unlock()
	if found := r.replica.byID[id]; found != nil {
		return clock.Time(found.keepAliveAt.Load()), true
	}
	return 0, false
}

// CountLeases returns the size of the replica.
func (r LeaseReader) CountLeases() int {
	r.replica.mutex.Lock()
	defer r.replica.mutex.Unlock()
	return len(r.replica.byID)
}

// applyLeases applies the LeaseUpdate of a batch, which may be nil, and schedules writes to the devices that lag.
func (e *Edge) applyLeases(update *pb.LeaseUpdate, isCurrent bool, convertTime func(clock.Time) clock.Time) {
	if update == nil {
		return
	}
	now := e.options.Clock.Now()
	for _, own := range e.leases.applyUpdate(update, isCurrent, convertTime) {
		own.room.mutex.Lock()
		own.writeBy(now.Add(leaseWriteDelay), budget.Update, now)
		own.room.mutex.Unlock()
	}
	e.lapsed.restoreMembers(&e.leases, now)
}

// DescribeLeases returns the complete replica, from which a new leader on this node continues. It returns nil if the
// replica is older than maxAge. Beyond limits.MaxHandoverAge, it includes the keep-alives that no core has applied.
func (e *Edge) DescribeLeases(maxAge time.Duration) *pb.LeaseUpdate {
	described := e.leases.describeLeases(e.GetLeaseReplicaAge() > limits.MaxHandoverAge, nil)
	if e.options.Clock.Now().Sub(clock.Time(described.GetAsOfUs())) > maxAge {
		return nil
	}
	return described
}

// DescribeKeepAlives returns the leases of the devices whose keep-alives this edge has received itself. Each node asks each other one,
// so whole replicas would cost the square of the nodes' count.
func (e *Edge) DescribeKeepAlives() *pb.LeaseUpdate {
	e.leases.mutex.Lock()
	unlisted := maps.Clone(e.leases.unlistedKeepAlives)
	e.leases.mutex.Unlock()
	described := cmp.Or(e.leases.describeLeases(true, func(listed *replicatedLease) bool { return listed.hasLocalKeepAlive.Load() }), &pb.LeaseUpdate{})
	for id, writtenAt := range unlisted {
		described.Leases = append(described.Leases, &pb.Lease{MembershipId: id[:], KeepAliveAtUs: int64(writtenAt)})
	}
	return described
}

// GetLeaseReplicaAge returns the time since a core made the last update of the replica.
func (e *Edge) GetLeaseReplicaAge() time.Duration {
	return e.options.Clock.Now().Sub(clock.Time(e.leases.finalizedAt.Load()))
}

// MergeKeepAlives records the keep-alives in another edge's result of DescribeLeases or DescribeKeepAlives, which may be nil.
func (e *Edge) MergeKeepAlives(described *pb.LeaseUpdate) {
	for _, listed := range described.GetLeases() {
		e.leases.findLease(event.MembershipID(listed.MembershipId)).recordKeepAlive(listed.KeepAliveAtUs)
	}
}

// ConvertLeases returns another edge's result of DescribeLeases on the clock of convertTime.
func ConvertLeases(described *pb.LeaseUpdate, convertTime func(clock.Time) clock.Time) *pb.LeaseUpdate {
	var replica leaseReplica
	replica.applyUpdate(described, true, convertTime)
	return replica.describeLeases(false, nil)
}

// describeLeases returns nil before the first update. isSelected may be nil, which selects all.
func (r *leaseReplica) describeLeases(includesReceived bool, isSelected func(*replicatedLease) bool) *pb.LeaseUpdate {
	described, listed := r.copyLeases()
	for index := range listed {
		if copied := &listed[index]; isSelected == nil || isSelected(copied.lease) {
			described.Leases = append(described.Leases, &pb.Lease{MembershipId: copied.id[:], KeepAliveAtUs: copied.lease.getKeepAliveTime(includesReceived)})
		}
	}
	return described
}

type listedLease struct {
	id    event.MembershipID
	lease *replicatedLease
}

// copyLeases allocates almost nothing under the mutex, for which the core's event loop and the edge's batches wait.
func (r *leaseReplica) copyLeases() (timeline *pb.LeaseUpdate, leases []listedLease) {
	leases = make([]listedLease, 0, LeaseReader{r}.CountLeases())
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for id, listed := range r.byID {
		leases = append(leases, listedLease{id, listed})
	}
	return proto.CloneOf(r.timeline), leases
}

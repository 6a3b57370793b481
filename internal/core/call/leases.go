package call

import (
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Each finalisation tells every edge which keep-alives the core has applied. An edge reports those times to its devices,
// and the next leader continues the leases from them. See journal/decisions/failures/lease-handover.md.

// edgeSettleDelay is how long a new leader waits for further keep-alives that the edges have taken without a leader.
const edgeSettleDelay = 500 * time.Millisecond

// LeaseReplica is the leases of the edge on the leader's node. A lease is that of the previous leader until the Machine has its membership.
// It is safe for concurrent use.
type LeaseReplica interface {
	FindKeepAlive(event.MembershipID) (keepAliveAt clock.Time, isKnown bool)
	CountLeases() int
}

// leaseReplication is the part of a Machine that passes leases to the edges and takes them from the previous leader.
type leaseReplication struct {
	// changedLeases has the memberships, ended ones included, of which the edges have yet to be told.
	changedLeases []*membership
	// inheritedKeepAlives has the previous leader's leases that no membership has taken yet. It was complete at inheritedAsOf,
	// which is zero without a failover. With Options.LeaseReplica it has only those that have been extended since.
	inheritedKeepAlives map[event.MembershipID]clock.Time
	inheritedAsOf       clock.Time
	// extendedLeases has the changes of inheritedKeepAlives of which the edges have yet to be told.
	extendedLeases []*pb.Lease
	// nodeLostAt is the last loss of a node. The leases that were running then get limits.LossCredit.
	nodeLostAt clock.Time
	// edgesSettleAt is edgeSettleDelay after the first FireLeases, or after the last resume by an edge.
	edgesSettleAt clock.Time
	// leasesFiredAt is the last FireLeases, or zero.
	leasesFiredAt clock.Time
	// interruptedKeepAlives has the argument of ContinueLeases.
	interruptedKeepAlives map[event.MembershipID]clock.Time
}

func (m *Machine) inheritLeases(inherited *pb.LeaseUpdate) {
	if inherited == nil {
		return
	}
	if m.inheritedKeepAlives = indexKeepAlives(inherited); m.options.LeaseReplica != nil {
		m.inheritedKeepAlives = make(map[event.MembershipID]clock.Time, m.options.LeaseReplica.CountLeases())
	}
	m.inheritedAsOf, m.nodeLostAt = clock.Time(inherited.AsOfUs), m.options.StartedAt
}

func indexKeepAlives(update *pb.LeaseUpdate) map[event.MembershipID]clock.Time {
	keepAlives := make(map[event.MembershipID]clock.Time, len(update.GetLeases()))
	for _, listed := range update.GetLeases() {
		keepAlives[event.MembershipID(listed.MembershipId)] = clock.Time(listed.KeepAliveAtUs)
	}
	return keepAlives
}

// ContinueLeases takes the leases of a run that has just ended to restore its log. No membership gets its leave before
// its lease would have fired in that run (P6). Unlike an inherited one, it stays unresumed, because the log may
// have its leave (P4).
func (m *Machine) ContinueLeases(interrupted *pb.LeaseUpdate) {
	m.interruptedKeepAlives = indexKeepAlives(interrupted)
}

// hasRecentKeepAlive reports whether an unresumed member's lease would still be running (P6). Its keep-alive is one from
// ContinueLeases, or that of a device whose resume waits at its edge.
func (m *Machine) hasRecentKeepAlive(member *membership) bool {
	keepAliveAt := max(m.interruptedKeepAlives[member.entry.ID], member.keepAliveAt)
	return member.isUnresumed && keepAliveAt != 0 && m.now.Sub(keepAliveAt) < limits.LeaseDelay
}

// takeInheritedKeepAlive removes and returns the last keep-alive of id under the previous leader. It returns zero
// if there is none, and the device must then resume.
func (m *Machine) takeInheritedKeepAlive(id event.MembershipID) clock.Time {
	keepAliveAt, isInherited := m.inheritedKeepAlives[id]
	if !isInherited && m.options.LeaseReplica != nil && id != m.committedID {
		keepAliveAt, isInherited = m.options.LeaseReplica.FindKeepAlive(id)
	}
	if !isInherited && !m.recovery.HasLostEvents() {
		return m.inheritedAsOf // It joined after the last update that this node got.
	}
	delete(m.inheritedKeepAlives, id)
	if len(m.inheritedKeepAlives)+m.options.Deferred.Count() == 0 {
		m.inheritedKeepAlives = nil // An emptied map keeps its capacity.
	}
	return keepAliveAt
}

// extendInheritedLease records a keep-alive of a membership whose room is deferred or loading. replica may be nil.
func (r *leaseReplication) extendInheritedLease(id event.MembershipID, writtenAt clock.Time, replica LeaseReplica) {
	keepAliveAt, isKnown := r.inheritedKeepAlives[id]
	if !isKnown && replica != nil {
		keepAliveAt, _ = replica.FindKeepAlive(id)
	}
	if keepAliveAt == 0 || writtenAt <= keepAliveAt {
		return
	}
	if r.inheritedKeepAlives == nil {
		r.inheritedKeepAlives = make(map[event.MembershipID]clock.Time)
	}
	r.inheritedKeepAlives[id] = writtenAt
	r.extendedLeases = append(r.extendedLeases, &pb.Lease{MembershipId: id[:], KeepAliveAtUs: int64(writtenAt)})
}

// extendLease records a keep-alive. It has no effect on the lease while the membership is unresumed (resume.go).
func (m *Machine) extendLease(member *membership, writtenAt clock.Time) {
	// An edge may hide a member whose lease it knows to be overdue, and shows it again only when it gets a running one (P3).
	if m.now.Sub(member.keepAliveAt) >= limits.LeaseDelay-limits.MaxDatingError {
		member.isLeaseListed = false
	}
	member.keepAliveAt = max(member.keepAliveAt, writtenAt)
	if m.now.Sub(writtenAt) < limits.LeaseDelay {
		m.setUsedGrace(member, 0)
	}
	if !member.isUnresumed {
		member.lease.Extend(member.keepAliveAt)
		m.markLeaseChanged(member)
	}
}

// RecordNodeLoss reports that keep-alives may have gone to a node that did not pass them on.
func (m *Machine) RecordNodeLoss() { m.nodeLostAt = m.now }

// applyLossCredit extends a due lease by limits.LossCredit if a node was lost after its last keep-alive, and
// reports whether the lease is running again. The credit counts from that keep-alive, so several losses do not add
// up.
func (m *Machine) applyLossCredit(due *membership) bool {
	if due.isUnresumed || due.keepAliveAt > m.nodeLostAt {
		return false
	}
	due.lease.Extend(due.keepAliveAt.Add(limits.LossCredit))
	return m.leases.Restore(&due.lease, m.now)
}

func (m *Machine) markLeaseChanged(member *membership) {
	if !member.isLeaseChanged {
		member.isLeaseChanged, m.changedLeases = true, append(m.changedLeases, member)
	}
}

// takeChangedLeases returns all changes, which each node that may lead needs. Other edges need only common and their ownLeases,
// so a keep-alive is copied to the voters and to one edge, however many nodes there are.
func (m *Machine) takeChangedLeases() (all, common []*pb.Lease) {
	all, common = slices.Grow(m.extendedLeases, len(m.changedLeases)), slices.Clip(m.extendedLeases)
	for _, member := range m.changedLeases {
		described := member.describeLease()
		member.isLeaseChanged, all = false, append(all, described)
		switch isRunning := described.KeepAliveAtUs != 0 && !described.HasEnded; {
		case !isRunning || !member.isLeaseListed:
			member.isLeaseListed, common = isRunning, append(common, described)
		case member.session != nil && member.session.edge.servesOnlyDevices:
			member.session.edge.ownLeases = append(member.session.edge.ownLeases, described)
		}
	}
	m.changedLeases, m.extendedLeases = nil, nil
	return all, common
}

// selectLeases returns the part of update that e needs, given the second result of takeChangedLeases.
func (e *Edge) selectLeases(update *pb.LeaseUpdate, common []*pb.Lease, newLeaseUpdate func() *pb.LeaseUpdate) *pb.LeaseUpdate {
	if !e.servesOnlyDevices || update == nil {
		return update
	}
	selected := newLeaseUpdate()
	selected.Leases = slices.Concat(e.ownLeases, common) // The end of a lease must come last.
	return selected
}

func (m *Machine) listLeases() []*pb.Lease {
	leases := make([]*pb.Lease, 0, len(m.memberships))
	for _, member := range m.memberships {
		leases = append(leases, member.describeLease())
	}
	return leases
}

func (member *membership) describeLease() *pb.Lease {
	described := &pb.Lease{MembershipId: member.entry.ID[:], HasEnded: member.isRemoved}
	if !member.isUnresumed {
		described.KeepAliveAtUs = int64(member.keepAliveAt)
	}
	return described
}

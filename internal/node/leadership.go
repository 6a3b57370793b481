package node

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// ErrDeposed is the result of Sync and Confirm on the Store of a Leadership that has ended.
var ErrDeposed error = apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, 200*time.Millisecond,
	"the server's leader has changed; a write may or may not have taken effect")

// Leadership is one term in which this node leads. Its store has every entry of the earlier terms.
type Leadership struct {
	// Store is the only writer of the shared rows. Its user must close it.
	Store *store.Store
	// IsIntact is set if nodes with verified disks elected this one. Otherwise the store may lack acknowledged writes,
	// as that of a single node may after any start, and its user must ask the mirrors.
	IsIntact bool
	// GroupID is random, and the same for every leader of these nodes.
	GroupID uint64
	// PreviousLinkIncarnation is the last argument of SetLinkIncarnation on any earlier leader that this process knows of, or zero.
	PreviousLinkIncarnation uint64
	// GuardEndsAt is zero unless a node has voted early. The server then starts at that time, and not at the election.
	GuardEndsAt clock.Time

	// holdEndsAt is the clock.Time of IsHeld. inheritedEntry precedes the term, and is set with GuardEndsAt.
	holdEndsAt     atomic.Int64
	inheritedEntry *pb.LogPosition
	// hasContinuousMajority is the result of coversContinuousMajority at the start of the term.
	hasContinuousMajority bool

	node    *Node
	term    uint64
	overlay *store.Overlay
	ctx     context.Context
	cancel  context.CancelCauseFunc
	// isVerified, unreadyReason and linkIncarnation are set by the code that uses Store, and are sent in this node's reports.
	isVerified      atomic.Bool
	unreadyReason   atomic.Pointer[string]
	linkIncarnation atomic.Uint64

	// Node.Run owns the fields below. The counts are of entries with writes, and of read indexes.
	proposedCount, appliedCount   uint64
	readCount, confirmedReadCount uint64
	waiters                       []waiter
	slowCommits                   slowCommits
	// heartbeatAnswers has the messages that deferHeartbeatAnswer has kept, by node ID.
	heartbeatAnswers map[uint64]*raftpb.Message
}

// waiter is a call of Commit or Confirm, which returns when the counts have been reached.
type waiter struct {
	entryCount, readCount uint64
	// proposedAt is zero unless the call has proposed an entry.
	proposedAt clock.Time
	done       chan struct{}
}

func (n *Node) startLeadership() {
	l := &Leadership{IsIntact: n.guard.isVerified, GroupID: n.log.state.GroupId, PreviousLinkIncarnation: n.linkIncarnation, node: n, term: n.group.Applied.Term}
	l.heartbeatAnswers = map[uint64]*raftpb.Message{}
	l.hasContinuousMajority = n.coversContinuousMajority()
	n.guard.isContinuous = n.guard.isContinuous && l.hasContinuousMajority
	n.updateMarker()
	l.isVerified.Store(l.IsIntact)
	l.startHold()
	l.SetUnreadyReason("its leader is loading the store")
	l.Store, l.overlay = n.options.Store.NewOverlay(l)
	l.ctx, l.cancel = context.WithCancelCause(n.ctx)
	n.leadership = l
	n.options.Logger.Info("this node leads", "term", l.term, "is_intact", l.IsIntact)
	// The other nodes connect their edges when they learn of it.
	n.sendReports()
	n.publishStatus()
}

// getLeadership returns the current Leadership or nil, after ending it if Raft has left its term. A read index or
// an entry of that term may still succeed through the next leader, so its success does not prove that this node
// leads.
func (n *Node) getLeadership() *Leadership {
	if n.leadership != nil {
		if status := n.raft.BasicStatus(); status.RaftState != raft.StateLeader || status.GetTerm() != n.leadership.term || n.leadership.HasEnded() {
			n.endLeadership()
		}
	}
	return n.leadership
}

func (n *Node) endLeadership() {
	if l := n.leadership; l != nil {
		n.options.Logger.Info("this node no longer leads", "term", l.term)
		l.cancel(ErrDeposed)
		n.leadership, n.endedTerm, n.endedAt = nil, l.term, n.now
	}
}

// HasEnded reports whether the term is over, or the node has stopped.
func (l *Leadership) HasEnded() bool { return l.ctx.Err() != nil }

// MarkVerified reports that the mirrors have been replayed. A node that catches up from now on needs no replay of its own.
func (l *Leadership) MarkVerified() { l.isVerified.Store(true) }

// HasEveryEntry reports whether the store is known to lack no acknowledged write, so that its user needs no quorum of mirrors.
func (l *Leadership) HasEveryEntry() bool { return l.hasContinuousMajority || l.isVerified.Load() }

// SetUnreadyReason sets why the server is not ready, for all nodes. It is empty when the server is.
func (l *Leadership) SetUnreadyReason(reason string) { l.unreadyReason.Store(&reason) }

// SetLinkIncarnation tells the next leader how the other servers know this one.
func (l *Leadership) SetLinkIncarnation(incarnation uint64) { l.linkIncarnation.Store(incarnation) }

// Commit implements store.Log.
func (l *Leadership) Commit() error { return l.awaitQuorum(true) }

// Confirm implements store.Log.
func (l *Leadership) Confirm() error { return l.awaitQuorum(false) }

func (l *Leadership) awaitQuorum(includesWrites bool) error {
	done := make(chan struct{})
	select {
	case l.node.inputs <- func() error { return l.addWaiters(includesWrites, done) }:
	case <-l.ctx.Done():
	}
	select {
	case <-done:
		return nil
	case <-l.ctx.Done():
		return ErrDeposed
	}
}

func (l *Leadership) addWaiters(includesWrites bool, signals ...chan struct{}) (err error) {
	if l.node.getLeadership() != l {
		return nil
	}
	if includesWrites && l.isHoldingProposals() {
		l.slowCommits.held = append(l.slowCommits.held, signals...)
		return nil
	}
	added, hasProposed := waiter{}, false
	if includesWrites {
		hasProposed, err = l.proposeWrites()
		added.entryCount = l.proposedCount
	}
	// A quorum that stores a new entry confirms the leader. An entry that was proposed before the call does not.
	if hasProposed {
		added.proposedAt = l.node.options.Clock.Now()
	} else {
		l.readCount++
		added.readCount = l.readCount
		l.node.raft.ReadIndex(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, l.term), l.readCount))
	}
	for _, added.done = range signals {
		l.waiters = append(l.waiters, added)
	}
	return err
}

func (l *Leadership) proposeWrites() (hasProposed bool, _ error) {
	entries := l.overlay.TakeEntries()
	for _, entry := range entries {
		if err := l.node.raft.Propose(entry); err != nil {
			return false, fmt.Errorf("propose an entry in term %d: %w", l.term, err)
		}
		l.proposedCount++
	}
	return len(entries) > 0, nil
}

func (l *Leadership) recordReads(reads []raft.ReadState) {
	for _, read := range reads {
		if binary.BigEndian.Uint64(read.RequestCtx) == l.term {
			l.confirmedReadCount = max(l.confirmedReadCount, binary.BigEndian.Uint64(read.RequestCtx[8:]))
		}
	}
}

// releaseEntries removes entries that the database has applied from the overlay, and wakes the waiters that are
// satisfied.
func (l *Leadership) releaseEntries(entries []*raftpb.Entry) {
	previousCount := l.appliedCount
	for _, entry := range entries {
		if hasWrites(entry) {
			l.overlay.ReleaseEntry()
			l.appliedCount++
		}
	}
	l.waiters = slices.DeleteFunc(l.waiters, func(next waiter) bool {
		isOver := next.entryCount <= l.appliedCount && next.readCount <= l.confirmedReadCount
		if isOver {
			close(next.done)
		}
		if isOver && next.proposedAt != 0 {
			l.slowCommits.isSlow = l.node.options.Clock.Now().Sub(next.proposedAt) >= minSlowCommitDuration
		}
		return isOver
	})
	if l.appliedCount > previousCount {
		l.scheduleHeldProposal()
	}
}

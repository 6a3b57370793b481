package node

import (
	"time"

	"github.com/rollcall/rollcall/internal/platform/clock"
)

// Run blocks in each fsync, so a proposal that follows another waits for the first one's fsync, and delays its acknowledgements by
// its own. On slow disks a leader therefore has one proposal in flight, which all writers share, and a commit takes one fsync.
// See journal/bugs/nodes/slow-disks-mute-calls.md.

const (
	// minSlowCommitDuration is the commit from which the disks are the delay, and no distance between the nodes.
	minSlowCommitDuration = 500 * time.Millisecond
	// proposalDelay lets the writers that a slow commit has released join the next one.
	proposalDelay = 50 * time.Millisecond
)

// slowCommits belongs to Run.
type slowCommits struct {
	// isSlow is set if the last commit took minSlowCommitDuration.
	isSlow bool
	// isDelaying is set for proposalDelay after that commit.
	isDelaying bool
	// held has the channels of the calls of Commit whose writes wait for the next proposal.
	held []chan struct{}
}

func (l *Leadership) isHoldingProposals() bool {
	return l.slowCommits.isDelaying || l.slowCommits.isSlow && l.appliedCount < l.proposedCount
}

// scheduleHeldProposal must be called after entries with writes have been applied.
func (l *Leadership) scheduleHeldProposal() {
	state := &l.slowCommits
	if state.isDelaying || l.isHoldingProposals() || !state.isSlow && len(state.held) == 0 {
		return
	}
	state.isDelaying = true
	clock.AfterFunc(l.node.options.Clock, proposalDelay, func() {
		l.node.post(func() error {
			held := state.held
			if state.isDelaying, state.held = false, nil; len(held) == 0 {
				return nil
			}
			return l.addWaiters(true, held...)
		})
	})
}

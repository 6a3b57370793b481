//go:build knownissues

package simulation

import "testing"

// P1: the follower loses power before it has learnt that the ban is committed.
func TestBanOnAFollowerThatFailsAtTheAcknowledgementIsReplayed(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) { f.requireReplayOfALateBan(1, 0) })
}

// Package account has the core's state that belongs to a user and spans rooms: suspensions and revoked devices, the limit on
// rooms, the order of API writes, and erasures. Its methods must be called from the core's event loop.
package account

import (
	"github.com/rollcall/rollcall/internal/core/loopstate"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Options are the dependencies of a Table.
type Options struct {
	*loopstate.State
	MaxRoomsPerUser int
	// GetLogDepth is nil, or returns the AccessRule.LogDepth of a new decision, and whether that counts as its AcknowledgedLogDepth.
	GetLogDepth func() (depth uint64, isAcknowledged bool)
	// EnforceAccess follows each change of a user's rules.
	EnforceAccess func(userID string)
}

// Table is the accounts of the local users.
type Table struct {
	options     Options
	accessRules map[accessKey]*pb.AccessRule
	// unloggedKeys has the rules for MarkReplayed.
	unloggedKeys   map[accessKey]bool
	olderBranches  olderBranches
	replayEvidence map[accessKey]*replayEvidence
	// roomCountBounds has an upper bound of the rooms of each user who has joined one since ClearRoomCounts.
	roomCountBounds map[string]int
	// suspendedWriteCounts has the number of writes that this run has recorded for each suspended user.
	suspendedWriteCounts map[string]int
}

// New returns a Table that enforces rules, the stored access rules.
func New(options Options, rules []*pb.AccessRule) *Table {
	t := &Table{
		options: options, unloggedKeys: make(map[accessKey]bool), olderBranches: make(olderBranches), accessRules: make(map[accessKey]*pb.AccessRule),
		replayEvidence: make(map[accessKey]*replayEvidence), roomCountBounds: make(map[string]int), suspendedWriteCounts: make(map[string]int),
	}
	for _, rule := range rules {
		t.accessRules[accessKey{rule.UserId, rule.DeviceId}] = rule
	}
	return t
}

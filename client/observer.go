package client

import pb "github.com/rollcall/rollcall/proto/rollcall/v1"

// Observer is a set of optional hooks into one Call, for tracing and measurement.
//
// Hooks run synchronously, so they must return quickly, and must not call methods of the Call. The
// first three may run concurrently with any hook. The others run one at a time, in the order of
// their events.
type Observer struct {
	// KeepAliveSent runs just before a keep-alive is written to a connection. A Join counts as one.
	KeepAliveSent func()
	// ConnectionUp runs when a connection has completed its WebSocket handshake. For a Lobby's connection that needs
	// LobbyOptions.Observer.
	ConnectionUp func()
	// ConnectionDown runs when that connection is lost, or replaced after it went silent.
	ConnectionDown func(cause error)
	// MoveStarted runs before the dial with which the device follows a busy leader's request to move to another node. MoveEnded runs
	// when that connection has replaced the present one, or was given up. A move causes neither of the two calls above.
	MoveStarted func()
	MoveEnded   func(hasMoved bool)

	// LobbyFrameReceived runs for each frame before the join, with its number of key records. The SDK drops those.
	LobbyFrameReceived func(keyCount int)
	// JoinSent runs before each Join request: the first, a retry, a resume, or a rejoin with a new id.
	JoinSent func(id MembershipID, isResume bool)
	// SnapshotApplied runs after the RosterChanged calls of each snapshot, and of each delta that answers
	// a resume in its place.
	SnapshotApplied func(id MembershipID, memberCount int)
	// JoinAcknowledged runs once for each membership.
	JoinAcknowledged func(Receipt)
	// LeaveAcknowledged runs when the hang-up is on the home server's disk.
	LeaveAcknowledged func(Receipt)
	// MembershipEnded runs when the server ends the device's membership. The roster is then empty,
	// without a RosterChanged call for each member.
	MembershipEnded func(id MembershipID, reason pb.LeaveReason)
	// RosterChanged runs for each change except RosterReset.
	RosterChanged func(RosterChange)
	// SummaryChanged runs when the count of a summary changes, and with zero once the whole roster has replaced a summary.
	SummaryChanged func(memberCount int)

	// KeyEncrypted runs before a key is sent, resends included.
	KeyEncrypted func(index KeyIndex, recipients []MembershipID)
	// BucketKeyUsed runs after KeyEncrypted, for each bucket key of a large call's rotation. If enrolled is empty, that key
	// has encrypted the media key. Otherwise it is new, and is sent to enrolled. fingerprint is a hash of it.
	BucketKeyUsed func(index KeyIndex, fingerprint uint64, enrolled []MembershipID)
	// KeyReceived runs for each key that authenticates, duplicates included.
	KeyReceived func(Key)
	// SenderKeyChanged runs before the first frame under index: after a switch or a ratchet step. It also runs, with
	// the same index, when an exported key must no longer be used up to its ValidUntil, as at the end of the membership.
	SenderKeyChanged func(index KeyIndex)
}

package roomsync

// Reason is a cause for which a room may lack events.
type Reason uint8

const (
	// Replay is the attachment of events that a mirror has returned. It has no deadline.
	Replay Reason = iota
	// Proofs is the verification of ban proofs after a background load or a replay.
	Proofs
	// PeerEvents is the fetch of the peers' events for a room that was still loading when the server became ready.
	PeerEvents
	// ControlEvents is the fetch of control events for a room that was idle, since a new link compares only loaded rooms.
	ControlEvents
	// Entries is the fetch of other servers' call entries after a load or the server's entry into the room.
	Entries
	// Backlog is the arrival of missed control events. A state between its parts can exclude a user whom the last one admits.
	Backlog
	// OutageControlEvents and OutageEntries are the fetches of the events that a peer has named just after an outage.
	OutageControlEvents
	OutageEntries
	// UndecidedEntries is the wait of a new leader for the renewal of entries that its predecessor may have shown.
	UndecidedEntries
	// RetainedEntries is the wait of a starting server for the resumes of another server's absent members. It blocks no operation.
	RetainedEntries
	timedReasonCount

	// OutagePeers holds while a participant has not named its events since the last outage that preceded the request.
	OutagePeers
	// OutageLeaves is OutagePeers for the participants whose members the roster shows.
	OutageLeaves
	// UnfinishedBacklog holds while a peer is known to have further control events. It has no deadline, and outlasts a restart.
	UnfinishedBacklog
)

// Reasons is a set of Reason.
type Reasons uint16

// Has reports whether the set contains reason.
func (r Reasons) Has(reason Reason) bool { return r&(1<<reason) != 0 }

const (
	// LoadReasons are those during which the resolved state may lack a ban.
	LoadReasons Reasons = 1<<Replay | 1<<Proofs | 1<<PeerEvents | 1<<ControlEvents

	peerReasons          Reasons = 1<<OutagePeers | 1<<OutageLeaves
	outageControlReasons Reasons = 1<<OutagePeers | 1<<OutageControlEvents
	missingReasons       Reasons = 1<<ControlEvents | 1<<OutageControlEvents
)

// Operation is a decision that depends on the completeness of a room.
type Operation uint8

const (
	// UseState precedes a device's snapshot and every API request. A ban, kick, lock or leave needs no other operation.
	UseState Operation = iota
	// ReadEvents lists a room's state or history, or concludes that an absent member has expired.
	ReadEvents
	// ListMembers returns a roster, or begins a stream of it.
	ListMembers
	// AdmitJoin adds a user to the room or a device to its call, also for a server that bootstraps the room.
	AdmitJoin
	// RefuseJoin refuses a join for good, or ends a membership for good, because of the room's state. A join needs AdmitJoin too.
	RefuseJoin
	// RemoveFromCall writes a removal or the end of the call, which names the known memberships.
	RemoveFromCall
	// GrantAccess writes an invite, unban, unlock or level. An unseen restriction would be concurrent with it, and win.
	GrantAccess
	// RefuseRequest refuses a moderator's request for good because of the room's state.
	RefuseRequest
	operationCount
)

// rules has, for each operation, the reasons that make it wait while they are pending, and those that make it fail with
// a retryable error while they are overdue.
var rules = [operationCount]struct{ waitsFor, retriesFor Reasons }{
	UseState:       {waitsFor: LoadReasons},
	ReadEvents:     {waitsFor: LoadReasons | 1<<Entries},
	ListMembers:    {waitsFor: 1<<OutageLeaves | 1<<OutageEntries | 1<<UndecidedEntries, retriesFor: 1 << OutageEntries},
	AdmitJoin:      {waitsFor: 1<<Replay | 1<<ControlEvents | outageControlReasons, retriesFor: missingReasons},
	RefuseJoin:     {waitsFor: 1 << Backlog, retriesFor: 1 << UnfinishedBacklog},
	RemoveFromCall: {waitsFor: 1<<Entries | outageControlReasons | 1<<OutageEntries},
	GrantAccess:    {waitsFor: outageControlReasons},
	RefuseRequest:  {waitsFor: outageControlReasons, retriesFor: missingReasons | 1<<OutageEntries | 1<<UnfinishedBacklog},
}

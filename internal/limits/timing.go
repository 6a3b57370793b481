// Package limits holds the protocol's timers and size bounds. Servers and SDKs must agree on all of them. A
// sentence that starts with one of P1 to P8 gives the arithmetic that links a timer to that promise in
// docs/promises.md.
package limits

import "time"

const (
	// KeepAliveInterval is how often a device restarts its lease.
	KeepAliveInterval = 4 * time.Second

	// LobbyInterval is the time from the answer to a lobby's request to its next one. With RenewalInterval it stays below
	// KeyFreshness, so that a first key can be drawn from the last answer.
	LobbyInterval = 2 * time.Second

	// LeaseDelay is how long after its last keep-alive a device's leave is committed.
	// P2: 20 s + 5 s for replication < 30 s. P6: 20 s > a keep-alive gap of 15 s.
	LeaseDelay = 20 * time.Second

	// LossCredit is added, once, to each lease that runs when a node is lost. A device sends keep-alives to that node for up to 8 s
	// after the last that arrived. P6: 20 s + 3.5 s - 8 s > 15 s. P2: 20 s + 3.5 s + 5 s for replication < 30 s.
	LossCredit = 3500 * time.Millisecond

	// MaxHandoverAge is the longest gap between two leaders across which leases continue. P6: 15 s + 5 s <= LeaseDelay.
	MaxHandoverAge = 5 * time.Second

	// MaxFailoverSeriesDuration replaces MaxHandoverAge while a majority of the nodes has been up throughout, and so has taken
	// the keep-alives. P6: 15 s + 8.5 s <= LeaseDelay + LossCredit. A longer series of failovers begins a grace period.
	MaxFailoverSeriesDuration = MaxHandoverAge + LossCredit
	// MaxSilence is how long after its last keep-alive P2 allows a device on the rosters of the connected servers.
	MaxSilence = 30 * time.Second
	// MaxLeaseDelay bounds the wait of a lease for the grace period after a series of failovers.
	// P2: 27 s + three round trips for a new link <= MaxSilence.
	MaxLeaseDelay = 27 * time.Second
	// LapseDelay is the silence from which the nodes hide a member while no leader lasts. P6: it exceeds LeaseDelay + LossCredit
	// and an exchange of keep-alives. P2: 25 s + that exchange + four round trips <= MaxSilence.
	LapseDelay = 25 * time.Second
	// MaxLeaderStall is the longest election timeout. A leader that keeps its term through a longer stall had no running
	// majority. A shorter stall counts as the loss of one node, and begins no grace period (P8).
	MaxLeaderStall = 2 * time.Second

	// RenewalInterval is the longest time between two renewals of a healthy server.
	RenewalInterval = time.Second

	// EntryTTL is how long after its origin's last renewal an entry expires.
	// P2: a server can die just before a lease fires, and 20 s + 35 s < 60 s.
	EntryTTL = 35 * time.Second

	// MaxDatingError is by how much the lower bound of a message's time can be early. It is the delay from the reader to the
	// writer, which is below the round trip of 1 s of a connected pair.
	MaxDatingError = time.Second

	// MinRetentionPeriod is the shortest time after its leave at which a membership record can expire.
	MinRetentionPeriod = 24 * time.Hour

	// KeyValidity is how long after a recipient's last confirmation a key may encrypt.
	// P4: 15 s, less a margin for clock rate error.
	KeyValidity = 14 * time.Second

	// RosterFreshness is the greatest age of a renewal that admits an entry to a roster.
	// P3: no membership is added more than 5 s after its leave.
	RosterFreshness = 5 * time.Second

	// MaxAdditionAge is the greatest age of the evidence for a member that the API writes to a reader which lacks it.
	// P3: the rest of RosterFreshness is for the write's transit.
	MaxAdditionAge = RosterFreshness - 500*time.Millisecond

	// KeyFreshness is the greatest age of a confirmation under which a member is sent a key. A
	// device's view ages by KeepAliveInterval on top of RenewalInterval and the round trip.
	KeyFreshness = 6 * time.Second

	// SilentOriginAge is the age of a confirmation beyond which a server pushes the next one to its devices,
	// so that they need not ask for it.
	SilentOriginAge = 3 * time.Second

	// DrainQuietTime is the time without a removal after which a sender assumes that a series of leaves has ended.
	// A server must write removals to senders more often than that.
	DrainQuietTime = 500 * time.Millisecond

	// RemovalBackdating is how long before its arrival a moderator's removal counts as confirmed.
	// P4: a ban takes up to 5 s to arrive while the banned device's server keeps renewing.
	RemovalBackdating = 5 * time.Second

	// ResumeGrace is how long devices have to reach a server that restarted or stalled (P6).
	ResumeGrace = 5 * time.Second

	// GracePeriod is how long after a start or a stall no lease fires. P6: a device that can reach the server
	// only at the end of ResumeGrace dials within 0.5 s, and its Join arrives 3.5 round trips of under 1 s later.
	GracePeriod = ResumeGrace + 4*time.Second

	// MaxThrottledDialGap is the longest time between two dials of Chromium, which delays WebSockets after many failures.
	MaxThrottledDialGap = 8500 * time.Millisecond

	// GracePerResume extends the grace period for each membership's first resume, to at most MaxResumeGap after
	// that resume. P6: a server that takes 100 resumes a second or more evicts nobody, however long it needs.
	GracePerResume = 10 * time.Millisecond
	MaxResumeGap   = 5 * time.Second

	// MaxHeldConfirmationAge is the age of a resumed device's last confirmation at which its call stops waiting for
	// the other devices. P5: it leaves the device 3 s to rotate.
	MaxHeldConfirmationAge = KeyValidity - 3*time.Second

	// ConvergenceTimeout is how long after a start or a heal P3 allows rosters to differ.
	ConvergenceTimeout = 10 * time.Second

	// MaxListingDelay is how long after a start the API waits for returning devices, instead of omitting them.
	MaxListingDelay = 3 * time.Second

	// LostJoinTimeout is how long after a start a resume waits for a mirror or a peer that answers late.
	// P6: six round trips of under 1 s. P5: the rejoin begins within 10 s.
	LostJoinTimeout = 8 * time.Second

	// StallThreshold is the gap between two readings of the clock from which a server counts as having been paused.
	StallThreshold = time.Second

	// RecoveryTimeout is how long a starting server waits for mirrors and peers that do not answer.
	RecoveryTimeout = 2 * time.Second

	// LinkTimeout is how long a federation link may be silent before it counts as dead.
	LinkTimeout = 3 * time.Second

	// RedialInterval is the longest time between two dials of a device or a server.
	RedialInterval = time.Second

	// MaxRedialInterval bounds the interval between refused dials that a server can ask its devices to keep. P6
	// allows that, because a device that can reach the server only at the end of ResumeGrace dials just as late.
	MaxRedialInterval = ResumeGrace

	// HandshakeSpacing replaces RedialInterval while a device's newest dial has a TCP connection, because the
	// redials of waiting devices can use up a server's packets. P6 allows that, because a device that can reach
	// the server only at the end of ResumeGrace dials just as late.
	HandshakeSpacing = ResumeGrace + RedialInterval/2
	// MaxFirstDialBackoff bounds the pause between the dials of a device that has no lease.
	MaxFirstDialBackoff = time.Minute
	// RedialSignal ends that pause. A server with capacity writes it to the sockets that have had its overload notice.
	RedialSignal = "\x00"

	// RatchetInterval is the least time between two ratchet steps of a sender.
	// P7: a joiner cannot decrypt frames sent more than 2 s before it joined.
	RatchetInterval = time.Second
)

package limits

import "time"

// The limits of guest links and of the waiting room.
const (
	// GuestTokenLifetime counts from the redemption.
	GuestTokenLifetime = 24 * time.Hour
	// RedemptionIDSize is the size of RedeemGuestLinkRequest.request_id in bytes.
	RedemptionIDSize = 16
	// AdmissionLifetime is how long after an admission its user may join and rejoin. It ends no membership.
	AdmissionLifetime = 12 * time.Hour
	// KnockRefusalLifetime is how long a refused user cannot knock.
	KnockRefusalLifetime = time.Minute

	DefaultGuestLinkLifetime = 7 * 24 * time.Hour
	MaxGuestLinkLifetime     = 366 * 24 * time.Hour
	// MaxGuestLinkCount bounds a server's usable links for one room.
	MaxGuestLinkCount = 64

	// KnockPollTimeout is the longest wait of WatchAdmission and ListKnocks. KnockLease covers it and a failover.
	KnockPollTimeout = 10 * time.Second
	KnockLease       = 25 * time.Second
	// MaxRoomKnockCount bounds the knocks of one server's users in one room, and MaxServerKnockCount those in all rooms.
	// One account's share of a room is 20,000.
	MaxRoomKnockCount   = 25_000
	MaxServerKnockCount = 4 * MaxRoomKnockCount
	// MaxKnockDecisionCount bounds one pb.KnockDecisions, and so one iteration of the core.
	MaxKnockDecisionCount = 2048
)

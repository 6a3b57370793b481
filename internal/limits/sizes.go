package limits

// Sizes in bytes.
const (
	MaxServerNameSize      = 200
	MaxUserIDSize          = 255
	MaxDeviceIDSize        = 64
	MaxRoomNameSize        = 255
	MaxReasonSize          = 512
	MaxApplicationDataSize = 256
	MaxNameSize            = 128
	// MaxEventSize fits a removal of MaxCallSize memberships.
	MaxEventSize = 192 << 10
	// MaxPrecedingDecisionCount bounds the moderators' decisions that the record of a first join lists.
	MaxPrecedingDecisionCount = 8
	// MaxClientFrameSize fits one key bundle for MaxCallSize recipients.
	MaxClientFrameSize = 2 << 20
	// MaxServerFrameSize fits a snapshot of MaxCallSize members of the greatest size.
	MaxServerFrameSize = 32 << 20

	// KeyCiphertextSize is a 32-byte media key and its AES-GCM tag.
	KeyCiphertextSize = 48
	// KeyRecordSize is a sender handle, a key index and a ciphertext.
	KeyRecordSize = 4 + 8 + KeyCiphertextSize
)

// Counts.
const (
	// MaxCallSize is the protocol's bound on the memberships of one call. It fits 20,000 devices and the leases of those
	// that have vanished.
	MaxCallSize = 24_000
	// MaxRosterPageSize bounds the members of one RosterPage.
	MaxRosterPageSize = 500
	// MaxControlParentCount bounds the control heads that one event names.
	MaxControlParentCount = 64
	// MaxPowerLevelCount bounds the users and event types of one power levels event.
	MaxPowerLevelCount = 500
	// MaxDepartureCount bounds the departed memberships that one resume reports.
	MaxDepartureCount = 256
)

// MaxServerCount bounds the servers of a federation.
const MaxServerCount = 2000

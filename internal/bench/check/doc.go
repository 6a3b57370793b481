// Package check enforces the promises P1 to P9 on what clients observe, and derives the figures
// that depend on a call's history. README.md states every rule.
//
// It imports nothing of the server or the SDK but the generated wire types, and it reads no clock:
// every time is a time.Duration since the start of the run, so it also works on virtual time.
//
// A Timeline holds the faults, and is shared. A Call checks one call, and shares no mutable state
// with any other. Its Devices record what each SDK instance does and sees. Finish returns a Report,
// and reports merge.
//
// There is no polling. A state that a promise bounds in time, such as an entry's presence on a
// roster, is checked over its whole interval when it changes, and at Finish.
//
// Every method is safe for concurrent use. The lock order is Device.mutex, Call.mutex,
// senderKeys.mutex, joinProgress.mutex, violationLog.mutex. Keys, frames and punctual changes of a
// device's roster never take Call.mutex.
package check

import "time"

// The limits of the promises. They are written here a second time on purpose: a change of the
// product's timers must not move them.
const (
	replicationLimit      = 5 * time.Second  // P1
	silenceLimit          = 30 * time.Second // P2
	expiryLimit           = 60 * time.Second // P2
	agreementLimit        = 10 * time.Second // P3
	ghostLimit            = 5 * time.Second  // P3
	lockoutLimit          = 15 * time.Second // P4
	decryptabilityLimit   = 10 * time.Second // P5
	maxMediaDelay         = 5 * time.Second  // P5
	keepAliveGapLimit     = 15 * time.Second // P6
	resumeLimit           = 5 * time.Second  // P6
	backwardSecrecyLimit  = 2 * time.Second  // P7
	catchUpAllowance      = 10 * time.Second
	connectedRoundTripMax = time.Second // exclusive
)

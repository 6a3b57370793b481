package check

import "time"

// RecordLobby records that the device has read frames in a lobby, with keyCount key records in all. A key that a sender
// encrypts for a lobby's key pair is RuleUnknownRecipient, since no join has been requested for it.
func (d *Device) RecordLobby(now time.Duration, keyCount uint64) {
	c := d.call
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.report.Checks[P9]++
	if keyCount > 0 {
		c.violations.add(RuleKeyInLobby, now, nil, "a device of %q on server %d was sent %d key records in its lobby", d.userID, d.home, keyCount)
	}
}

# An expired device rejoins after a suspension that was lifted

**Reported by** a model acting as tester, and repeated on real servers. A device was offline and its lease fired. Its user was suspended and reinstated. The device returned, and rejoined by itself.

**No bug.** A suspension ends memberships and refuses requests, and `reinstate` undoes it. The device had no membership to end, and the operator's last decision admits it, so P6 requires the rejoin.
It is a new membership with new keys, and [needs a valid token](false-rejoin-skips-token-expiry.md), with which the device could also send a first join.
In the same run, a second device returned during the suspension. It was refused as `FORBIDDEN`, and stayed out after the reinstatement.

A kick differs, since it is an event in the room, which [a rejoin is ordered against](rejoin-invariant.md). The manual now states the rule for suspensions.

**Test.** `TestExpiredDeviceRejoinsOnlyAfterAReinstatement`.

# A rejoin undid the end of a call after its Expiry was lost

**Found by** a model developer, who looked for other faults of [the same kind](../recovery/expiry-before-a-restored-join.md), and showed it on four real servers.

**How it showed.** A lease fired while both mirrors were down, a moderator ended the call, and the device's server lost its disk. After the restore, the device rejoined by itself.

**Cause.** Only mirrors have an `Expiry`. A peer returned the leave alone, and the end of the call did not name a membership that had left.

**Fix.** When a peer returns the leave of an expired lease, the server writes an `Expiry` with that leave's control parents. Every end, removal or kick that does not precede them forbids the rejoin.

The first fix stored it under the device's key, and a model tester found two gaps. An older `Expiry` from a mirror kept that key, and the hang-up of a reloading page got none. It is now also stored under the membership's ID, for a hang-up too.
A rejoin of which no record remains is dated by its `age_ms`, like a delayed first join.

**Cost.** One record for each such leave, until retention deletes the stay.

**Limit.** A reload resets `age_ms`. So a page whose entry and leave are both lost with every copy counts as joining at its reload.

**Tests.** `TestRejoinAfterALostExpiryIsOrderedByItsLeave` and `internal/core/admission_expiry_test.go`. On the real servers the device now ends with `CALL_ENDED`, and rejoins if the end preceded its join.

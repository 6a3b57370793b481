# A rejoin undid the end of a call after its Expiry was lost

**Found by** a model developer, who looked for other faults of [the same kind](expiry-before-a-restored-join.md), and showed it on four real servers.

**How it showed.** A lease fired while both mirrors were down, a moderator ended the call, and the device's server lost its disk. After the restore, the device rejoined by itself.

**Cause.** Only mirrors have an `Expiry`. A peer returned the leave alone, and the end of the call did not name a membership that had left.

**Fix.** When a peer returns the leave of an expired lease, the server writes an `Expiry` with that leave's control parents. Every end, removal or kick that does not precede them forbids the rejoin.

**Cost.** One record for each such leave. A server that is serving already replaces no `Expiry`, since that may belong to a later membership. The hang-up of a reloading page gets none, because its leave does not say that a rejoin may follow.

**Test.** `TestRejoinAfterALostExpiryIsOrderedByItsLeave`. On the real servers the device now ends with `CALL_ENDED`, and rejoins if the end preceded its join.

# A withheld parent delayed a lock (K55)

**Found by** the developers, who listed it in the threat model.

**How it showed.** A malicious server gave an event only to the moderator's server, and delayed its fetch by another. That one had the lock, could not attach it, and admitted uninvited users, who got keys.

**Cause.** Only bans, kicks and removals applied before their attachment. The refusal for a [split room](../../decisions/roster/unproved-bans.md) began only at the hard limit.

**Fix.** A server refuses, with a retry hint, each user whom a waiting lock would refuse. The lock's origin must have an unbanned moderator, or a waiting promotion from a server with one. Such an origin can sign a valid lock, so it gains only that an unlock
does not help, and a demotion does. Members, invited users and the attendees that the lock lists still enter, so no rejoin fails.

| Rejected, by reasoning | Why |
| --- | --- |
| A proof, as for a ban | It would remove members, and which joins are concurrent with the lock is known only from its parents. Release 0.4 would list them |
| Fetching the parent from more servers | Every server that has it is asked already. The delay is in the amount that its signer puts before it |
| Counting every former moderator's server, as for an unproved ban | One such server could close the room until its revocation |

**Cost.** While a lock waits, a join lists the room's moderators. Otherwise it checks one pointer. An unlock that waits behind the lock opens nothing until both are attached.

**What remains.** The withholding server can bring in its own users meanwhile. It could have made them members before the lock. Users who entered before the lock arrived stay until it is attached.

**Tests.** `TestLockAppliesWhileItsParentIsWithheld`, `TestUnattachableLockCountsOnlyWhileItsServerHasAModerator`.

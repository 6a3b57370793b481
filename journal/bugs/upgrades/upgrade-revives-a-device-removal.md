Superseded by [the order of joins on the elapsed clock](../../decisions/roster/join-order.md).

# An upgrade made an earlier removal of a device refuse its rejoin

**Found by** a model tester, as a regression of [the rejoin invariant](../memberships/rejoin-invariant.md).

**How it showed.** A moderator on an upgraded server removed a device whose home server ran release 0.2. The user joined again by hand, the lease fired, and the home server was upgraded. The rejoin was refused as `REMOVED_FROM_CALL`.

**Cause.** An `Expiry` of release 0.2 has no baseline, so every removal of that device counted as later.

**Tried and undone (b210185).** The parents of the membership's leave served as the baseline, if each removal was dated before the user's decision to join. No index has that leave, so each such
rejoin scanned its server's call events on the event loop. A model tester found that with 79,280 events, 8 of 100 devices rejoined within 60 s, and a request in another room took 5.4 s.
By the code, a lagging clock or a reload could also admit a removed device. A join by hand is the lesser harm.

**Rejected, not built.** Sparing a removal that names a membership whose tombstone is `REMOVED_FROM_CALL`. That needs no clock and no scan, since a join by hand must follow such a leave.
But release 0.2 keeps an `Expiry` through its rejoin, so the record can be older than the removed membership, and a page that reloads before it learns of that rejoin would get back in.
Only the order of the two leaves excludes that, and no index has it. It also misses a removal that ended no membership. That case differs from a removal that release 0.2 ignored only in the age of the user's decision, which a reload resets.

**Test.** The expected failure `upgrade-revives-a-device-removal`. `TestExpiryOfVersion02IsOrderedAgainstDeviceRemovals` keeps the refusals.

## Records of a development build

Builds such as 9e9b469 recorded the entry's parents and a digest of the ends of the call, but not the heads at the expiry. An end that the membership had outlasted is outside that baseline, and refuses the rejoin.
An unchanged digest could admit it. But those builds also took the digest for a membership that had not resumed after a disk loss, when it can include an end that followed a lost leave. The two records have the same fields, so the refusal stays.

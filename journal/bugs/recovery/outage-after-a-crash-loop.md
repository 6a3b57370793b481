Superseded in part by [the migration of room version 2](../../decisions/roster/room-version-2-migration.md).

# An outage after a crash loop hid live members

Its limits are [superseded](../../decisions/failures/deadlines-across-failovers.md).

**Found by** the developers, as a known limit.

**How it showed.** A server crashed every 6 s for 48 s while its devices kept vanishing, and was then down for 10 s. The other servers removed its live members 5 s into
that outage, instead of after 35 s (P3, P6).

**Cause.** The TTL counted from the last full renewal, and some device was absent at each one. A partial renewal kept the other entries only while it was fresh.

**The earlier argument.** A date for each entry [had been rejected](../../decisions/failures/partial-renewals.md), because a server that gets only forwarded renewals would expire them earlier. A model
developer who had not written it found that this holds only while a forwarded renewal has one date and a partial one no signature.

**Fix.** An entry's TTL counts from the last renewal that covered it, full or partial (`roster.Origin.GetEntryRenewedAt`). Its lease was running then, so P2's sum is unchanged, and the
Spin model confirms that. Partial renewals are signed, and a forwarded renewal has a date for each entry whenever one is later than the last full renewal. The signature bounds all of them.

**Cost.** One signature a second while renewals are partial, and about 6 bytes for each entry in a renewal that is then forwarded.

**Limits.** A room of version 2 keeps the old rule, because release 0.2 would otherwise disagree with this one for 30 s. A new leader inherits only the origin's dates. If that origin
had absent entries, it uses the old rule for those that may be among them, until a renewal or a forwarded one arrives. Both are known issues, with tests:
the first and the second. No fix of the second was tried. It needs a date for each entry in what a leader publishes to its edges.

**Tests.** `TestShortOutageAfterACrashLoopHidesNoLiveMember`, in which a third server gets only forwarded renewals, `TestPartialRenewalRestartsTheTTLOfOnlyTheEntriesThatItCovers` and
`TestNewLeaderRestartsNoTTLOfAnAbsentEntry`. `TestOnlyFullRenewalsAreSignedOrReturned` forbade the signature, and now requires it.

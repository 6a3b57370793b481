Superseded by [unconfirmed dates](../../decisions/roster/unconfirmed-dates.md): read limits have replaced the comparison of dates.

# A banned server fetched stays that began after its ban

**Found by** a model tester, on real processes. It is a regression of [an unreleased fix](restore-omits-stays-of-left-rooms.md).

**How it showed.** A server was down during the ban of another's only user, and recorded three stays before it received the ban. It then served them to the banned server (R10, S10).

**Cause.** The read filter looked only at control parents. Every event that is concurrent with the ban passed it, however long the partition.

**Fix.** The event must also be dated no later than the former server's last exit. A user's resolved member event caps that date, so a banned server gains nothing from a future-dated leave on old parents.
Control events name no call events, so only clocks can order the two.

**Cost.** A restored former server [does not get back](clocks-bound-a-former-servers-reads.md) other servers' events from just before its exit, for as long as the clock that dated the exit was behind.

**Not covered.** If that clock was ahead, concurrent events within its error are [still served](clocks-bound-a-former-servers-reads.md). Their origin would have pushed them to a reachable server anyway.

**Test.** `TestReadFilterHidesConcurrentEventsDatedAfterTheExit`.

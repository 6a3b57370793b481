Superseded by [unconfirmed dates](../../decisions/roster/unconfirmed-dates.md).

# A short outage let a reset clock of release 0.2 delete a new stay

**Found by** a model developer, as the rest of [an earlier fix](unconfirmed-dates-checked-at-arrival.md).

**How it showed.** A server was down for seconds while a peer of release 0.2, whose clock was 100 days behind, recorded a stay. The server fetched that stay, and deleted it at once under a period of 90 days.

**Cause.** A fetched event's early date counted as true, since old history arrives in the same way.

**Fix.** For each room of version 2 and each origin, a server stores a time at which it had all of that origin's events. A new event whose date is over a minute earlier is misdated, and lasts one period from its arrival.
The time is written within 15 s of a load, and then hourly while the room is loaded. An old value only detects less, so no lost link or crash needs a write. It is the earlier of the wall clock and the counted time.

**Cost.** One small row for each such room and origin, which no deletion removes. It shows when the room was last in use, and names no user. One point read for each fetched event with an early, unchecked date.
An old stay that its origin had lost, and that a third server returns, lasts one more period.

**Open.** A date after that time is still believed. In an idle room, that time is its last use.

**Tests.** `TestPeerKeepsAFetchedStayThatRelease02DatedUnderAResetClock` on real processes, and those in `internal/core/exchange_times_test.go`.

# An unconfirmed date deletes and discloses nothing

**Problem.** Release 0.3 judged a date that no mirror had confirmed by four heuristics: whether the server had seen the stay happen, the last complete exchange with its origin, whether the date was in the future, and the
earlier events of its stream. Arrivals were calendar times in three states, which a first peer shifted. Three known issues remained, of which two deleted stays early. A peer without a read limit also compared dates, so a ban
whose clock was ahead disclosed later stays.

**Invariant.** No date that a mirror has not confirmed deletes or discloses anything.

**Retention.** Each call event without `is_date_confirmed` gets one row: its arrival on the [elapsed clock](elapsed-clock.md). It expires one period later. The stored reference time went too, since it only improved dates that no longer count.

That alone failed two tests on real processes, in which all clocks agree that 100 days have passed: the elapsed clock misses such a downtime, and a stay from a server's first second is unconfirmed.
So after new arrivals the server stores one *bound*, a confirmed time that follows them. They also expire one period after that bound.

An event from before format 6 usually has no row. The options were:

| Option | Result |
| --- | --- |
| Count it from the migration | Every stay of a server without peers, and of releases 0.1 and 0.2, is kept for up to two periods, with no fault at all. |
| Write its row in the migration | That scans every event while no node leads. |
| **Keep the old rule for it** | It expires by its date unless an earlier event of its stream is kept, and one period after the migration at the latest. Nothing expires earlier than under 0.3. |

**Former servers.** A peer serves other origins' call events only up to a recorded read limit, or the part of it that its mirrors kept. The first plan also deleted the comparison of control parents. But a server that
entered the room after the exit has no limit, so one disk loss would then have failed the former server's exports for good. The parents stay, and decide only whether a peer reports that it withholds something.

**Cost in availability.** An unconfirmed stay that arrives late, or is restored, is kept for up to one more period, and without peers a reboot's downtime is added. A restored former server's exports fail if
[no peer has its limit](../../../test/known-issues/exit-without-a-read-limit), or a revoked server had relayed a stay. Under right clocks, release 0.3 served those stays by their dates.

**Tests.** `TestUnconfirmedStayLastsOnePeriodFromItsArrival` and `TestNoClockDisclosesAStayToAFormerServer` draw wrong clocks and faults. The second first passed on the old code too: its later stay was by a new user, whose
entry was a control parent that excluded it. With a user who was already in the room, the old code fails it.

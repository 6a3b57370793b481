Superseded by [the migration of room version 2](../../decisions/roster/room-version-2-migration.md).

# Two servers' repetitions undid each other without end

**Found by** `TestRandomForksOfVersion2KeepTheLastDecisions`, in 1 of 1,000 seeds. It needs no fault: a lock and a ban on two servers within one round trip suffice, in a room of version 2 whose history makes a merge undo both.
On links of a constant delay, the two requests became 603 events in 6 s, and the room stayed public on two servers. On real servers the room had 103 events after 16 s, and 27 with the fix.

**Cause.** Each server repeats in the commit that merges a fork. So both repetitions were concurrent again, and their merge undid both. Only jitter or the quota ended that.

**Fix.** A server whose repetition is undone waits if that of a server with a lower name is undone too. It then repeats on top of that server's event, without a fork. The wait ends after 5 s, because the other server may be down.

**Rejected.** A delay of the first repetition: devices would see the state without it. A random backoff: it delays an uncontended repetition too, and must be scaled to the round trip.

**Cost.** One round trip for each preceding server, or 5 s if one fails just then. Requests treat the lock, ban or kick as in force meanwhile.

**Test.** `TestConcurrentRepetitionsTerminate`.

Superseded in part by [joins-in-transit](joins-in-transit.md): the dating of a request by its upper bound.
[The downtime of a reboot](reboot-downtime.md) supersedes the costs below that concern reboots, failovers, write epochs and entering through release 0.3.

# The order of joins and removals on the elapsed clock

**Problem.** A first join can be delayed, and a removal cannot name a membership that does not exist yet. Release 0.3 dated each removal by its signer's wall clock, corrected by an offset from the link's hello.
Four known issues admitted a removed device under a wrong or stepping clock, and each earlier correction had caused another. On that release, `TestJoinOrderSchedules` admits the overtaken join in 12 of 64 runs, and refuses a later one in 1.

**Invariant.** A first join ends exactly if a removal's time lies between its request and its admission. That time is an upper bound on the [elapsed clock](elapsed-clock.md), so time that a clock fails to count refuses a join and never admits one.
Rejoins keep [their baseline](../../bugs/memberships/rejoin-invariant.md), and use no clock at all.

**Mechanism.**

- A removal's time is an unsigned field of its `SignedEvent`, so the store, the mirrored log and every path that sends events have it. Each frame states the offset of the sender's elapsed clock, from which the receiver computes the age.
- The receiver subtracts that age from the arrival, or from the frame's echoed time plus 1 s if that is earlier. Without the second bound, a receiver that was paused would date the removal at its resumption.
- A removal without an age, as from release 0.3, counts from its arrival. In a room that is being entered or replayed it counts as old, or every past end of the call would refuse the entering join.
- The date is late by the link's delay, so the receipt waits for a roster report from each server that it concerns, for at most that 1 s. The first version skipped servers without a link, and a model acting as tester saw a restarting one refuse a join that followed the receipt.
- A request is dated from its arrival at the edge. Dating it at the core added the time for which an edge had held it in an election, and a model acting as tester saw such a join undo a kick.
- A removal that waits for its parents is stored as pending. Release 0.3 forgot its date at a restart, and admitted the delayed join.
- `admission.DecideJoin` is pure. The edge's goroutine pins its rows in `store.RowCache`, which every write updates, so no version check is needed.

## Options

| Option | Result |
| --- | --- |
| End every membership that was admitted without the removal | Needs no time, but after a cut of 90 s it ends the next meeting on all other servers. `TestLateCallEndSparesTheNextMeeting` keeps that case. |
| Order a first join at its admission | A delayed join undoes a kick. |
| A table of removal times beside the events | One more read for each event that is sent, and pruning. Not built. |
| Wait 2 s for a summary before the receipt | 1 s bounds the dating error, and a roster query needs no new message. |
| Order two joins of one device by the elapsed clock alone | Built first. After a power loss, a user who had hung up and asked to join during the outage was refused as `REPLACED`, and so was the rejoin of a lost join. |
| Let the device's clock decide whenever the bounds overlap | Built. A step of 5 minutes reversed two joins that were 100 ms apart. |
| Let it decide only if a server clock confirms its difference | Chosen. The first version also accepted a backward step of the server's wall clock, which a device on the same machine shares. Only a growth of the offset can be downtime. |
| After a reboot, refuse whenever the two wall clocks disagree | Built. A simulated application that restarted with another clock offset lost its join to its dead predecessor (`TestCoincidentSchedules`, seed 2). The downtime is not negative, which often shows which clock has stepped; otherwise the earlier estimate counts. |
| Suspect a downtime only if the checkpoint has no known age | Built. A rebooted node observes the old checkpoint before it leads, which gives that an age (`TestNodeSchedules`, seed 139). Every change of the boot now counts, and the checkpoint keeps it. |
| Give old `Expiry` rows their baseline in the migration | It needs a scan of all events without a leader. The rejoin finds its leave instead, off the event loop. |
| Spare a rejoin if the removal's age predates its series | Not built. A reboot of the home server would date a later removal before the series, and admit a removed device. |

## Cost

`BenchmarkFirstJoins`, 28,000 joins on four cores of a loaded machine, alternating, in µs for each join:

| | Event loop's CPU time | Wall time with one edge |
| --- | --- | --- |
| Release 0.3 | 206, 202, 265 | 216, 209, 280 |
| Facts read ahead | 127, 144, 183 | 175, 198, 274 |

One edge gains less than the loop, since it reads and then waits. The loop still reads the store for a join that states a write epoch, and for a user of 64 rooms or more.

- A removal's receipt takes one more round trip, or 1 s if a server that it concerns does not answer. Each frame has about 9 more bytes.
- [A join that waits through a reboot](../../../test/known-issues/reboot-refuses-a-waiting-join) can be refused once. Release 0.3 admitted it under right clocks.
- A rejoin that has neither a record nor a context is refused by any removal of its device. The SDKs always return the context.
- A server that enters a room through a peer of release 0.3 learns no ages, and admits a join that an earlier removal has overtaken.
- After a reboot or a failover, two joins of one device are ordered by the two wall clocks. No error of one admits the earlier join, but a forward step of the server's together with a step of the device's can.

## Hanging up one's own device

A `CallRemoval` needs level 50, and servers of release 0.3 would reject one below it. All of a user's devices are on one server, so that server commits the leave, marks the `Expiry` and dates a removal without an event.
The request must name the device, because the keys of expired devices are hashes that cannot be listed.

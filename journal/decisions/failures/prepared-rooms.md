# Followers prepare the adoption, and local rooms wait

This continues [the takeover](takeover.md). The targets are the adoption of 15,000 rooms in 1 s, and joins within 3 s at p99 during `site-loss`.

## Where the time went

A new leader's event loop in `BenchmarkTakeover`, with 100,000 devices in 14,285 rooms, for 8 s after the fault. Each column is one profile on 11 shared cores, in seconds.

| Part | Before | With prepared rooms |
| --- | --- | --- |
| Registering the rooms | 1.22 | 0.56 |
| Finalisations | 1.34 | 0.57 |
| The exclusion rule, within those: three passes over each member | 0.29 | Under 0.03 |
| Reads of links and grants, within those | 0.22 | 0 |
| The whole loop | 4.37 | 2.34 |
| The adoption's duration | 3.8 | 1.9 |

Nearly all of it was cache misses of about 0.5 µs, in objects that the follower had decoded long before. The floor of an adoption is the inserts into the core's tables: about 2 µs for each member, or 0.2 s.

Two profiles from separate machines showed what the benchmark lacks. Loads of idle rooms for joins were 0.54 of the loop's 1.99 s before the fault.
After it, the goroutine that releases the batches was busy for 2.1 s of 6, half of that with the rooms' descriptions, which it encoded for six edges and compared for its own.

## Design

**Invariant.** The loop runs the same steps for every room. A follower only computes their inputs earlier, and any write to the room's rows or join records discards those.

| Change | Mechanism |
| --- | --- |
| Prepared rooms (`preload/prepared.go`) | After 0.5 s without a write, and 1 ms more for each entry, a follower puts a room's entries, user IDs and memberships into three allocations. `rooms.ReviewPreloaded` applies the room's own exclusion rule. That verdict ends where a shown entry would be checked again. Guests, admissions, stages and unsettled graphs get none |
| Local rooms (`rooms/local_rooms.go`) | Nothing awaits a prepared room without another server: its edges confirm it, and streams list its prepared entries. It is adopted in idle time, or by 10 s. A request that needs every room, an edge that lags by over 2,048 rooms and a grace period end that |
| The schedule | It begins as late as the urgent rooms permit: at 1.5 s if all are urgent, as before, and at 3 s if under a third are. Idle time adds at most 512 rooms to a batch |
| Later shedding | While rooms are deferred, a join waits at its edge for 5 s instead of 3 s |
| Digests of the state | An edge echoes a digest of each room's moderators and description, which the first update then omits. Large batches go to the edges in parallel |
| Prefetched rooms (`preload/prefetcher.go`) | The goroutine that reads a join's rows also loads its idle room. A guard in the store discards a load that a write overtakes |

The last two rows have no measurement of their own.

## A slowed loop

The benchmark's loop has spare time, and the real one has none. So a patch made a new leader's loop spin for five times each iteration's duration, with a quarter of the load: 25,000 devices in 4,166 rooms, 30% of them shared,
and 250 joins a second, on three cores of a busy machine. Each figure is one run, in seconds from the fault. Two runs of one build differ by up to 2 s.

| Variant | Join p99 | Confirmed on the peer | All streams have begun |
| --- | --- | --- | --- |
| Prepared rooms | 8.6 | 4.2 | 7.4 |
| Local rooms wait, and the others are spread over 1.5 to 5 s | 5.8 | 5.9 | 5.9 |
| The others at the earlier rate, from 1.5 s | 6.8, 5.1, 7.0 | 4.1, 4.0, 4.0 | 4.2, 4.1, 4.0 |
| With shedding after 5 s | 5.0, 3.9 | 4.4, 4.0 | 4.4, 4.1 |
| With that, from 3 s (chosen, for this share) | 2.2, 1.5 | 5.3, 5.0 | 5.3, 5.0 |
| From 4 s, and shedding after 3 s | 5.2, 5.0 | 7.4, 6.7 | 7.5, 6.9 |
| From 4 s, and shedding after 5 s | 2.1, 1.0 | 6.0, 3.9 | 6.0, 3.8 |

I first expected the deferral of local rooms alone to free the joins. It did not, because resumes precede joins at the edges, and the schedule took most of the loop just while those arrived. A start at 4 s leaves too little of P5's time.

## Results

`BenchmarkTakeover` ran alternately on fcfc1a2c and with all of these changes, and with the release's other changes of the same time, among them the [request window](request-window.md). Times are in seconds from the fault, of which the election takes 0.5 to 0.6.
The old benchmark has one stream of all rosters, and the new one has 24 that divide the rooms.

| Load | Build | All rooms adopted | All streams have begun | Join p99 |
| --- | --- | --- | --- | --- |
| The slowed loop | Before | 11.2, 12.9, 14.1 | 11.4, 13.1, 14.3 | 12.4, 16.3, 17.4 |
| | After | 7.2, 7.9, 8.1 | 5.4, 5.7, 5.6 | 1.9, 2.1, 2.9 |
| 100,000 devices and three peers, on eight cores | Before | 4.0, 3.6 | 4.1, 3.8 | 1.0, 1.0 |
| | After, with 128 adoptions in a batch and the priority boost | 3.6, 2.9 | 3.2, 2.5 | 1.3, 0.8 |
| | After | 3.1, 2.4 | 2.7, 2.1 | 1.0, 0.8 |

These are single runs of `site-loss` on separate machines, with 18,000 rooms. The adoption counts from the election.

| Build | Violations | Shared rooms; all rooms adopted | Joins in the failover: p99; max | Shed joins |
| --- | --- | --- | --- | --- |
| Before | 14,726: no roster for 10.1 s | | 11.3; 13.0 | 6,690 |
| Prepared and prefetched rooms, and the request window | 0 | 5.7 for both | 7.3; 8.0 | Over 850 |
| All changes | 0 | 3.3; 4.4 | 3.2 to 3.5; 3.8 | 0 |

So the slowest join meets its target of 5 s. The p99 misses its 3 s by a little, and the adoption misses its 1 s by far.

## Not built

| Option | Why |
| --- | --- |
| Answer a peer's summary from a deferred room | It is the only way to a cost that follows the changes on a server whose rooms are all shared. But link losses, absences, forwarded renewals and late restrictions would each need a second implementation |
| Adopt in parallel while the loop waits | The inserts stay serial, and each join of the threads waits for the slowest virtual core |
| Let a follower own a whole table of rooms | Every lookup of a membership would have to tell an adopted room from a deferred one |
| Take the previous leader's roster as the verdict | Its graph can lag its store by a ban |
| Push recent events on a new link, for [the distant peer](../../../test/known-issues/distant-peer-in-a-slow-failover) | Shared rooms are now adopted first, which makes that case rarer. Slow disks would still cause it |

## What stands in the way

**An adoption still costs about 80 µs for each room here, and about twice that on separate machines**, in a flat profile. So 15,000 rooms need over 1 s of a loop that also has 30,000 resumes. Only shared rooms delay anybody now.

**Costs.** A follower holds about 0.5 KB more for each member, by the sizes of the types. The entries of a prepared room stay allocated until its last member from before the takeover has left.
A suspension, an erasure or a comparison of rosters still waits for every room.

## Two leads

- **Devices removed another server's live speakers with `UNSPECIFIED` after an overloaded failover.** The same random schedule repeated it, 730 times. Three voters shared half a core, and six of their leaders were killed or cut off,
  so the server was ready for about 3 s of the 35 s before. Its entries expired in the same seconds, as P2 requires. Two of the three printed examples were in the hall, whose summaries give that reason for any departure.
  The third was between two devices of that server. A snapshot gave every omitted member that reason, which [is fixed](../../bugs/sdks/snapshot-reports-an-expired-member-as-departed.md). Why that member was omitted is not traced.
- **A failover at 3% of a core** with 6,000 devices in 2,000 rooms. With only the new leader starved, another node took over, and there was no violation. With both remaining voters starved, the adoption took 4.6 s,
  but they then lost their majority for the rest of the run, and the peer expired their members.

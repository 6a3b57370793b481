# A takeover that costs what changed

[Prepared rooms](prepared-rooms.md) have since replaced parts of this design, and of what it lists as not built.

## Problem

A new leader loaded every room, sent every roster to every edge, and decided a resume for every session before its first confirmation.
With 100,000 devices that took 7 s on 3 cores. The target is a gap in confirmations of 1 s, and joins within 3 s at p99 and 5 s in all.

## Design

- **Deferred rooms** (`core/rooms/deferred.go`). The core starts without its rooms. It adopts one when a request, an event, a lease or an edge needs it, and the others in the background, in a lane of their own.
  Followers apply each committed write to their preloaded rooms, so an adoption rarely reads the store.
- **Edges keep their replicas** (`edge/takeover.go`). An edge states the batch position of its replicas. A room without a later write is unchanged, and the core confirms it unread. The others are stale until their first update, and are adopted first.
- **Dormant sessions** (`edge/dormant_sessions.go`). A session stays attached without a resume, and its keep-alives name its membership. A request or a removal resumes it, and the background resumes 2,000 a second.
- **Early answers** (`core/call/early_resumes.go`). The lost node's devices are in nearly every room. Their resumes in unchanged, deferred rooms are answered from the stored entry and the inherited lease, and decided in full after the adoption.
- **Overlapping commits** (`commit/overlap.go`). Up to four batches are in flight, 4 ms apart, so a commit waits for one round trip and not for the previous batch too. Slow disks get one batch at a time.

## Elections

A follower suspects a leader after 0.5 s without a Raft message or a disk notice, and reports that. The first candidate campaigns once every reachable voter agrees, so one follower's stall elects nobody.
Raft's timeout of 1 s remains for the other cases. A leader that returns between the pre-vote and the vote costs about 1 s.

Two branches of the log without a majority used to elect nobody. After 3 s the outranked nodes now yield, and the leader replays their records before it serves (`node/branches.go`).

## Measurements

`BenchmarkTakeover` runs three nodes 10 ms apart and a peer in one process, with 100,000 devices in 14,285 rooms and 800 joins a second. Times are in milliseconds. Each row but the last is one run on a shared machine.

| Build | Cores | Elected | Gap | Join p99 | Slowest join |
| --- | --- | --- | --- | --- | --- |
| Before | 3 | 1,192 | 7,231 | 11,360 | 14,703 |
| Deferred rooms | 3 | 1,216 | 1,638 | 8,248 | 8,346 |
| Election after 0.5 s, dormant sessions | 3 | 659 | 1,077 | 3,403 | 3,475 |
| Overlapping commits | 11 | 552 | 701 | 1,042 | 1,339 |
| Early answers, and a third of the devices resume | 11 | 523 | 713 | 2,683 | 2,772 |
| The same with the release's other changes, three runs | 11 | 576 to 586 | 668 to 797 | 989 to 1,093 | 1,205 to 1,327 |

With 20,000 devices and `-large-room-count 20`, one run had a gap of 606 ms, and its slowest join took 851 ms.

Only the last two rows have devices on the lost leader. Their absence hid a fault that `site-loss` then showed on separate machines: their resumes had every room adopted ahead of the stale rooms and the joins,
for gaps of up to 6.4 s. With early answers its gaps were 0.9 to 2.3 s, on hosts that took 40 to 70% of the CPU time. That run still failed, by joins that the core refused and that were retried.

### Work on the event loop that followed the server's size

A CPU profile of a new leader with 100,000 devices in 18,000 rooms and 1,100 joins a second had 5.55 s on the event loop, from 5 to 14 s after the failover.
The second column is the removed code's share of it; the profile was not repeated. The last is `BenchmarkRequestsOnALargeServer`, with 18,000 empty rooms on three shared cores, in three alternating runs.

| Change | Share of the profile | Benchmark |
| --- | --- | --- |
| The rosters count the calls (`roster.CallCounter`), so a scrape scans no rooms | 0.44 s, 8% | 1.0 to 2.2 ms, then 1.6 to 1.7 µs |
| A watch looks up its rooms (`rooms.ListSelected`), and does not scan all | 0.29 s, 5% | 1.4 to 3.4 ms, then 12 to 14 µs |
| Watchers are indexed by room | 0.15 s, 3%, less one lookup for each changed room | |
| A flag says that a membership has ended, in place of a lookup for each keep-alive | 0.19 s, 3% | |

The store reads remain: 0.25 s to load rooms, 0.22 s to answer peers' summaries, and 0.06 s for read limits.
`JoinRecords.Take` had 0.42 s in a profile of the first 7 s. That was no store read, as first guessed: 0.28 s of it decodes the records of adopted rooms.

### Joins behind the adoption

On separate machines the leader still completed almost no join until its adoption had ended, and the slowest took 14 s. The event loop was saturated: a resume after the early answers adopted its room
in the edge's queue, each join waited behind 30,000 of those, and was then shed with a hint of 2 to 3 s, often twice. To reproduce that, the loop of `BenchmarkTakeover` was made to spin for 0.4 times each task's duration,
with 110,000 devices and 1,100 joins a second. Each row is one run on eight cores that others used too, so a second is within the noise. Times are in seconds.

| Variant | Join p99 | Slowest | Adoption ends |
| --- | --- | --- | --- |
| Before | 6.3 | 7.4 | 5.8 |
| The adoption yields for 1.5 s, and then keeps to a schedule; hints grow with a join's age; 500 background resumes a second for each edge | 6.3 to 6.5 | 6.5 to 7.1 | 6.2 to 6.8 |
| In a late queue, a resume leaves its room to the background | 6.2 to 6.5 | 6.3 to 8.0 | 7.1 to 7.6 |
| No shedding during the adoption (chosen, until 5 s) | **3.3** | **4.8** | 8.2 |
| The same with a share that grows with time; with half of the loop from 1 s on | 7.9; 6.8 | 9.0; 7.5 | 7.4; 8.2 |

I first took the order of the lanes for the cause, and the schedule alone gained nothing. The loop has no spare capacity, so each admitted join delays the adoption's end, which P3 bounds at 10 s. That is why shedding
returns after 5 s. The adoption costs about 20 µs for each member, in a flat profile of cache misses. The last row's tail includes joins that the benchmark's devices let grow too old, by sending no keep-alive.

### Less work on the loop

The times are seconds in CPU profiles of the loops of `BenchmarkTakeover`, the peer's included, for 10 s after the fault. It had 110,000 devices and 1,100 joins a second, and the loop spun for 0.2 times each task's duration.
Each column is one run. Some unchanged functions also took a third less in the second, so the changes explain only about 1.2 s of the difference, or 15%.

| Change | Before | After |
| --- | --- | --- |
| A join's prefetch reads the user index for the limit of devices | 0.43 | Under 0.02 |
| A graph is swept only in a tick in which one of its pages is due (`graph/sweep_queue.go`) | 0.45 | 0.16 |
| The commit inserts a batch's rows; see [the join rate](../speed/join-rate.md) | 0.17 | 0.01 |
| Urgent leases are found outside the loop | 0.14 | 0 |
| Followers preload the open read limits | 0.13 | Under 0.02 |
| Followers decode the join records | 0.41 | 0.30 |
| A lease is inside its membership, and its deadline in the heap | 0.19 | 0.14 |
| The registration of the rooms, which includes the join records | 1.78 | 1.71 |
| The whole loop | 8.0 | 5.8 |
| Join p99; slowest | 5.5; 5.6 | 4.2; 4.4 |

With a spin of 0.4 on a busier machine, the adoption ended after 13.6 and 10.2 s, and p99 was 24 and 13 s. Without a spin, a build with part of the changes had a p99 of 2.0 s against 1.0 before, while the machine's load doubled.

I expected to halve the cost, and did not. **The registration still takes about 15 µs for each member.** Decoding the join records earlier gained little, because the decoded record is as cold as its bytes were.
What remains is a cache miss in each of five tables and in each object that a follower allocated long ago. Only a follower that builds the rosters and memberships itself would remove that.
A peer's room list now uses one iterator, with no gain beyond the noise.

### A federation of 120 servers

In `national` the largest server has 15,000 rooms, nearly all shared, and one of them with 100 servers. Six of its peers fail over at the same moment. Two runs on separate machines, and reading the code beside their profiles, showed these.

| Problem | Evidence | Change |
| --- | --- | --- |
| A join waits for each participant's summary, and a peer that had failed over too sent that only when its background adoption reached the room | By reading; a simulated join took over 2 s | A waiting request sends `summary_reminder`, which has the peer adopt the room |
| Early answers ended after 2.5 s. A later resume could wait for the background, and an edge admits no join while many do | The slowed benchmark's last resume took 6.5 and 9.1 s in two of six runs | They last while the room is deferred, and tell the edge that its replica is current. Two timers are gone |
| Each tick decided every parked join again, and resuming a room scanned the parked joins of all rooms | By reading | Only its room resumes such a join, from an index |
| Each join and each summary read all 20,000 offers of the large room | 0.85 s of the loop's first 5.6 s | A join reads those of moderators' servers, and a summary none while the answer is known |
| The answer that follows a join read from the store the event that the same batch had pushed | 0.36 s of 4.4 s in the benchmark | It omits that event |
| Over 256 changed rooms were left to the background, and the gap lasted until then | By reading; no profile shows that it happened | The limit is 2,048 |
| A returning node's first batch read the evicted pages of every room | 14,700 reads in 1.2 s | The room keeps its last description |
| Peers that had failed over asked for their room lists, which the loop read | 0.20 s of 3.5 s, 90 s after the fault | The link's goroutine reads them |
| Each edge resumed 500 dormant sessions a second, whatever the core's backlog | By reading | It waits for the answers, with a window of 100 |
| Half of the leader's heap had ordinary pages | 1 GiB of live objects | 4 GiB have huge pages |

The scan of the offers was partly mine: I had put it ahead of the check for a moderator, to save 0.09 s, and it then cost 0.42 s.
A reviewing model found that other servers' entries do not expire in a deferred room. Rooms with a renewal older than 20 s are now adopted first, like those with an old lease.
Most simulated tests of deferred rooms had inherited the last second of a grace period, and so deferred no room. They now wait for its end, and still pass.

The benchmark's flags `-device-count 42000 -room-size 3 -peer-count 4 -peers-per-room 1.7 -join-rate 600` resemble that server. These runs had six cores of a busy machine. Only the last two rows ran in turns, and so only the huge pages have a figure of their own.

| Build | Loop's CPU time in 8 s | Adoption ends | Join p99 |
| --- | --- | --- | --- |
| Before, with 1 GiB of huge pages | 4.4 | 4.9 | 1.8 |
| All changes but the huge pages | 3.9, 3.6, 3.7 | 4.4, 4.0, 3.9 | 2.2, 1.9, 1.1 |
| With them | **3.2, 3.4, 3.1** | 3.6, 3.7, 3.3 | 1.8, 2.0, 1.3 |

The joins did not gain here: the loop is not saturated, and a join in a shared room needs a summary from among thousands on its link.

I also tried later schedules, on a quarter of the devices with a loop that spun for six times each iteration's duration. Each row is one run of each shape, and the times are in seconds.

| Schedule | Mostly local rooms: p99; adoption ends | Shared rooms |
| --- | --- | --- |
| From 1.5 to 5 s (kept) | 1.2; 5.9 | 2.7; 8.8 |
| From 3.5 to 8 s | 1.0; 6.1 | 2.0; 7.2 |
| Only in idle time, until 8 s | 1.1; 6.4 | 2.1; 7.9 |

The differences are within the noise of the work itself. A late adoption breaks P3 and a late join only a target, so the schedule stays.

## What stands in the way

**A takeover still costs what exists: about 200 µs for each shared room on this machine, and about three times that on the machines of `national`.** The floor of the design is the rooms that change, a few hundred.
In the second run the loop had 85% of a core, and needed 13.6 s; that was before the early answers, the offers, the room lists, the window and the huge pages changed. The gap was 3.0 to 4.3 s, of which the election took 0.8 s and the core's start 0.8 s. No trace covers the rest.

With them and the release's other changes, the third run adopted the rooms in **7.0 s**, the leader's own edge was overloaded for 4.5 s, and the gap was 1.8 to 3.8 s, after an election of 1.3 s. The benchmark declared that run void for its choice of another server's leader, so only the logs count.

| Part of the loop's first 5.6 s in the second run | Seconds |
| --- | --- |
| Finalisations: first updates to the edges, answers to the peers, exclusions | 1.6 |
| Peers' messages, nearly all summaries | 1.3 |
| Registering the rooms | 1.1 |
| Timers, with the waiting joins | 0.8 |
| Edges' inputs and the rest | 0.8 |

Building rosters and memberships on the followers would remove about a quarter of that by these profiles, so I did not build it. Every room must be adopted within 10 s for two reasons, and only both changes together would remove the rest:
other servers' members are confirmed only after an exchange of summaries for each room, and a stream of all rosters begins with each of them.
The first needs a link that resumes by one digest, and the second a snapshot from the edge's replica.

## Not built

- The background adoption and the summaries for peers still visit every room: 2.5 to 5 s in the benchmark, and 8 s in that run. Until then, the limit of devices for each user counts only adopted rooms.
- A `WatchRosters` stream ends at a failover, and one for all rooms waits for the adoption.
- A follower dials its peers in advance, but the TLS handshake and the hello follow the election. A deferred room's summary costs one more round trip. So [the distant peer](../../../test/known-issues/distant-peer-in-a-slow-failover) remains an issue.
  The peer could push its unacknowledged events without waiting for a summary.

Seed 9027 of `TestOverlappingNodeSchedules` fails, as it did before this work (P3). A server returns from a lost majority, and lacks a member who joined meanwhile on a server that is now down. The cause is untraced.

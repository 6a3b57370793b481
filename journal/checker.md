# The promise checker

## Problem

The checker runs inside the load generator, whose CPU is the first resource to saturate. It has to
cover all pairs of a call of 2,000 senders (4 million key receipts for each rotation), 100 million
roster additions in a broadcast, and an hour of churn. It must also be exact at the limits, and work
on virtual time.

## Options

Only the chosen design was built. The others were rejected on arithmetic, not on measurements.

| Option | Verdict |
| --- | --- |
| Log everything, and check afterwards | 4 million receipts of 80 bytes every 10 s is over 100 GB an hour. |
| Compare all rosters once a second | Needs a ticker, costs members² each time, and misses a state that breaks its limit for under a second. |
| Check each state over its whole interval when it changes | Chosen. The faults become sorted interval sets for each pair of servers, so most rules are one question: is there a settled instant between the deadline and the change? |
| Key receipts stored at the receiver | A frame would take 2,000 locks to check its receivers. |
| Key receipts stored at the sender | Chosen. A receipt takes one of 2,000 locks, and a frame takes one. |
| Reuse the indexes of departed members | Every per-pair entry would need an owner tag. Pages of 16 entries, allocated on use, bound the memory without that. |

P4 and P7 are checked once for each generation, when it retires, not for each frame. That also
catches a key that is encrypted for a departed member after the frame was sent. A retired generation
keeps one holder, the first that left, which is enough to report a sender that returns to it.

## Measurements

`go test -run none -bench . -cpu 4 ./internal/bench/check`, on a shared 32-core AMD EPYC with a load
average of 30 to 43, so the times are upper bounds. Each is wall time on 4 threads.

| Benchmark | With `sync.Map` | With the ID table | Heap |
| --- | --- | --- | --- |
| Rotation of 2,000 senders: 8 million records | 0.66, 0.68, 0.75 s | 0.52, 0.60, 0.55 s | 74 MiB, 140 MiB with four generations |
| 100 million roster additions | 6.4, 7.2, 7.3 s | 4.4, 4.5, 4.5 s | 56 MiB |
| One frame from each of 2,000 senders: 4 million pairs | 20 ms | not repeated | |
| An hour of churn: 15,000 memberships, 360 rotations | 24 s | not repeated | 45 MiB |
| 15,000 calls of 7, with 13 memberships each | 8.3 s | not repeated | 375 MiB |

I expected `sync.Map` to cost little. It took 49% of the broadcast's profile and 27% of the
rotation's, because it hashes and compares a 32-byte key through an interface. IDs are hashes already,
so an insert-only table that uses their first bytes replaced it. The largest remaining cost of a
receipt is the cache miss on the sender's page.

Memory is not constant: each membership keeps its dates and event IDs until the final comparison.
Only the state for each pair is freed.

## Readings of the promises

- **A ban is dated by its target's home server.** "First sighting on any roster" would date it on the
  banning server, and then demand a lockout from senders on the far side of a cut, which cannot know
  of it. The ban's own clause covers the near side.
- **Ghosts get no allowance.** Almost every ghost would appear just after a heal, so an allowance
  would void the rule.
- **A cut is about information, not about being connected.** A server that hears the home server over
  two relays or a one-way link may keep its members. My first idea, 60 s without reachability, was
  wrong for a server that restarts and learns a recent renewal from a peer. The timeline therefore
  carries, for each pair, the latest time from which news can have travelled.
- **A pair belongs to the later join request**, even if the earlier join is unfinished. Counting only
  finished peers would leave the pairs of concurrent joiners in no figure, and those are the slow ones.

## Mistakes

The boundary tests found one false report: a device that added a dropped member again was also
charged with having lacked it since its join, because a removal by a leave is not dated.

The first run with overlapping faults gave a heal-to-convergence maximum of 62 s and no violation.
The figure was wrong. It charged a heal with any member on which the servers had not been unanimous
since before it. While another server stayed cut off, that held for most members, so an ordinary
leave a minute later counted. It now looks at the age of each pair's own difference.

The same run counted two joins as incomplete whose only open pairs were with an unreachable peer, as
far as their dates show. The joiner's own server was isolated later, and I had let that outage erase
the peer's earlier one. A peer is now excluded if it was unavailable at any time at which the joiner's
server was reachable.

A frame first had one time, read before the encrypt call. Under CPU starvation that call can wait over
a second for the SDK's lock, and a join storm reported P7 for a frame "sent" 2.04 s before a join. No
frame leaves before the call returns, so P7 now uses the time after it.

## Sensitivity

A run of 110 s with seven overlapping faults reported no violation. With the faults withheld from the
checker, the same scenario reported 311 for P1, 141 for P2, 2,010 for P3, 797 for P4, 35,633 for P5 and
192 for P6. No fault can break P7, so only the scripted histories exercise its reports.

## Two reports that no promise backs

**An event that is acknowledged during the final read** was reported as lost, and a server that entered the room then as unavailable. The end of a run is now the start of the last read, and
such a receipt causes another read while time remains. The home server must still return an event that was sighted earlier. The comparison of rosters and heads is unchanged, so a
run that ends while joins are admitted can still report a difference that is under 10 s old. Skipping it would hide the old ones too.

**A server's stream had 1 s to follow its device**, where P3 allows 10 s. It now has 10 s. Changing only the constant would have dated every addition on every device, and left the last 10 s of a run
unchecked, so the final roster decides a change that is over 1 s old. A change that a fault or a broken stream follows within 10 s is no longer judged.

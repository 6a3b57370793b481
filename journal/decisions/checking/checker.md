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

## Broken builds

Six builds with one deliberate fault each had passed. Each was rebuilt from a patch of a few lines, and run on the stricter checker.

| Patch | Why it passed | Scenario | Now reported |
| --- | --- | --- | --- |
| `RouteBundle` returns at once, and the gateway closes each connection after 8 s | Each reconnection began an allowance, so P5 had 0 checks | `smoke` | 20,298 `key_missing`, 13,905 `frame_undecryptable`, 92 `join_incomplete`; 416 unplanned reconnections |
| `createMembership` refuses each ID with an even first byte | An incomplete join was only a count | `smoke` | 70 `join_incomplete` |
| The same with a retry hint, for ever | | `smoke` | 47 `join_incomplete`; 67 shed joins |
| `sealBundle` also seals for the last member that was removed | The hook named a zero ID, which the checker dropped | `smoke` | 385 `unknown_recipient` |
| `rotateGeneration` ratchets the current secret | Indexes differ, and a probe ratcheted only by the difference of the steps | `smoke` | 964 `departed_decrypted` |
| `Decrypt` fails for a call's first 7 s | P5 allows 10 s, and the figure timed key receipts | `smoke` | 5,217 `key_unusable`; the median join went from 0.06 s to 7.4 s |
| `useCurrent` accepts 3 s past `valid_until` | No sender of `faults-short` was deaf during a leave | `stalled-senders` | 4 `key_used_after_leave` |

A build that sheds joins at random without being overloaded still passes, since each retry can succeed and clients cannot
see overload. The summary shows its shed joins.

Join to decrypt could have been timed by frames alone. At one frame a second and 8 receivers that cannot resolve 100 ms, and
a test frame for each pair costs a cipher setup for each of a hall's 4 million pairs. So receipts still time a join, and the
ordinary frames audit them: a failure with the key at hand is a violation, and extends the join to the next success.

The probe of ratchet steps first ran for every pair of a departed member and a sender. With 4,200 devices and a call of 250, the generator
then took 20.6 CPU seconds in 30 s instead of 19.4 (means of three concurrent pairs, on a busy machine). Limited to 8 senders for each departed
member, it took 18.7 instead of 18.5, and still gave the same 964 reports. A device round trip of 100 ms adds 24%, for a goroutine and a timer in each direction.

A server's roster outage was excused whenever it reached no other server of the room, which included every call on one server.
Only the wait for a mirror is excused now. 600 simulated schedules broke none of the new rules.

## Two reports from overloaded runs

Both were the checker's faults, and both were reproduced by dropping server 0's packets above a limit.

**A ghost that was added and removed at the same instant.** The roster stream shares the lossy network, and the checker dated a change by
its arrival. `RosterChange` now has the server's time, and the stream's fastest change relates the two clocks. With 360 devices that
stay 5 s each, and limits of 200 to 500 packets a second, 398 additions arrived over 5 s after their leave, up to 24 s. The server had
made every one in time. My first version estimated the offset for each stream and did not date snapshots. It left 82 false reports in one run,
because a stream that reopens under overload is late from its first byte. The other rules still use the arrival, which is stricter.

**A lockout of 22 s without a violation of P4.** `busy-hour-small` at 7,000 packets a second gave a p99 of 41 s. All of a sample of the
759 stops that were over 15 s late came after the last frame of the run. A sender that cannot rotate is muted, only a frame shows that, and the
final comparison of an overloaded run takes tens of seconds. The figure now ends with the frames, and was at most 14.8 s in the six runs above. A second cause, found by
reading: a muted sender that switched to an expired key counted as using it.

## Nodes and mixed releases

The loss of a node changes the timeline only when it costs the majority, so every other rule stays in force through a failover. The
first version took each retry hint for shedding. A server without a leader gives the same code, which paused the 10 s of 8 joins in
`node-faults-short`; only a hint that says "overloaded" counts now. To see P8 fail, half of the devices ran the first release's SDK, which
has no failover: 3,153 violations of P8 in five rules.

Running the earlier SDK in other worker processes would have been simpler, but frames stay in their sender's process, so no frame would
have crossed between releases. The earlier code is compiled into the generator instead, with its protobuf descriptors renamed.

## Two reports that no promise backs

**An event that is acknowledged during the final read** was reported as lost, and a server that entered the room then as unavailable. The end of a run is now the start of the last read, and
such a receipt causes another read while time remains. The home server must still return an event that was sighted earlier. The comparison of rosters and heads is unchanged, so a
run that ends while joins are admitted can still report a difference that is under 10 s old. Skipping it would hide the old ones too.

**A server's stream had 1 s to follow its device**, where P3 allows 10 s. It now has 10 s. Changing only the constant would have dated every addition on every device, and left the last 10 s of a run
unchecked, so the final roster decides a change that is over 1 s old. A change that a fault or a broken stream follows within 10 s is no longer judged.

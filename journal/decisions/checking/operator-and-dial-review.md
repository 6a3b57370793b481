# Review of the operator's fixes and of the SDKs' dialling

A model that wrote none of these changes read them, and ran them as separate processes on a shared machine. Each case ran once unless stated.

## Bugs

- [Attendance](../../bugs/commands/attendance-misjudges-an-outage.md) took a short restart for an outage, which was new. It still counted a pause, an outage before a second restart, and any outage in the page's export.
- [`token`](../../bugs/commands/token-depends-on-the-server.md) waited for a paused server, and guessed the account of a stopped one.

## Runs without a find

| Run | Result |
| --- | --- |
| A second raise after a lowered hand or a floor, whose first copy is lost, applied, or sent into a restart. Both SDKs | All 12 were right. A server of 0.4 still raises a lowered hand again, and loses no raise |
| 1, 3 or 12 URLs hang or reset for 30 s, and then only the last works. Both SDKs | All 12 devices resumed within 2.3 s. In 0.4 the slowest took 24.6 s, and lost its membership |
| The dials of those 30 s | With 1 or 3 URLs, at most 2 more than in 0.4. With 12 hung URLs, 24 instead of 10 in Go, and 71 instead of 34 in TypeScript |
| Random use of both SDKs with network faults and a stage, with the new SDKs on a server of 0.4, and the reverse | No violation |
| Repeated messages from the SDKs of 0.4 | None of 360 failed |
| Three erasures of a log of 2 MiB, with both mirrors down and the owner restarted | All completed after the mirrors' return |
| The same with quotas of 3 MiB, while mirrors and owner are killed. Once with mirrors of 0.4 | All completed, and mirroring continued |
| The reproductions of pins, summaries, messages, a follower's checks, past attendees, a compaction on a full disk, erasures on nodes, and a paused node | All 8 passed |
| The reproductions of a power loss after a move, `node remove`, a voter without space, and both cases of full mirrors | All 5 passed |
| A join of a call of 600 at 0.3 Mbit/s, whose downlink stalls for 0 to 7 s during the snapshot. Both SDKs | The same dials as in 0.4, and times within 0.1 s |

The marker's pointer and the purge of deep trees were only read.

## Changed tests

| Test | Judgement |
| --- | --- |
| `TestRedialAfterAResetPassesAHungMinorityInTime` | It kept its 9 s and its spacing, but skipped the dials in between without any bound. They must now be as late as the sweep allows |
| `TestFullMirrorsWithDifferentPartsOfASnapshotAreRefilled` | A new case had raised the old one's time for the refill from 10 s to a minute. It has 10 s again |
| "only a distant Firefox keeps a connection to the node that it would dial next" | As strict. It separates the one new probe from the others, and counts it |
| The fixtures of markers, nodes, transcripts and throttled browsers | They gained parameters, and lost no assertion |

The reproduction of attendance after an outage stopped at its ban, which is not saved while a mirror is down. Its port ignores that exit code and changes nothing else. It still requires an empty roster
and both leaves, and the ban's leave had the reason `removed_from_room`. The project's tests lacked that ban, which `TestOutageOfACallWithoutChangesCountsFromTheLastRenewal` now has.

## Leads from the code

- While one mirror needs a refill and the other refuses the whole log or stays down, no compaction runs, not even one that would make the log fit. The health check names the remedy.
- `HasStay` reads 256 events, so a past attendee in lower case can be unknown beside a very active user whose ID differs only in case.

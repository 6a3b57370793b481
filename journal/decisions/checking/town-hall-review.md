# A review of the stage, guests and transfers

A model that had not written the code read it, and turned each doubt into a test. The tests are in `internal/bench/simulation/stage_faults_test.go`. Each fault below failed its test before its fix.

## Faults

| Fault | Fix | Rejected |
| --- | --- | --- |
| A speaker hung up just after a revocation. Receivers got the leave first, never saw the role, and still decrypted it 10 s after the revocation (P9) | A leaver is decrypted for 5.5 s, which covers the 5 s of a frame (P5). Its keys are still kept for 10 s | A flag on the removal: the edge does not have the revocation yet either |
| A server returned from a cut, and kept a former speaker's floor. The chair's checkpoint lacked the revocation, since a stopped server's grant had superseded it | Only a grant of the same server supersedes one. The winner is still the greatest stamp of all servers | Other servers' grants in a checkpoint: an event cannot be stored ahead of its stream |
| A silenced moderator could end its own silence, or give itself the floor | Ending a silence needs a level above the user's, as beginning one does | |
| After a power loss of all servers, a timed floor lasted longer by the downtime | A floor from before an unmeasured downtime is also aged by the server's own wall clock. A clock that is set back meanwhile still extends it | Ending it at the reboot: one server would refuse a speaker whom the others hear. The signer's date: it needs synchronised clocks |
| A resume without `enforces_stage`, as a node of release 0.3 forwards it, kept a membership that claimed to enforce the stage | The core refuses it and closes the connection, in every room, since any can get a stage. The test omits the field, and runs no such node | |
| After an unban, a guest's banned device rejoined by itself with its earlier admission | An admission from before the guest's last ban or unban is void | Deleting the admission when the ban arrives: a replayed ban would delete a later one |
| A knock ended while its admission was in transit. `AdmitKnocks` counted it, or failed if it was that server's last one. Seed 7004 of the node schedules showed the latter | The knocker's server answers with the number that it has stored | |

The check of resumes first broke P6. An edge passed a departed device's pending resume to the next leader in a session with only its two IDs, so the core refused it and the lease fired:
seed 71011 of `TestOverlappingNodeSchedules`. That session now has the device's whole description, which also keeps the name and kind of a restored entry.

One fault remains, with an expected-failure test: [a grant with the greatest stamp](../../bugs/moderation/grant-exhausts-the-stamps.md).

## Wrong guesses

- A restored join passes no ban, lock, closed call, guest rule or silence. It takes the path of a new join.
- The reboot, wipe or rollback of one server moves the end of a timed floor by under 2 s, because its peers measure the downtime.
- A silence binds on a server that enters the room after the moderator's server has stopped or left.
- A guest's ban holds while the guest's server is cut off and then loses its disk, and the banning server is down.
- A transfer ends the new owner's silence, and lets it silence the former one. That owner's demotion stops its links.

The pin of a transfer was only read.

## Store prefixes

Three features had chosen prefixes that a new node never got. `internal/store/prefixes_test.go` now reads the key constants from the source, and requires that none begins with another, and that each reaches a new node and a backup.

## Listing hands

Three alternating runs of `BenchmarkStage`, on three cores at a load average near 100:

| Hands | `ListHands` | With a sort of copied stamps | Only the response's encoding and decoding |
| --- | --- | --- | --- |
| 2,000 | 2.8 to 4.0 ms | 3.1 to 5.0 ms | 1.4 to 2.4 ms |
| 20,000 | 39 to 52 ms | 39 to 54 ms | 23 to 32 ms |

The factor is 13 to 18. Allocations grow by 10.0, and Protocol Buffers alone by 9 to 23, so I found no superlinear step of ours, and changed nothing.

## Changed tests and checks

I read every change since `003ece10` to the checker, the promises and existing tests.

- The checker's longer recovery of a wiped node during a stop of its whole server follows P8: no majority can give it a copy meanwhile.
- The tests of lost joins now require the same membership after a short outage, and keep their earlier case with a long one.
- The room version test waits for resumes between two restarts, within the catch-up allowance.
- `TestRandomFailoverSeriesHideOnlyASilentMember` had begun to draw a relay, which replaced half of its direct cases. It now plays both for each seed.
- This review itself changed the scenario `key-retention`, from 10 s to both sides of 5.5 s.

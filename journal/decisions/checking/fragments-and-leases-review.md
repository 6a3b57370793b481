# Review of fragmented turns, keep-alives that pass joins, the eviction of connections, and the checker's rules for bans

A model that wrote none of these changes read them, and ran unchanged processes under an online checker, on a busy machine. Each row is one run, unless it says otherwise.
That a turn was in fragments follows from its size, and was not observed.

| Case | Result |
| --- | --- |
| A call of 700 behind 256 kbit/s, with 200 updates a second, churn and bans. Five runs, four of them with a cut of the direct path for 12 s | No live member removed, no leaver returned, and a lockout of at most 13.7 s. [The history had a gap](../../bugs/overload/deferred-checkpoint-hides-a-history-gap.md). Fixed |
| What remains in those runs | The call's joins waited for over a minute, leaves were late, and 3 to 275 frames failed (P1, P3, P5). In three runs, one to three joiners' first rosters had a member who had left over 5 s before (P3) |
| The same before the fragments | 651 live members removed, and 19 such first rosters |
| A call of 1,000 behind that link, whose server is killed and restarted | No live member removed, no leaver added, and a lockout of 11.3 s. A leaver stayed listed for 30 s |
| A receiver with 4% of a core, and the loss of the origin's leader | No live member removed, no leaver added, and a lockout of 9.5 s. Joins and leaves were late, and five silent devices stayed for over 30 s |
| A receiver of release 0.4 | No violation at 1 Mbit/s. At 384 kbit/s it removed the live members, as is known, and still lacked them 70 s after the load. The lockout was 9.4 s |
| Five nodes at their connection limits, with 700 members and 2,500 waiting joiners; a node and then the leader are killed, and 40 devices vanish | No member lost, and no silent one kept |
| A restart of 5,000 members beside 2,000 waiting joiners | No member lost with 30% of a core. With 10%, [resumes were evicted](../../bugs/overload/resume-is-evicted-as-idle.md), which is fixed, and members are hidden with or without the joiners |

**By reading only,** no fault was found in the order of fragments, leavers' names and renewals, in their reset with the link, in the bound of their buffer, or in the repetition of a restriction.
No run loaded the event loop with rejoins.

## The checker, against that of release 0.4

| Rule | Finding |
| --- | --- |
| A successful ban needs a write quorum; `unsaved_success`; the `is_mirrored` of a repetition; the stage's copies | Stricter |
| P4 for a ban | It runs from the first answer, saved or not, as P4 says |
| A member's return after a lost ban | Stricter in that the showing server must have lost its own disk. After a repetition has succeeded, it gives another such server P1's 5 s, and a device 5 s more. Release 0.4 ended the excuse at a mirrored receipt, so this is looser, within P1 |

## Changed tests

| Test | Finding |
| --- | --- |
| `TestEvictionSparesAuthenticatedAndMarkedConnections` | It now spares only a WebSocket with a membership, which is the intended change. It no longer covered a resume before its phase; the new test does |
| `TestResumeAtANewCoreKeepsTheTimeOfTheUsersDecision` | Only its fixture changed |
| `TestOldServerIsRefusedByName` | The same assertion, for a first join. `TestOutdatedNodeFailsOnlyTheConnectionOfAJoinedCall` has the other case |

## Leads that were not run

- A turn of over 2 MiB of events is truncated without a checkpoint. The rest is then no backlog, so a history may again lack events without an error.
- A resume in a later frame than the `Hello` is idle until the session has queued it. [Since fixed](../../bugs/overload/resume-is-evicted-as-idle.md).
- A connection that becomes `InCall` between the listener's scan and its close is still closed.

# Review of backlogs, slow disks, panics, two copies of a server, and the refusal of release 0.3

A model that wrote none of these changes read them, and ran unchanged processes under an online checker. Each row is one run, unless it says otherwise.

| Case | Result |
| --- | --- |
| A receiver with a tenth of a core, 1,900 updates a second, churn, bans and removals | No ghost, wrongful removal or lost event, and a lockout of 11.6 s. It shed its own joins, and showed 23 joins and leaves after over 5 s (P1) |
| A call of 500 behind 512 kbit/s, with 400 updates a second, churn and bans | A lockout of 12.5 s, where release 0.4 had 55 s and removed 434 live members. Joins and leaves were late, and nine new devices were sent a leaver |
| The same after the fix below, twice | No such leaver, and 4 and 70 failed frames instead of 82. The call's joins still wait until the load ends (P1, P3). The histories were equal once the cap had ended |
| A call of 1,000 behind 256 kbit/s | [All live members expired](../../bugs/overload/large-turn-blocks-renewals.md). Fixed |
| Three voters with fsyncs of 0.6 to 1.5 s, three killed leaders, a paused follower, and a kill of all | No lost event or wrong final roster, and a lockout of 13.9 s. Joins were late, and senders muted, without a majority. Joiners were sent leavers 12 times after one failover, which resembles a known issue |
| A rolling upgrade of three nodes and a peer from release 0.4, and the rollback, under churn and bans | No violation |
| 16 rehearsals beside the running server, from no data, a backup or a copy, with peers of either release | The original always went on. See below for the copy |
| Six moves with a key rotation, and then a start of the old machine | Only the new one was ready 6 s later |
| A directory that names a key which nobody has, and then a correct one | The server stops serving, and returns after `directory publish` on it. As in release 0.4, it does not learn the correction from a peer |

**A rehearsal can be ready for a second.** A copy from a backup that lacks no mirrored record needs only each mirror's greeting, which the peers send before they have probed the address.
It then acknowledges writes without `is_mirrored`, until its next dial brings the proof. That happened in 2 of 8 such rehearsals, and in release 0.4 too. It is unchanged, since the receipts are true and the copy stops.

**By reading only,** no fault was found in the restart after a panic, the quota of erasures, the deferred heartbeat answers, the drain of a key link, or the order of the fsyncs.
No run lost power, had a stage, or detached a node.

## Changed tests

| Tests | Finding |
| --- | --- |
| Those deleted with release 0.3 | Each needs a server, node or SDK of that release. The controls of the deleted known issues have regular tests |
| `TestNamesAndMessagesBesideThePreviousRelease` | It lost the only check that a room of version 3 refuses a transfer. `TestFederationMovesToRoomVersion4BesideThePreviousRelease` now has that |
| The rollback tests | Stricter: four kinds of database, and each kind of restriction. The refusal of a later format keeps its test in `internal/store` |
| `TestThreeNodesAreUpgradedAndRolledBackDuringACall` | It has three fixed orders instead of four that followed the leader, which mattered only while an upgraded node could not lead. It adds the rollback |
| `TestStatusFailsWhileTheKeyFileLacksTheCurrentKey` | Stricter: it also requires the refusal of a write, and the recovery |
| `TestPanicOfATaskContinuesInItsSubmitter` | It required the faulty behaviour. Its successor checks the error, the readiness and the store |

## Leads that were not run

- The answer to a summary is still one message. A new link that is too thin for a room's entries in 35 s would block its renewals.
- A leaver whose join the receiver lacks is not remembered. If a third server that is also behind then forwards it, renewals would extend it until the room's turn.
- An origin's 100,000 erasures never expire, so a server that has erased as many gets no further confirmation.

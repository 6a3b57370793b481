Superseded in part by [early-vote](../../decisions/failures/early-vote.md): the section on a bare majority.

# Times that a node loss can still miss

The developers had listed these as known limits. The first is fixed in part.

## A bare majority needs 12 s (K24)

It waits 8 s for the third node, 2 s for a mirror that is down, and 2 s for a peer. Overlapping the last two would still leave over 10 s.

**Attempt.** With a wait of 5 s for the node, the server is ready in time. But `TestForgetfulNodeElectsNoLaggingLeader` and `TestForgetfulNodeVotesOnlyForLongestLog`
then fail: a leader serves without an acknowledged write that a node, silent for 6 s, still has. That write can be a ban.

**Fix.** In both tests a running node has had a leader, so the missing node may be that leader. The 5 s now apply only if no node has had one since its start, which is the
restart of a whole server. It serves after 9.2 s.

**Cost.** If one of the two disks is rolled back, a write that only the third node has applies only once that node [has returned](late-node-records.md). That used to need a
delay of 8 s to show, and now needs 5 s.

**A second fix.** With both mirrors down in a larger federation, the [search for a relay](../recovery/slow-mirrors-after-rollback.md) took 5.25 s, and a silent peer 2 s more. A model tester showed that one
mirror down and the other at 600 ms or more was up to 1.4 s late too. The search now ends after 4 s if every server that has responded has refused. The peers are dialled throughout it, so a peer
that still has no link after 4 s is not awaited again, unless the disk has lost events. All these cases serve after 9.1 s in the simulation.

**Cost.** A relay or a peer that returns in the fifth to seventh second of such a start is now heard only after the server serves.

**What remains.** Beside a node that kept running, one silent mirror makes it 10.3 s. The attempt above shows the write that a shorter wait for the node loses. Only a leader has links,
so overlapping that wait would need a second, read-only way to reach the mirrors, which was not built. And if no mirror answers, a device whose lease may have fired resumes 8 s after the election, at 13.2 s, because its leave may be lost. P4 wins in both.

**Failed attempt.** A model developer counted those 8 s from the start of the nodes, if the wait for the mirrors had lasted 4 s. The devices then resumed within 10 s, in 6 of 6 simulated runs. But with both disks rolled back, and the only witness
returning after 9.5 or 11 s, a membership whose lease had fired was resumed. Today it ends in both cases, and is resumed if the witness needs 14 s. Until the witness returns, that start looks like an intact one, so every fix
gives up P4 in those seconds. It was not kept, and `TestRolledBackBareMajorityWithoutMirrorsResumesNoDepartedDevice` fails with it.

**Tests.** The three `TestBareMajorityServesWithinTheAllowanceWithout…`, and `test/known-issues/bare-majority-starts-late` and `bare-majority-resumes-late` for the rest.

## Keys arrive after their switch (K25)

It shows on one machine with 150 senders, if the leader pauses 8 s after a leave and the takeover takes 5 s. With a takeover of 3.5 s, or a round trip of 980 ms,
the simulation missed no frame. Its computation takes no time, so it lacks the cost of the resend that `big-city` had.

The sender cannot keep its old key (P4), and a longer lead only moves the limit. A fix needs a path for keys between the edges, and to the peers, that does not pass through the leader.
A model reviewer agreed. That path was not built.

**Failed attempt.** A model developer let a call of any size rotate at once after a leave, at the rate that bounds small calls. The test still failed in 2 of 3 runs, with 252 and 285 missing keys.
It has three leaves, and only those before the early rotation gain from it. A fault at any time is covered only if every leave starts a rotation, which [a large call cannot afford](../../decisions/keys/key-rotation.md).

**Test.** `TestKeysThatAreDrawnDuringASlowFailoverArriveInTime`, which passes since [keys need no leader](../../decisions/keys/leaderless-keys.md).

## Devices need 16 s under a shared packet budget (K27)

The [audit](../../decisions/checking/promise-audit.md) has the first attempt, which put resumes ahead of keys. A model developer made two more in the simulation, with 450 devices and three runs each.

| Packets a second for each remaining node | Change | Devices not resumed 10 s after the loss |
| --- | --- | --- |
| 345, 460 and 700 | None | 0 in all nine |
| 230, which is one for each device | None | 81, 233 and 403 |
| 230 | The budget is 200 from the start, instead of being learned from losses | 0, 64 and 70 |
| 230 | The budget's floor is halved | 96, 123 and 292 |

Neither was kept. At 230 the failure is worse than a delay: it spreads to the other nodes' devices, and in 2 of 3 runs most were still not resumed after 60 s. The nodes then send about twice their limit.
The budget cannot hold back retransmissions or the kernel's answers to dials, and each device that hears nothing dials again.

**Test.** `test/known-issues/node-loss-under-a-packet-limit`.

# A bare majority votes before it serves

**Problem.** Two of three nodes waited 8 s for the third, or 5 s after a restart of all. Their leader then waited 2 to 7 s for a silent mirror and 2 s for a peer, because only a leader has links.
Four of about 580 overlapping node schedules served after 10.4 to 13.2 s.

**Invariant.** The server serves nothing before the same timeout as before, nor before it has the records of a node that has returned by then with a longer log.

**Mechanism.** A starting node of a server with peers votes after 2.5 s, if it hears no leader and no node of release 0.3. It reports the rest of its timeout. The leader dials, replays and catches up at once,
but its first catch-up lasts until that time, which also counts as the server's start for the evidence of a loss. A node that returns with a longer log prolongs it until 1 s after it has caught up, and then
its [records are replayed](one-replay.md). The grace period counts from the majority's return, since the leader takes resumes from its election on.

## Options

| Option | Outcome |
| --- | --- |
| Wait 5 s wherever there are mirrors | Not built. The read quorum covers no unmirrored receipt and no fired lease, and a running node cannot know that there was none. It would give up P4 for 3 s. |
| Shorten the waits that follow | Not built. It would miss a mirror that only a relay reaches, and a distant mirror needs 5 s anyway. |
| Probe the other servers during the wait | Not built. A relay can be asked only over a link. |
| **Vote early, and hold** | Chosen. The server is ready after 8.1 s beside a dead mirror, and within 10 s beside a paused one. |

## Cost

- A third node that returns after 2.5 to 8 s used to end the wait at once, often with an ordinary failover. Now the server serves at the timeout, as after a start, and may need a quorum of mirrors.
- With a rolled-back disk, such a node's last write is [quarantined](quarantine.md) if it does not know of its commit. It used to win the election with it.
- Two nodes on [different branches](../../bugs/nodes/two-branches-without-a-majority.md) elect nobody. That needed an absence of 5 or 8 s, and now one of 2.5 s.
- By reading, nothing bounds the hold while a diverged node sends reports but cannot receive. The server then waits until that node is stopped or repaired.
- A mirror that takes its full 7 s, followed by a linked peer that is unready, still makes 11.6 s. A [slow-machine seed](../checking/slow-machines.md) took 12.4 s.

## What went wrong

- Without the prolongation, a node that returned after 7.7 s lost the race, and the server answered without its ban.
- My first test of the hold passed without it, because the follower that it polled was unready for another reason.
- A majority that lost its first leader was over 10 s old at the second start, so one silent device muted its call for 5 s more. That wait now counts from the election.
- A client lost 4 s on a cut-off node, which held its request for an election. A node that hears no majority now refuses at once.

**Tests.** `internal/bench/simulation/nodes_quorum_test.go`.

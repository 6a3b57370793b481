# The stage: grants as call events

The [review](../checking/town-hall-review.md) changed how grants supersede each other, and how a reboot dates a floor.

## Problem

Any resident could make itself a sender, and only a ban lasted. A power level is a permanent control event under a quota, so it cannot pass the floor thousands of times.
P9 must hold while the speaker's own server is paused or cut off.

## Who writes a revocation

| Option | Result |
| --- | --- |
| The speaker's server writes the right into the entry | A paused server revokes nothing. Not built |
| A proof that the entry carries | The same. It suits admissions, which a ban ends, so the waiting room uses it |
| A lease that the moderator's server renews | The floor would end 10 s after that server's loss. Not built |
| A table outside the streams | It needs its own push, catch-up, mirroring and purge. Not built |
| A call event of the moderator's server | Chosen. Pushes, checkpoints, gap filling, mirrors and retention exist for it |

Every server derives each entry's role from the settings and the grants (`internal/grant`). The edge is told `is_sender` only for a role that may distribute keys, so
key routing and summaries needed no change.

## Decisions

- **One user in each event, by its plain ID.** My first design had batches of hashes, for admissions too. 100,000 past guests would have put 800 KB into each checkpoint, and an
  erasure could not have removed one hash. Now a grant is indexed under its user, and an erasure deletes it on every server. A revocation for all users names nobody, so it outlasts that.
- **A moderator designates the next speaker.** If the first hand were next by itself, a resident could raise and lower its hand in an empty queue, and send a key to 2,000 devices each time. The cost is that the
  first speaker of a queue starts cold.
- **A former moderator's revocations go on counting.** Otherwise its demotion would return the floor to whoever it had taken it from.
- **Hybrid logical stamps.** With wall clocks alone, a server that is an hour behind jumps the queue, and its revocations lose. Expiry uses the elapsed clock, as removals do. A reboot can lose a part of a grant's age, and so lengthen a timed floor there.
- **Hands are not in rosters.** At about 100 bytes for each member, 2,000 hands would be 400 MB for 2,000 whole rosters. A hand now causes a write to its owner and to the moderators. The others get 15 bytes with their next write.
- **A frame without the right is held for 1 s.** It was first dropped, because a hold of 5 s would play that much of a prepared speaker once it has the floor. That lost the frames that overtake the grant: 33 ms of them
  at a round trip of 40 ms between the servers. An SDK encrypts nothing before the floor, and a modified one could as well send its early frames later, so the hold gives it nothing. The change of a right is an urgent write.

## Measurements

`go test ./internal/core -run '^$' -bench Stage -benchtime 20x -count 3`, on three cores of a busy machine, without HTTP or peers:

| Hands | `ListHands` of all, with encoding and decoding | `GiveFloor` for the next, with its fsync |
| --- | --- | --- |
| 2,000 | 2.0 to 2.2 ms | 1.1 to 1.3 ms |
| 20,000 | 41 to 46 ms | 22 to 23 ms |

The factor of 20 is spread over the sort, the entries, the encoding and the collector, so I take it for the processor's cache. Sorting copies of the stamps gave 40 to 43 ms, and was dropped.

Each batch with a grant derives all roles again, which is the linear part of `GiveFloor`.

## What failed

- A grant's date follows the signature in its row, so the deferred signing of call events failed the store at the first `GiveFloor`. I had landed it without a test on a store.
- The rows of the current grants had an upper-case prefix, which a node's transfer omits. Seed 129 of `TestTownHallNodeSchedules` wiped a follower, made it the leader, and heard a silenced resident.

## Seeds

Seeds 100 to 199 of the single-disk and the node schedules had only that failure. With the other features' actions, seeds 1000 to 1149 of the single-disk and the outage schedules, and 1000 to 1089 with nodes,
broke no rule of the stage. Seed 1033 failed the check of the room list in both of the former.

## Listing hands

On 32 idle cores, 2,000 hands took 2.5, 2.9 and 3.2 ms, and 20,000 took 36, 43 and 45. Sorting copies of the times in place of the entries gave 3.3, 2.8 and 3.4 ms, and 35, 34 and 29.

## The greatest stamp

[A moderator's malicious server can exhaust the stamps](../../bugs/moderation/grant-exhausts-the-stamps.md). These options were judged by reasoning. The third was built later: its delay arises only during an attack.

| Option | Result |
| --- | --- |
| Refuse a stamp above a fixed limit, or add a second counter | The server signs that limit. |
| Follow a great stamp only in small steps, as for hands | Its grant then wins against every revocation. |
| A limit that grows with the wall clock | A server whose clock is behind ignores honest revocations for that long. |
| Break ties by each server's own date of the grant | Servers can disagree for good about two requests within a round trip. |
| Break ties by the signed wall time | It orders honest grants, but the malicious one still wins for its 24 hours. |
| A grant names those that it replaces | It works for one user. A revocation for all users must name every winner, and hands, which are entries, need the same. |
| Order by the depth of the control parents first, and write a control event when the stamps run out | The control quota bounds that depth. But a grant would need the graph, and hands would need a depth. |

## A call that is closed and opened again

**Problem.** The independent check saw a membership return after `CALL_ENDED` (P3). `join_call_level` excluded by its present value only. A paused or cut-off home server applied the closing and the opening in one batch, and wrote no leave.

**Fix.** When a server attaches an event that sets that level, it marks each entry below it whose control parents do not include the event. The mark excludes while the event's sender could still write it, and the user's level is still too low.
I first marked only the server's own entries: the home server then ended the membership, but its first renewal after the heal showed the member on the others once more.

| Option | Result, by reasoning |
| --- | --- |
| Report such an exclusion as `ENTRY_EXPIRED` | True, but in every normal closing the watchers would lose the reason, and an SFU could not evict the members of a silent server. |
| Name the memberships in a removal, as `EndCall` does | A removal for all users also refuses the moderators' rejoins, and one for each user costs thousands of control events. |

A review of the design found two faults, and tests confirmed both. A join on the cut-off server after the opening was ended too, so a closing is now dated like a removal, and the home server spares a later join.
And another server hid for good a member that its home server had spared, so it now drops its marks once that server has renewed for 5 s.

A review of the code found that the marks had made a third server end that spared member, which it had not done before in 5 of 5 runs. Another server's mark now applies only to an entry that is out of the published roster.

**What remains.** Three cases were first found by reading. Each then failed in the simulation, and so did a fourth. In all, a device adds a membership again after `CALL_ENDED`.

| Case | The membership afterwards |
| --- | --- |
| A third server gets the closing and the opening apart, and the join follows both | Stays |
| A server restarts before the leave, and so loses its marks | Ends with its leave |
| A demotion and a promotion in a closed call, both during the cut | Stays |
| A closing and a promotion, both during the cut (the same test) | Stays |

They have one cause: a server gives a final reason for another server's entry, from a state that can be reversed before the home server sees it. These options were judged by reasoning, and none was built.

| Option | Result |
| --- | --- |
| Rebuild the marks when a room loads | Only the restart. No entry is published then, so each load would hide a spared joiner for 5 s. |
| Mark at a demotion too, and ignore later promotions | Only the promotions. A demotion needs a date, and the `join_call_level` of its own time: otherwise a demotion in an open call can end a member after a later closing. |
| Keep another server's entry unconfirmed until its leave arrives, as `parentWait` does, and hide it as `ENTRY_EXPIRED` after a timeout | It should cover all four, keep `CALL_ENDED` in a normal closing, and make the marks on other servers' entries unnecessary. But an SFU evicts only for a final reason, so it would keep the members of a silent or malicious server. Rosters would also drop them later by that timeout. |

The last is the one to try. It changes what a closing guarantees to an SFU, so it needs a design for that and a seed campaign first.

[Binding removals](binding-removals.md) have since replaced the marks, and fixed all four.

**Tests.** `reopened_call_test.go`.

# Bans and silences are as durable as room state

**Problem.** The [stage](stage.md) made silences and guests' bans call events, which cost no control quota. They thereby got the durability of a stay: an erasure deleted them, the mirrors lacked those of other servers,
and only the origin could send one ahead of its history. Model testers showed thirteen faults of this kind on real processes.

**Invariant.** A ban, silence or revocation that a connected server or the server's own mirrors hold applies there, or its joins wait. No erasure shortens it.

## Decision

- **A guest's ban is a member ban.** An unban makes the guest an attendee again, for entries and admissions whose control parents include the ban. The test names the ban, because either of two concurrent unbans may win.
  A stored ban of release 0.4 keeps that release's rules for its 12 hours.
- **Current grants are a replicated set.** They apply beyond a gap, go to the mirrors, and are offered by ID prefix. An unmet offer counts as a backlog of control events, so the table of waits got no new reason.
- **A silence and its lifting are kept side by side**, the latest of each for every sender and user. Levels decide between them when a role is derived, so the order of arrival still does not matter.
- **An erasure is confirmed at once, and repeats** when a silence that it kept has expired. It keeps none that the owner's `EndCall` has lifted: no demotion voids that lifting, and it names no user, so no erasure deletes it.
  The first version kept those too, and failed `TestChairRunsAStageAndAnErasureRemovesItsRecords`.

## Rejected

| Option | Why |
| --- | --- |
| Guests' bans stay grants | No demotion can revoke an unban, and no entry can name one as its parent |
| Silences as control events | They need a room version and proofs, and a restore would still lose `TakeFloor` |
| Every participant sends all grants | On paper, 300 grants from 98 servers take 23 s at 3.3 Mbit/s. Their prefixes take 0.6 s |
| Offering only what lies beyond the peer's watermarks | A first summary has none to compare with, and a fork makes them wrong |
| A server's own lost grants also apply beyond a gap | They would enter its log out of order, and a later replay would stop at their sequence numbers |
| Applying the grants of a long answer in reverse | `WatchEvents` would list a lifting before its silence in the ordinary case |
| The erasure stays unconfirmed for 12 hours | Any moderator of any server could then hold up an operator's `user erase` |
| Deferring only the silence | A server that lags would get the silence, and never its deleted lifting |
| One winner for each origin, as for the other kinds | A void lifting, or a silence from too low a level, would displace a valid one of the same server |

## Beside release 0.4

It ignores other servers' grants beyond a gap in a mirrored log, and the erasure's new field, so a rollback works. It is sent no offers. It still counts a demoted moderator's lifting, and erases a silence at once.
It treats an unbanned guest as kicked, so that guest's knock is refused while such a server is in the room.
Other servers' silences that a server stored under release 0.4 are not in its mirrors.

## Evidence

| Check | Before | After |
| --- | --- | --- |
| The thirteen reproductions, on real processes | All fail | All pass |
| A newcomer decrypts the speaker, with 100,000 events of a stopped server | 32 s | Within P5's 10 s |
| `TestRestrictionSchedules` | 3 of 4 seeds fail | 1,000 further seeds pass |

Of 12 seeds, 2 caught a planted omission of the mirrors' copy, 3 that of the offers, and 7 that of the erasure's exception.
The reproduction of a banned moderator needs a success for a ban in a cut, which has since become "not saved yet". `TestBannedModeratorLiftsNoRestriction` has its case.

Five real servers kept a ban and a silence of release 0.4 through a rolling upgrade, an erasure, a wipe, and a replay of the new log by release 0.4.

A wrong guess: a cut between two simulated servers was meant to keep a checkpoint away, but their link was relayed by the third. That test passed without the fix until it stopped the origin.

# An old request never overrides a later decision

## Problem

Four faults had one cause: the server took the order of arrival for the order of decisions.

- A device was offline past its lease, a moderator ended the call, and the device's automatic rejoin started it again.
- That rejoin also replaced a second tab with the same device ID, and so did a first `Join` that was merely delayed.
- A hang-up by a user who was not yet in the room was acknowledged with nothing written. The delayed `Join` then made a ghost.
- A cancelled `Join` stayed in the roster for its whole lease.

## Decision

| Question | Record | Why |
| --- | --- | --- |
| Which of two joins is the later decision? | `Join.age_ms`, dated like any frame; in memory | Each resume restates it, so it needs no disk. |
| May an expired membership rejoin? | An `Expiry` for each device and room: a digest of the events that ended the call, and the user's join event | It is compared at the resume and again at the rejoin. The first check covers released SDKs too. |
| Was a membership ended without an event? | A `LocalTombstone` | A user outside the room can sign no event in it. |

Both records are in the mirrored log. Every test in `simulation/decisions_test.go` but the one for earlier decisions failed with the
released join and leave code. A join pays three more point reads of absent keys; that cost was not measured alone.

## Options that lost, by argument

- **Wall-clock times of decisions.** A server whose clock steps back five minutes would refuse every new tab for that long.
- **The end of the call lists expired memberships too.** The list has no bound, and a released server's moderator would not send it.
- **Revoke all expiries when the event arrives.** It needs a hook in state resolution, which can also undo the event. Comparing
  the resolved state later needs none.
- **Take the digest at the join, not at the expiry.** A join that is concurrent with the end of the call stays in it, and its
  rejoin an hour later would then be refused.
- **Refuse a join only if its upper bound precedes the other's lower bound.** A stalled join has a late upper bound, so it would win.

## Limits

- Both times are lower bounds. A join that follows another within its own dating error, about a round trip, can lose.
- The removal of a user from the call names live memberships, so it does not cover another device whose lease had fired.
- An edge that resumed a membership at a new leader first repeated the old `age_ms`, which made an old decision look new.

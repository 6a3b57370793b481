Superseded in part by [the order of joins on the elapsed clock](join-order.md).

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
| Which, if they are closer than their network delays? | `Join.decided_at_us`, the device's wall clock | Both tabs read one clock. It counts only where the server's bounds overlap, so a step of it does no harm elsewhere. |
| Was the whole user removed since the expiry? | A numbered marker among the removal's prefixes, and their count in the `Expiry` | The moderator's server cannot name a membership that has left its roster. Released servers pass a marker on like any prefix. |
| May an expired membership rejoin? | An `Expiry` for each device and room: a digest of the events that ended the call, and the user's join event | It is compared at the resume and again at the rejoin. The first check covers released SDKs too. |
| Was a membership ended without an event? | A `LocalTombstone` | A user outside the room can sign no event in it. |

Both records are in the mirrored log. Every test in `simulation/admission_rejoin_test.go` but the one for earlier decisions failed with the
released join and leave code. A join pays three more point reads of absent keys; that cost was not measured alone.

## Options that lost, by argument

- **Wall-clock times of decisions.** A server whose clock steps back five minutes would refuse every new tab for that long.
- **The end of the call lists expired memberships too.** The list has no bound, and a released server's moderator would not send it.
- **Revoke all expiries when the event arrives.** It needs a hook in state resolution, which can also undo the event. Comparing
  the resolved state later needs none.
- **Take the digest at the join, not at the expiry.** A join that is concurrent with the end of the call stays in it, and its
  rejoin an hour later would then be refused.
- **A digest of all removals of the user.** Removing the phone would then stop the sleeping laptop's rejoin, against P6.
- **Refuse a join only if its upper bound precedes the other's lower bound.** A stalled join has a late upper bound, so it would win.

## Limits

- With lower bounds alone, a second tab 5 ms behind the first lost when its latency was 10 ms higher.
- The removal of a user first named only live memberships, and another device whose lease had fired rejoined.
- After a restart, a delayed `Join` that precedes the newer membership's resume replaces it, since decision times are in memory.
  That resume is then told to rejoin, which reverses it. Making the `Join` wait would delay every page that reloads during an outage.
- An edge that resumed a membership at a new leader first repeated the old `age_ms`, which made an old decision look new.
- The upper bound of a decision was its arrival less its age. A `Join` that waited in a paused node then overlapped the join of the restarted
  app, and a wall clock that had stepped back let it win (node seed 1491). A device decides before it dials, so the date of its frame is an
  upper bound too. Two ideas lost by argument. Capping the bounds' width at 1 s misorders a tab that reads late. Making the device restate a
  delayed `Join` does not help when the delayed one is admitted first.

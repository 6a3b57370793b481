# A server that is slower than a peer's events

**Problem.** All that a server told a peer shared one ordered lane, which queued up to 80 MiB. With a tenth of a core against 2,300 updates a second, the receiver was 35 s behind after 40 s.
A [banned device decrypted](../../bugs/overload/ban-behind-a-backlog.md) for 40 s, and [every live member of the peer expired](../../bugs/overload/backlog-expires-live-members.md).

**Decision.** Three invariants, whose rules are in the [core's reference](../../../internal/core/README.md#a-peer-that-is-behind):

1. A restriction never waits for call events: a copy takes its own lane, at every hop. If even that lane is late, the room's confirmations stop at the copy's date.
2. The events lane holds about a second of the receiver's work. The rest stays in the origin's store, where a checkpoint can replace it.
3. An applied renewal extends the shown entries, whatever its age.

**Result.** On real processes with that load, no run removed a live member or broke P4, and the origin kept its 2,300 updates a second. In three runs with bans, the lockout took 8.4, 14.3 and 6.4 s.
In the second, the starved process read nothing for 3 s several times, so its links closed as silent: nine removals came 8 s after their bans, and 236 frames failed (P5).
A likely cause, which is untested, is that the fetch of the deferred history takes all of its spare CPU time.

| One run each | Result |
| --- | --- |
| 300 joins and leaves a second, against 7% of a core | No violation, and equal histories afterwards |
| The origin runs release 0.4 | No removal, and a lockout of 10.0 s. The link was replaced three times in 50 s, and 225 frames failed (P5) |
| The receiver runs release 0.4 | Its faults remain: keys were used up to 20 s after the bans, and it removed the live members. Its credit comes only after each 2 MiB, which is over 10 s of its work |

A [review](../checking/backlog-and-copies-review.md) found that one turn of a large room [broke invariant 2](../../bugs/overload/large-turn-blocks-renewals.md), so such a turn is now sent in fragments.

## Rejected

| Option | Why not |
| --- | --- |
| Hold updates and joins at the origin while a peer is behind | One slow server would slow every shared room on all servers, and a malicious one could stop them |
| Move restrictions to the new lane instead of copying them | Their order against renewals and call events is part of the protocol. A copy that waits 250 ms changes nothing without a backlog |
| Copy all control events | A flood of room joins would delay bans again, and double its verification. The receiver asks for what a restriction lacks instead |
| Let the receiver drop call events when it is behind | It works beside release 0.4, but not on a thin link, where the queue is at the sender |
| Push the first deferred leave alone, so that its gap detaches the room | This was the first design. A history fetch can close the gap while a second leave is deferred, and a renewal then confirms a leaver |
| Only detach a room with a deferred leave | The second design. A review showed that its live members expire if the rooms' turns take 35 s, so the origin names the leavers |
| Freeze the confirmations while restrictions are late | A steady delay of 1 s would mute the call. A limit that follows the lane's date does not |
| Count a message's age on the path as lateness | A third party's bad link would then mute two local devices (P5) |

## Costs

- A restriction is sent and verified twice. A credit frame follows each 32 KiB of events.
- A burst of over 128 KiB of events on a quiet link takes further round trips, as the window grows by up to four times in each.
- A member that leaves while its room catches up by a checkpoint, or waits over 2.5 s for its turn, is reported as `ENTRY_EXPIRED` on the slow server.
- The slow server still fetches every deferred event as history, so it stays busy after the load has ended.

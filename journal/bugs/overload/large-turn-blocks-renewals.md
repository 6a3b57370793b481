# On a thin link, a large room's catch-up expired every live member of its server

**Found by** a model acting as tester, on real servers, in a [review](../../decisions/checking/backlog-and-copies-review.md) of the deferral of call events.

**How it showed.** A call had 1,000 devices of one server, which made 200 updates a second for 70 s. The link to another server of the room carried 256 kbit/s.
That server removed all 1,006 live members of the first, those of quiet rooms included (P6), 17 s after the load had ended. Frames of the quiet rooms failed 406 times.

**Cause.** A room's turn was one message, which no renewal could pass. Each turn had the events of the previous one's transfer, so the turns grew to twice the room's entries, which took over 35 s.
The allowance also counted such a message as the work of 0.6 s, since its credit comes at its end, and so admitted twice as much again.

**Fix.** A turn of over 256 KiB is sent in fragments, within the allowance. The room stays deferred until a further turn has followed them, so no renewal admits a member who has left meanwhile.
The allowance divides a credit by the time for which it was due.

| Run | Removed live members | Failed frames |
| --- | --- | --- |
| Before | 1,006 | 406 |
| Only the allowance corrected | 1,005 | 454 |
| Both changes, twice | 0 | 3 and 13 |
| Before, without the updates | 0 | 0 |

**Wrong guess.** The allowance looked like the whole cause.

| Rejected | Why |
| --- | --- |
| A checkpoint from fewer missing events, or compression | Each only divides the turn by a constant |
| Fragments for every turn | Under steady churn, a leave is then always deferred behind the turn, and no renewal admits its joins |
| The history lane | The order against later pushes would need an acknowledgement |

**Cost.** A new message of protocol version 2, and a buffer of up to 16 MiB for each link. While each turn of a room is fragmented and has a leave behind it, the room's joins wait on that server.
A receiver of release 0.4 gets no fragments, and neither does the answer to a summary.

**Tests.** `TestRenewalsAndLeaversPassTheTurnOfALargeRoom`, `TestInvalidFragmentsAreRefused` and `TestAllowanceMeasuresAMessageOverItsWholeTransfer`.

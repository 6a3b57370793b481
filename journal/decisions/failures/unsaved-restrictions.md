# A restriction succeeds only once it is saved

**Problem.** [A confirmed ban could be lost](../../bugs/recovery/confirmed-ban-is-lost.md). Refusing it in a cut would keep a chair from moderating, so the effect must stay immediate, and only the answer can change.

**Decision.** `core/requests/restriction_kinds.go` lists the restrictions, and `commitRequest` puts the mirrors that lack the log into the receipt. One interceptor turns such a response into the error,
so a handler does the same for both answers, including the delay of a removal's receipt.

## The error

It is `UNAVAILABLE` with one more field. A new code was rejected: release 0.4's pages would call it a refusal, and its documented rule for `UNAVAILABLE`, "may have taken effect, retry", is right for it.
Followers pass the leader's bytes on, whatever their release. Like any 503, it raises an SDK's write epoch and moves its next request to another node, which costs one connection.

Neither the SDKs nor the pages repeat the request. A repetition in the background would ban a user whose ban another moderator has lifted, or end the next meeting.

## What a repetition is

| Option | Result |
| --- | --- |
| The state is as requested | The first guess. Rejected on paper: a second ban that writes nothing loses to an unban across a cut, and a second kick misses a join that the server has not seen. Both would succeed. |
| The client's request ID | A program that follows the manual sends none. |
| The earlier write is not on the mirrors | The repetition after the heal would write again. |
| The same request has had no success yet, and has nothing left to change | Chosen. A server with healthy mirrors writes exactly what it did before. |

"No success yet" is one of the write values that write epochs use. They are bounded, replicated, mirrored and known to release 0.4. Safety does not depend on it: without the value the request writes again, and either way it waits for the whole log.
That wait is conservative. A repetition in a second cut is unsaved although the write was copied in between.

The first design kept the value until a success. A model that reviewed it noted that few callers repeat, so the next meeting's `EndCall` could have missed a cut-off server's members. It now lasts an hour.

A device whose lease has fired has no entry, and rejoins by itself. So a removal is also written again if any device of the call has left since, as far as the room has seen since its load. A review found [further cases](../../bugs/moderation/new-restriction-taken-for-a-repetition.md).

### Changes on other servers

"Nothing left to change" was first judged by this server's state alone, which [a cut hides from it](../../bugs/moderation/repetition-misses-an-unseen-change.md). Only a server that has the first write can lift it: any other
is concurrent with that write, and loses to it as it would to a second. So each server that has renewed since the write must have kept one link, and must answer a roster query.

| Option | Rejected on paper because |
| --- | --- |
| Write again after any event of the room | It misses the changes behind the cut, and two pending bans would rewrite each other for ever. |
| Write again while any server of the room is unreachable | Every retry of an outage would write. |
| Write again if a link has gone down since the write | A cut that precedes the write is noticed after it, so the commonest unsaved ban would be written twice. |
| Rely on the links' states, without a query | The kick that showed the bug came 1.7 s into the cut, when the link still counted as up. |

A level or setting that equals the present one counts as a restriction, since the server cannot tell whether another moderator's tightening to it is saved.

## Links with `max_uses`

A redemption waits for the quorum, counts a use, and waits again. The first wait keeps the repetitions during an outage from writing, also those of release 0.4's SDKs, which retry. If the second fails, the use is returned before the answer.
A redemption that finds the link used up waits for the uses that may still be returned. A crash between the two steps loses one use, as a lost response always has.

The call page gave every link 5,000 uses, which only the test in a browser showed: with one of three servers down, its hall admitted no guest. Its default is now no limit, like the command's. The limits on knocks and on the rate of redemptions remain.

The replay took the greatest count, which would undo a return. Two growing counters, of uses and of returns, were rejected: a lost branch's return would cancel another branch's token. A record now names its run and revision,
and only a run's own later record can lower the count.

## Cost

| Case | Cost |
| --- | --- |
| One of two or three servers is down, or two of a server's three mirrors | No restriction succeeds, and no link with `max_uses` issues a token. Creating and opening a hall, links without a limit, admissions, `GiveFloor`, promotions, joins and hang-ups succeed. |
| Healthy mirrors | Two write values for each restriction. A link with `max_uses` takes one more commit, and one more round trip to the mirrors if the log is not on them yet. |

These are the medians of 40 serial requests to one of three servers on loopback, in three alternating runs on four cores of a shared machine.

| Request | Release 0.4 | Now | Slowest, 0.4 and now |
| --- | --- | --- | --- |
| `BanUser` | 4.1, 3.5, 3.7 ms | 4.5, 4.1, 4.2 ms | 6.6 and 9.6 ms |
| `RedeemGuestLink` with `max_uses` | 3.8, 3.2, 3.5 ms | 14.1, 13.4, 14.0 ms | 36.5 and 21.1 ms |

The redemption's 10 ms equal the least interval between two pushes to a mirror.

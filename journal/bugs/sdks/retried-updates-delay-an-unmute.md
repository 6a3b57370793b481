# Updates that were retried during an outage delayed the next unmute by 22 s

**Found by** a model acting as tester, in the [review of the SDKs' last changes](../../decisions/checking/sdk-queue-and-clock-review.md).

**How it showed.** A device with a round trip of 200 ms was offline for 25 s, and its application retried an update with a timeout of 250 ms. After the outage, `StartSpeaking` took 21.7 s in Go and 22.5 s in TypeScript,
against 0.8 and 1.3 s without the retries. Before [its queue](go-updates-lose-their-order.md), Go took 0.8 s. TypeScript had the bug already.

**Cause.** Every call stayed in the queue after its timeout, and each then took a round trip and an event.

**Fix.** A new update removes the queued ones whose callers have stopped waiting and whose changes it overwrites. A change of the hand removes the same change. The first of the queue may be in flight, so it stays. The same run takes 1.1 and 1.5 s.

**Cost.** One pass over the queue for each update. If the server refuses the later update, the removed one has no effect either; its caller was never told of a success.

**Tests.** `client/testdata/transcripts`: "Aborted updates that a later one overwrites are not sent", "Aborted changes of the hand that a later one repeats are not sent" and "A start keeps the data of an aborted update".

# Joins yield to mirrors that are behind

**Problem.** Nothing tied the rate of joins to that of the mirrors, so [a burst outran them](../../bugs/recovery/reconnected-mirror-stays-behind.md), and receipts timed out.

**Invariant.** A write quorum that acknowledges at least 512 KiB a second lacks about one second of its own rate at most. The [rules](../../../internal/federation/mirror/README.md#lag) use the size that each acknowledgement already states,
and the delay that [late peers](request-window.md) already cause. The protocol is unchanged.

| Rejected | Why |
| --- | --- |
| Withholding the edges' acknowledgements until the mirrors have caught up | The edges' windows would shrink to 4, which would hold back leaves and resumes too |
| Pacing by the age of the oldest unacknowledged record | At three times the mirrors' rate, an age of 1 s means 3 s of backlog, beyond a receipt's timeout |
| Pacing for any mirror, however slow | A thin link would throttle local calls for good, and no receipt would gain |
| Counting a mirror for receipts before it has caught up | A start's read quorum relies on complete copies |
| Choosing the lane by bytes | The backlog lane yields to history, which is busiest after a heal |
| A larger tail in memory, or a goroutine for each mirror | Reading and pushing the log took 0.19 s of a profile of 8 s |

**Wrong guesses.** I first suspected the slow start of the link's window, and the benchmark's proxy. The window of 2 MiB was not reached in the failing case, but it would have been the next limit: 14 MB/s at 150 ms for a round trip and a commit.

**Limit.** Writes of the API and other servers' control events are not paced.

# A slow server looked cut off after it had replaced a link

**Found by** a model acting as tester, in seed 6051 of `TestOverloadedMachineSchedules`.

**How it showed.** A slow server fired a lease. A device of a fast, connected server added that member 6.1 s later (P3), and that server removed it after 10.8 s.

**Cause.** The slow server had closed the link for its backlog, and went on applying the batch that it had taken. The core gets a new link only after that, so the new link was silent for about 5 s.
The peer took the slow server for cut off, and so gave its members to a joiner without evidence.

**Fix.** The batch of a closed link ends after the present task, except on the restrictions lane. The next link's summaries fetch the rest, as they do for the queued messages.
The [backlog itself](../../decisions/failures/slow-event-loop.md) is smaller too.

**Cost.** Those events are sent and verified again.

**Test.** `TestBacklogOfAClosedLinkDoesNotDelayItsSuccessor`.

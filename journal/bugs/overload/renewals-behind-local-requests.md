# Renewals waited behind a server's own joins and updates

**Found by** models acting as testers, in two runs with the request window in place.

**How it showed.** On separate machines, a server with 47,000 rejoins fell 10 to 15 s behind six peers' renewals, so its admitted members had no keys (P5). On one machine, 4,000 devices updated without a pause on a starved leader,
and 555 devices dialled again because their keep-alives had no answer.

**Cause.** The window bounded the wait for the event loop, but neither the edges' share of it nor the size of a commit.

**Fix.** The core [delays its acknowledgements](../../decisions/failures/request-window.md) while peers are late or the open batch is full. Joins and updates are then slower: one flooding peer can halve their rate.

**Tests.** `TestJoinsYieldToTheRenewalsOfLatePeers`, `TestFullBatchDelaysTheAcknowledgementOfRequests` and `TestBatchLimitFollowsTheTimePerRequestOnAnyDisk`.

# `WatchRosters` hung for ever on a silent node

**Found by** a model tester, with the example of `docs/api.md#connecting-an-sfu` against three real nodes.

**Symptom.** After its follower was stopped, an SFU went on forwarding for a banned user, and never learnt of a new one.

**Cause.** Nothing checked that connection: TCP keep-alives are off, the SDK sent no HTTP/2 pings, and an idle stream was silent. The
benchmark hid it, because its driver cancelled its stream when the fault schedule said that the node was lost.

**Fix.** The server sends an empty response after each idle second, and says so in a header. The Go SDK ends such a stream after 3 s of
silence, and bounds the wait for the first response. HTTP/2 pings end every other request, and the streams of the previous release, within
8 s. Pings alone would not do, since a proxy answers them itself. The driver now uses the SDK's `Services` for all its requests, and never
reads the schedule to select a node.

Keep-alives do not pass through the commit pipeline. They would then stop under overload, and each SFU would ask for a whole roster again.

**Cost.** One small message a second for each idle stream. A pause of the server for 3 s ends the streams, and one of 8 s the running
requests. An SFU with the previous SDK ignores the keep-alives, and keeps the bug until it upgrades.

**Tests.** `TestWatchLeavesAFailedNode` in the simulation, and `TestWatchWithoutKeepAlivesEndsOnlyWhenItsServerIsSilent` in `client`.

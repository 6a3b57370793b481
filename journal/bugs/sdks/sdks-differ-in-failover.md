# Each SDK stayed on a hung node in a case that the other handled

**Found by** a model developer, with one table of faults for both SDKs: `client/testdata/failover.json`. Its nodes are scripted, and neither bug was run on real processes.

| SDK | How it showed | Cause | Fix | Cost |
| --- | --- | --- | --- | --- |
| Go | A request without a deadline waited for ever, and later ones went to the same node | It relied on HTTP/2 pings, which HTTP/1.1 lacks and a proxy answers itself | As in TypeScript: later requests avoid the node after 3 s, and the request fails if `/healthz` is silent too | It fails as `UNAVAILABLE` in a pause of over 8 s, or 18 s with one URL |
| TypeScript | A joiner stayed for 10 s on a node that hung after the WebSocket upgrade | A large roster looks like silence to a script | With several URLs, each connection asks for fragments, and has the usual timeout | About 2% more bytes in large frames. It caused [a regression with release 0.2](../upgrades/old-node-roster-is-fetched-twice.md) |

**Remaining differences.** Go sends a request to the next URL if it had no connection, which `fetch` does not report. In TypeScript, a connection that replaces a silent one keeps its longer timeout for the roster.

**Tests.** `TestOperationsLeaveAFaultyNode` and `web/test/unit/failover-table.test.ts`.

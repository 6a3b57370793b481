# Decisions: connections, the API, tokens, the SDKs and the pages

| Entry | Decision |
| --- | --- |
| [device-connections](device-connections.md) | The cost of an idle connection |
| [edge](edge.md) | Outboxes that hold state, and resume by difference |
| [device-sessions](device-sessions.md) | Round trips, silence and failover in the SDKs |
| [browser-client](browser-client.md) | The TypeScript SDK and the pages |
| [browser-join](browser-join.md) | Joining a large call from a browser |
| [webrtc-transform](webrtc-transform.md) | Encrypting WebRTC media |
| [pages](pages.md) | The pages, as new users try them |
| [tokens](tokens.md), [directory-exchange](directory-exchange.md) | Who a user is, and who a server is |
| [local-federations](local-federations.md) | The demo's and the tests' server processes |
| [account-owners](account-owners.md) | An account belongs to its issuer |
| [held-additions](held-additions.md) | A late frame's additions wait, and nothing else does |
| [pages-in-outages](pages-in-outages.md) | What the pages show in an outage |
| [pending-writes](pending-writes.md) | Pages list their unanswered writes instead of passing a client ID on |
| [sdk-faults](sdk-faults.md) | Each fault of one SDK, looked for in the other |
| [site-faults](site-faults.md) | Logs, DNS, files and local commands at a real site |
| [device-nodes](device-nodes.md) | Nodes that only serve devices, and the leader's share |
| [lobby](lobby.md) | A lobby that knows its room |
| [event-index](event-index.md) | The order of WatchEvents |
| [sfu-gateway](sfu-gateway.md) | Tickets, and a gateway that evicts only on evidence |
| [support](support.md) | Seeing why a call fails, and the operator's removals |
| [town-hall-page](town-hall-page.md) | The call page for a town hall |
| [end-of-release-0.3](end-of-release-0.3.md) | Servers, nodes and SDKs of release 0.3 are refused |
| [page-corrections](page-corrections.md) | Silenced messages, the end of a ring, and what a reload loses |
| [closed-notices](closed-notices.md) | Tombstones and withdrawals of invitations and rings |
| [shares](shares.md) | No account, with its guests, uses up a shared limit |
| [mutes-across-threads-and-connections](mutes-across-threads-and-connections.md) | The worker's right to send, and the tracks that an application withholds from LiveKit |

# A node that started empty during an outage of the OIDC provider accepted no device

**Found by** a model acting as tester, with three voters and two nodes that only serve devices.

**How it showed.** The two empty nodes were ready and listed, but held each Hello for 5 s and then refused it. When a follower was paused, up to 5 of 48 devices resumed only after 12 s (P8).

**Cause.** Only the provider filled a node's cache of keys.

**Fix.** A node that has neither fetched nor saved keys asks the other nodes every second, on a link of its own purpose. It treats their keys as it treats saved ones. The last device now resumes after 1.9 s.
A node that has keys takes none, since it cannot know whose are newer, and a withdrawn key must not return. Making the node unready was rejected: it would also turn away guests and local tokens, and all nodes if none has the keys.

**Cost.** To distrust the saved keys during an outage, the operator must stop all nodes at once. Nodes of release 0.4 refuse the link, so they supply no keys.

**Tests.** `TestNodesThatStartEmptyDuringAnOutageOfTheProviderAcceptItsTokens` in `test`, and `TestOnlyAProviderWithoutKeysImportsThem` in `internal/auth`.

# Every URL is dialled within 5 s

**Problem.** The dial schedule assumed that at most a minority of a few URLs fails. A server can have 25 nodes that only serve devices, and all of those can refuse or hang
while it is up. A refusal cost 0.5 to 1 s and a hung node up to 5.5 s, so devices [missed the grace period](../../bugs/sdks/redial-outlasts-the-grace-period.md).

**Invariant.** While a call has no connection, no URL goes 5 s without a dial. Each URL has a due time, and the *sweep* starts a dial at the latest moment that meets
all due times at a spacing of 100 ms. The regular schedule runs beside it, and usually finds a node first.

A device cannot tell an overloaded node from a hung one, so any such bound adds dials to an overload. Four rules limit them.

- The sweep is as late as possible. With 16 URLs, a Go device whose handshake takes under 3.5 s after a reset makes one dial.
- In Go, a dial with a TCP connection covers its URL, because it completes when the node runs again. It is kept for 15 s instead of 5.5 s.
- A joiner stops sweeping once a server has queued its dial, and a retry hint of over 1 s postpones the sweep.
- A connection that ends within 2 s resets no due time. Otherwise nodes that answer `UNAVAILABLE` would restart the sweep for ever.

| Option | Result |
| --- | --- |
| Count hung nodes instead of hung dials | Not built. It repairs five voters with two hung, but no majority of device-only nodes |
| Spread the dials evenly over 5 s | Not built. With 16 URLs, any handshake of over 0.3 s would be duplicated |
| Tell devices which URLs are voters, and dial a majority of those | Not built. It needs fewer dials, but sends every waiting device to the voters, which need not have a URL. A server of release 0.4 would not say |
| The sweep | Chosen. It replaces the count of hung dials |

**Cost.** If all of 16 nodes leave every handshake unanswered for 2 minutes, a Go device makes 98 dials, 6 for each node, where the spacing of 5.5 s allowed about 29.
The TypeScript SDK cannot see a TCP connection, so with over five URLs it dials each once in 5 s instead of one in 0.9 s. In a browser most of those are health checks.
The effect on a restart of 100,000 devices was not measured.

**Wrong guess.** The first version also swept a joiner's URLs that had a dial in progress, and an existing test showed that this delayed its backoff.

**Not covered.** A device whose own path returns 4 to 5 s after the server [can still be late](../../../test/known-issues/late-path-among-stopped-nodes) among many lost nodes. Several IP addresses behind one URL still get the regular schedule.

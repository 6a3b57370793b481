# Each fault of one SDK, looked for in the other

Situations from public bug reports of similar systems found the faults in bold. The rest came from reading every exported method for the same kind.

| Kind | Go | TypeScript |
| --- | --- | --- |
| Input read after the return | `Options.IdentityKey` and `TLSConfig`. Frames and requests were read at once. | **`encrypt`**, `decrypt`, both exported-key classes with their secrets and additional data, the identity key pair, every RPC request |
| Result that shares memory | `Receipt.EventID`; `ApplicationData` between watchers and the observer | `Receipt.eventId`, `applicationData`, `fetchIdentityKey` |
| Resume mark in an error | **Three dial errors** | **The WebSocket's errors**, its constructor's, and the probe's subdomain |
| Other secrets in an error or a log | Credentials or a query in a refused URL | The same; a token with a line break, quoted by `Headers`; the token in a logged `Call` or `Lobby` |
| WebSocket handshake | **`Connection` with two tokens**; interim responses; no check of the extensions through a proxy, where status 429 was no overload notice | The runtime's WebSocket does it. |
| Close frames | **No answer**, and none sent | The runtime's WebSocket does it. |
| Reactive proxies | Go has none. | **`Call`, `Client`**, `Lobby`, `SystemClock`, both exported-key classes; a proxy got its own WebRTC tracks and replay windows |
| Ping behind an upload | **Aborted after 8 s** | A script sends no pings. |
| Dead DNS server or first address | The lookup; it now uses the server's resolver, which keeps the last addresses | The browser resolves. Node's lookup is its own, and has no such cache. |

The gateway had the same kinds. It read one line of `Connection` and one token of `Upgrade`, answered an invalid Close frame with 1000, and closed with 1008
where RFC 6455 has 1002 and 1007. nginx quoted the resume mark in its error log. A browser's console still shows the URL of a failed WebSocket, which no script can prevent.

## Choices

| Fault | Chosen | Rejected |
| --- | --- | --- |
| Proxies | Methods are bound in the constructor, which works under any `Proxy`. | Vue's skip flag or a frozen object helps only Vue. |
| `applicationData` | A getter returns a copy. | A copy of each member in each result would change its identity, on which UI frameworks rely. |
| Handshake | `net/http` parses it, and one function checks it on both paths. | The library's dialler compares whole header values. |
| Upload | A request of 4 KiB or more has its own connection without pings, and the probes watch it. | Without any pings, a request with a deadline would wait for all of it on a dead connection. |

## HAProxy

With `balance source` and the default checks, a hung node got every dial for 11 s, and a join took 17 s. `deploy/haproxy.cfg` has no affinity, and one check
of 1 s every 500 ms. It does not use `on-marked-down shutdown-sessions`, because an election or an overload fails the checks of every node. For the same reason it falls
back to all nodes while none is ready. A joiner whose first dial reaches the hung node in the first 1.5 s still needs 8.5 s.

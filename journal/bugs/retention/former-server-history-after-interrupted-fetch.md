# A former server's history stayed unavailable after an interrupted fetch

**Found by** a model tester, once, on real servers: 17 s after the last fault, a server whose last user was banned still waited for a peer of release 0.2. A test of the core gives the same error. That run itself was not repeated.

**Cause.** The offers of a lost link were cleared only by the peer's next summary. Servers that share no room send none.

**Fix.** A history request that meets such offers asks for a link, and repeats the fetch on it. Asking for a summary would not do, since release 0.2 sends none to a former server.

**Cost.** That request waits about a second. The server dials the peer until it is reached.

**Test.** `TestFormerServersHistoryRecoversFromAnInterruptedFetch`.

# The call page's requests stayed on a dead node

**Found by** a model tester, in Chromium against real servers.

**How it showed.** After its node was killed the page reconnected, but could not moderate, and showed a locked room as "Public".

**Cause.** The page built its services once, from its own URL, and kept the last settings through failed polls.

**Fix.** Each request goes to the node that the call uses. The settings are read again after each reconnection, and the lock is shown only while they
are current.

**Cost.** One read for each reconnection.

**Tests.** The second of `web/test/pages/nodes.test.ts`.

# A TypeScript joiner fetched a large roster twice from release 0.2

**Found by** a model tester, on real processes. It was a regression of [the shorter timeout with several URLs](../sdks/sdks-differ-in-failover.md).

**How it showed.** With `userId`, `fallbackUrls`, 256 kbit/s and a roster of 217 KB, a joiner used two connections and decrypted after 12 s instead of 7 s.

**Cause.** The SDK expects fragments until `Welcome` says otherwise. After a `Hello` in the frame of the `Join`, that `Welcome` is in the frame of the roster, so it came too late.

**Fix.** Such a connection sends `Hello` in its own frame, which every release answers at once. The `Join` follows without waiting. The joiner decrypts after 6.8 to 7.0 s, with one connection.

**Cost.** One more frame in each direction for each connection of a device with several URLs. It caused [a regression at the account's limit of connections](../overload/rejoin-at-the-connection-limit.md).
A node of release 0.2 that is too busy to write `Welcome` before it has the roster could still combine them, which was not seen.

**Test.** `web/test/unit/failover.test.ts`.

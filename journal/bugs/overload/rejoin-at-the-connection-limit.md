# A TypeScript device with several URLs could not rejoin at its account's limit of connections

**Found by** a model acting as tester, in the code. It was a regression of [sending `Hello` in its own frame](../upgrades/old-node-roster-is-fetched-twice.md).

**How it showed.** On a real server, an account had 256 connections. One was reset on the device's side only, and the device was cut off for 23 s. It was still refused 15 s after the heal (P5).

**Cause.** A `Hello` that is alone in its frame exceeds the limit only if its device has a membership. This one had expired, and the dead connection counts for 60 s.

**Fix.** After a `Hello` that got an error, the next one shares its frame with the `Join`, so the resume passes the limit. The device rejoins 1.1 s after the heal.
By its code, the Go SDK is not affected, since it always writes both in one frame once it knows its user ID.

**Cost.** One more dial. On that connection, a slow roster from a node of release 0.2 can again be fetched twice.

**Test.** "after a refused Hello, a device with several URLs sends its Join in the same frame" in `web/test/unit/failover.test.ts`.

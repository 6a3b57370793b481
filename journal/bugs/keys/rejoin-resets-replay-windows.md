# A receiver's rejoin reset its replay windows

**Found by** a model tester, on real processes, with both SDKs.

**How it showed.** In a call of 144 members, a device rejoined within 1 s of another join. It then decrypted 20 to 46 frames a second time.

**Cause.** A rejoin replaces the key ring. A large call delays its rotation, so the new ring got a ratchet step that the old one had used.

**Fix.** The new ring inherits the [replay state](outage-resets-replay-windows.md) of the old one's present and departed senders.

**Tests.** `TestRejoinKeepsTheReplayWindows` and `web/test/unit/rejoin-replay.test.ts`.

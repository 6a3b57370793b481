# The call page showed a replayed message after a hang-up

**Found by** a model tester, as a lead. A model developer showed it in Chromium, with real servers and a relay that repeats frames.

**How it showed.** After a hang-up, the page showed a message a second time, although receivers must reject replays.

**Cause.** The page goes on decrypting with exported keys, whose decryptors have new replay windows. So has the next `Call`, which in a large call can get a ratchet step that the last one used.

**Fix.** The page shows a decrypted message only if its sender, key index and counter are not among the last 16,384. Only a member can evict those, and a member can forge frames anyway.

**Cost.** Up to about 3 MB.

**Test.** `web/test/pages/replay.test.ts`, for the hang-up. The next call uses the same list.

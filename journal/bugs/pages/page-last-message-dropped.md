# A message before a hang-up was dropped

**Found by** a model tester, in Chromium against real servers.

**How it showed.** A user sent a message and hung up at once, and the others never saw it.

**Cause.** The leave overtook the frame, and the page ignored a sender outside the roster, although the SDK keeps its keys for 10 s. A hang-up also
stopped an encryption in progress.

**Fix.** The receiver remembers departed members for those 10 s, and Hang up waits for submitted messages to be encrypted.

**Cost.** None.

**Tests.** The first two of `web/test/pages/input.test.ts`.

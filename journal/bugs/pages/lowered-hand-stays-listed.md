# A hand that was raised and lowered during a read stayed in the chair's list

**Found by** a model acting as tester, by reading. Another showed it in Chromium on real servers, by delaying one `ListHands`.

**How it showed.** The page said "1 raised" and listed two hands, until the queue changed again (T6).

**Cause.** `queue_version` is a digest of the queue, so a raise and a lowering restore it. The page read the list only after a change of that version.

**Fix.** The page reads again after 2 s while the list's length differs from the stage's count, and the developer's guide tells applications to do so. A counter in the version was rejected, since release 0.4 documents it as equal on all servers.

**Test.** "a hand that is raised and lowered during a read of the queue does not stay listed" in `web/test/pages/hall-controls.test.ts`.

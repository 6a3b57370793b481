# A panic in the load of a join's room ended the process

**Found by** a model acting as tester, in the code of the room prefetch, before its release.

**How it showed.** Only with a planted defect, since no stored room is known to cause a panic. The load of a join's idle room had moved from the event loop, which recovers, to a goroutine that did not.
Each repetition of the join would then have ended the process, where the loop [refuses its caller after two panics](../../decisions/failures/panics.md).

**Fix.** The prefetch treats a panic as any failed load, and leaves the room to the loop.

**Cost.** The pages of the unfinished graph stay counted until the loop's own panic replaces the core.

**Test.** `TestLoadThatPanicsIsLeftToTheEventLoop`.

# One stall on a slow link adds a member that has left

**Found by** a model tester, on real processes, with both SDKs. It is a regression of 1885cc0: d57b2b7 passes.

**How it showed.** One stall raised a downlink's delay from 4.2 s to 6.2 s. The device added a member 5.8 s after its acknowledged leave (P3). From 3.8 s, it did not.

**Cause.** The first frame older than 4 s sets `lateSince`, which stays while frames are late. Every frame written after it passes, so that [a standing delay is not doubled](delayed-frame-adds-departed-member.md).

**Open.** No fix was tried, for lack of time. One would set `lateSince` again when a frame's age first exceeds 5 s.

**Test.** `TestOneStallOnASlowLinkAddsNoMember`, [expected to fail](../test/known-issues/one-stall-on-a-slow-link-adds-a-leaver). It covers the Go SDK.

# After a server's pause, two devices added members that had left

**Found by** a model developer, on real servers at 8b06ebb, in one of two runs with five pauses of 14 s each.

**How it showed.** 0.3 s after its server resumed, each of two devices added a member of another server that had left 13 s earlier.

**Cause, from the code and not traced.** The pause falls between a frame's encoding and its write. The device buffers that late frame until a recent one arrives. But the resumed server can answer
a keep-alive before it has read its peer's backlog, so a recent frame does not prove that the roster is current.

**Not fixed, and no fix was tried.** The buffer could wait for a recent confirmation of each added member's origin. It would need a bound, since a dead origin never sends one, and it holds keys too.

**Test.** The expected failure `paused-write-adds-a-leaver` shows that sequence of frames on the Go SDK's buffer.

Superseded in part by [held-additions](../../decisions/interfaces/held-additions.md): the SDKs' part.

# One stall on a slow link adds a member that has left

**Found by** a model tester, on real processes, with both SDKs. It is a regression of 1885cc0: d57b2b7 passes.

**How it showed.** One stall raised a downlink's delay from 4.2 s to 6.2 s. The device added a member 5.8 s after its acknowledged leave (P3). From 3.8 s, it did not.

**Cause.** The first frame older than 4 s sets `lateSince`, which stays while frames are late. Every frame written after it passes, so that [a standing delay is not doubled](delayed-frame-adds-departed-member.md).

The same rule took a second stall in a row for a standing delay, which a model tester also showed.

**Fix.** A frame of over 5 s is *stale*. It adds no member until a younger frame confirms it, whatever came before. The one exception is a link on which no such frame will come:
throughout the frame's transit it delivered only stale frames, and was never silent for longer than the 5 s between two answers to keep-alives. A stall shows as such a silence.

**Cost.** After a stall on a slow link, the frames behind an addition wait for the first one that is at most 5 s old.

| Rejected, from the code | Why |
| --- | --- |
| No exception | Under a constant delay of 6 s, the first addition would stop every later removal, confirmation and key (P2, P5). |
| No exception, and only the additions wait | That device would never show a joiner, or exchange keys with it (P3, P5). |
| One limit of 5 s | It leaves nothing for a leave's transit from another server. |

**Open.** Under a standing delay of over 5 s, a member that stays and one that left 5 s ago have caused the same frames so far. A device must add both or neither.

**Tests.** `TestRandomStallsAddNoMemberThatHasLeft`, `TestRandomStandingDelayBuffersNoFrame` and `web/test/unit/late-frames-property.test.ts`. The case "standing delay" of
`TestOnlyAStandingDelayLetsALateFrameAddAMember` had the input of a second stall, and now has the answer to a keep-alive between its two frames.

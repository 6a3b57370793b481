# A late frame's additions wait, and nothing else does

**Problem.** The SDKs buffered every frame behind a late addition. Under a standing delay that would have stopped removals and keys, so a detector let
the additions of such a link pass. A device with a delay of 6 s then added members that had left over 5 s before (P3).

**Invariant.** A device adds a member only on evidence, at most 5 s old, that it had not left. The evidence is a confirmation of its origin, or a frame of at most 4 s,
which leaves 1 s for a leave's transit. Without it the member is held by its handle, with its last four key records.

| Option, from the code | Result |
| --- | --- |
| Hold above 5 s only | A stall of 4.5 s adds a member of another server 5.3 s after its leave, if that took 0.8 s to arrive. |
| Hold above 4 s only | A link with a delay of 4.3 s never adds anyone. |
| Keep the detector between 4 and 5 s | It keeps the first fault, and its three timestamps. |
| **4 s, or a confirmation of 5 s** | Exact, and without state about the link. |
| Release at any recent frame, as before | A node without a leader answers keep-alives from an old roster. So a held member needs a recent confirmation of some origin. |
| Drop a held member's keys, and request them later | After a late snapshot, every sender repeats its key over the link that was already too slow. |

**A wrong first plan.** A late first snapshot leaves a roster of one, and `Join` would have returned it as the call's. `Join` now waits for the held members, and
a running call reports `Reconnecting` with the reason.

**Cost in availability.** A device whose frames are all over 5 s old shows no joiner and sends it no key, and its own join of a call with other members does not return.
It still removes members, rotates and decrypts those that it has. After one stall, an addition waits for the answer to one keep-alive.

**Old clients.** No server can recall the bytes of a write in which it pauses, so only the receiver can notice that delay. An SDK of release 0.2 does not, and
is no longer supported. It cannot be refused: its first `Hello` and `Join` have the same fields as those of the Go SDK of 0.3. The SDKs do refuse a server of 0.2.

**Tests.** `TestRandomDelaysAddNoMemberThatHasLeft`, `TestStandingDelayHoldsOnlyAdditions`, and `late-frames*.test.ts` in `web/test/unit`.

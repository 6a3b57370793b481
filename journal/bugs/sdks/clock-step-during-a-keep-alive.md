# A step of the wall clock during a keep-alive muted a TypeScript sender for 4 s

**Found by** a model acting as tester, in the [review of the SDKs' last changes](../../decisions/checking/sdk-queue-and-clock-review.md).

**How it showed.** With a round trip of 100 ms, one of 24 random steps of 1 s muted a sender for 2.7 s, and the others for about 0.1 s. Eight steps that came 30 ms after a keep-alive each muted it for 4.0 s.

**Cause.** The SDK sent no extra keep-alive while one was unanswered. That one's answer is dated before the step and renews nothing, so the sender waited for the next regular one.
Since [each step expires the key](backward-step-hides-a-suspend.md), small steps had this effect too.

**Fix.** A sender always sends a keep-alive after a step, unless its connection has failed. The same eight steps mute it for 0.2 s each.

**Cost.** At most one more keep-alive for each step.

**Test.** `web/test/unit/mute.test.ts`: "a keep-alive that is unanswered at a step of the wall clock is followed by another".

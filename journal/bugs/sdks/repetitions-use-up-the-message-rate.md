# One silent recipient made messages to the others fail

**Found by** a model acting as tester, in both SDKs.

**How it showed.** At 4 messages a second to two members, of which one sent no receipt, about 43 of 180 failed with `RATE_LIMITED`.

**Cause.** Repetitions spent the allowance of new messages, whose refusal is final. That allowance also added a bundle's count and its bytes, so 5 messages and 32 KiB a second did not fit together.

**Fix.** The edge tells a repetition by its sequence number, and gives those their own allowance. Counts and bytes are limited separately.

**Cost.** A member can send 64 KiB a second, if half of it is repetitions. A recipient's server of release 0.4 drops the excess over its one allowance, which the sender repeats.

**Test.** `TestRepetitionsLeaveTheRateOfNewMessagesAlone`.

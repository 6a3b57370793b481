# The next speaker was a silenced user

**Found by** a model acting as tester, on real processes.

**How it showed.** A silenced user raised a hand, and `GiveFloor` without a user overrode the silence.

**Cause.** The queue ignored silences.

**Fix.** The queue omits that hand while the silence is in force. See the [design](../../decisions/roster/durable-restrictions.md).

**Cost.** None.

**Tests.** `TestNextSpeakerSkipsASilencedUser`.

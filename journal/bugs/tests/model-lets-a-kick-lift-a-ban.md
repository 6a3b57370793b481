# The moderation model expected a kick to lift a ban

**Found by** a model acting as tester, in seed 4200072 of `TestModerationSchedules`: a membership "was 4 and is 4, expected one of [0]". It failed 3 of 3 runs at da365e31, and 3 of 3 at c8c09931.

**Cause.** The creator's kick during a cut was answered as not saved. The creator banned the same user, and three minutes after the kick sent it again. That is [a repetition](../../../docs/api.md#restrictions)
of a restriction that has stayed in force, so it wrote nothing and succeeded. The server was right to keep the ban, but the model took every acknowledged kick for a change to "left".

**Fix.** If the target was banned before a kick and the round has no unban, the model requires the ban to stay. That also holds for a failed kick, which could lift a ban before.
Such a kick may be acknowledged only if the same sender has kicked that target earlier. The model does not read the receipt, so a kick that is wrongly taken for a repetition still fails it.

**Remaining.** A round with such a repetition and an unban that fails or is revoked is still judged by the old rule, and would fail wrongly. No seed has shown that.

**Test.** `TestModerationModelRefusesAKickThatLiftsABan`.

# A new restriction was taken for a repetition, and succeeded without an effect

**Found by** a model acting as tester, on real processes, in a [review](../../decisions/checking/restrictions-review.md).

**How it showed.** A restriction was answered "not saved yet" while one of three servers was down. For an hour, the same request then succeeded and wrote nothing:

| In between | After the second request |
| --- | --- |
| The silenced user got the floor | It kept the floor, and was decrypted 11 s later (P9). |
| The removed guest was admitted again, or a guest after `EndCall` | The guest joined without a knock. |
| The erased user was invited | `user erase` exited 0 with all servers confirmed, and the invitation stayed. |
| Nothing, but `guest_rule` was misspelt after a change to `knock` | The invalid value succeeded. |

**Cause.** The tests for "nothing left to change" omitted the floor that hides a silence, and what only other servers store. A setting's key had its parsed number, which is the default's for an invalid value.

**Fix.** A silence is written again under a floor, and a removal after any change of the room's knocks or any leave. A write value has the time of that change, so it outlasts a restart. A knock that is admitted before its first update causes an empty one; the first version lacked that, and its test failed in some runs. An erasure is written again for a later invitation, ring or decision. A setting's key has its text.

**Cost.** A server with a moderator writes one value in each tick in which a room's knocks change.

Changes that the server could not see were [fixed later](repetition-misses-an-unseen-change.md).

**Tests.** `TestUnsavedSilenceIsWrittenAgainAfterAFloor`, `TestUnsavedRemovalIsWrittenAgainForALaterAdmission`, `TestUnsavedErasureIsWrittenAgainForALaterInvitation`, `TestInvalidValueRepeatsNoUnsavedSetting`.

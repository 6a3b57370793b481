# The guide's stage example unmuted a speaker

**Found by** a model acting as tester.

**How it showed.** A member with the floor muted. When anybody raised a hand, its frames were decrypted again.

**Cause.** The example started speaking at each `stage` event with `maySend`, and that event also follows the queue. Comparing roles was not enough either: during a rejoin both SDKs reported the role `speaker`, even to a silenced member, so the same floor looked new afterwards. The call page had that fault too.

**Fix.** The example acts only when the role changes. The role now stays during a rejoin and after the end of the call.

**Tests.** `web/test/unit/mute.test.ts` runs the guide's text, and checks the role. `TestStageRoleStaysDuringARejoinAndAfterTheEnd` does the latter in Go.

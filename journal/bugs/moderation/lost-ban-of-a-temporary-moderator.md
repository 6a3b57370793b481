Superseded by [the migration of room version 2](../../decisions/roster/room-version-2-migration.md).

# A ban was lost if one cut spanned its sender's promotion and demotion

**Found by** a model tester, on real servers, in a room of version 2. The banned device decrypted a frame 32 s after the ban (P4). A ban was also lost if its sender was then kicked and invited, or banned and unbanned.

**Cause.** A ban whose sender has lost the permission is [repeated in the name of the user who took it](../upgrades/heal-of-a-version-2-room.md). The search for that user read only the resolved state.
That lacks a kick which was replaced, and a demotion which was undone together with the promotion.

**Fix.** It reads every event about the sender that version 3 would keep.

**Tests.** `TestBanIsRepeatedIfAForkSpansItsSendersPromotionAndDemotion` and `TestBanIsRepeatedIfItsSendersRemovalWasReplaced`.

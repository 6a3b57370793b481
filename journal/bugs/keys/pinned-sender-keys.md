# A WebRTC receiver never decrypted a pinned sender

**Found by** a model tester.

**How it showed.** The sender's key arrived before its identity. The call held the key, and the worker never got it.

**Cause.** A blocked member's keys are not exported, and unblocking it emitted no event.

**Fix.** A pin that blocks or unblocks a member emits `receiverKey`. The Go SDK had the same gap, and now
runs `KeyReceived` again for an unblocked member.

**Cost.** None found.

**Test.** "an engine gets the key of a pinned sender, and loses it when the call is closed after a hang-up" in `web/test/node/sdk.test.ts`.
`TestKeyOfAnUnblockedMemberIsReportedAgain`.

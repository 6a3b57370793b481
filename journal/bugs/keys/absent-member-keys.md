# A banned member was decrypted for 10 s after a snapshot

**Found by** a model tester.

**How it showed.** A device resumed after its server's restart, during which a member was banned. It decrypted that member's new frames for 10 s.

**Cause.** A snapshot gives no reasons, and only a removal by a moderator erased keys at once.

**Fix.** Both SDKs stop using the keys of a member that a snapshot omits, and keep them for 10 s in case it returns. Erasing them would also forget its replay
windows. Reasons in the snapshot were rejected by reasoning: a restarted server would have to find every recent removal, those of other servers included.

**Cost.** A device that resumes by a snapshot cannot read the last frames of a member that hung up meanwhile. That falls in the 10 s after an attachment, and
concerns no current member.

**Test.** `TestMemberThatASnapshotOmitsIsNotDecrypted`, and its twin in `web/test/unit/membership.test.ts`.

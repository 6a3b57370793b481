# Pinning a present member's correct key lost frames

**Found by** a model tester.

**How it showed.** Both devices lost 5 to 9 frames when one pinned the other during a call.

**Cause.** An identity that was not fetched yet counted as a wrong one, so the pin caused a rotation without that member.

**Fix.** In both SDKs, a new pin blocks a member that is already in the call only at a mismatch, or after 2 s without an answer. A member that joins under an
existing pin is still blocked from the start.

**Cost.** A false member that already has the keys stays unblocked for one more round trip, or 2 s if the server withholds the answer.

**Test.** `TestCorrectPinOfAPresentMemberLosesNoFrame`, `TestPinBlocksAMemberWhoseIdentityIsWithheld`, and "a correct pin of a present member loses no frame".

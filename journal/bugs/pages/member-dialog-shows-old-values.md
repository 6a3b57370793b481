# A member's dialog showed the values from its first appearance

**Found by** a failed run of CI. The test of a changed identity then passed 24 of 24 runs.

**How it showed.** The roster said "Identity mismatch", and the member's dialog did not.

**Cause.** A row's click handler kept the `Member` with which the row was created, while the SDK replaces that object at each change.

**Fix.** Each rendering binds the present one.

**Test.** "a member's dialog explains an identity mismatch that follows its row" in `web/test/pages/moderation.test.ts`.

# A ban missed a user whose claim looks like an escape sequence

**Found by** a model tester, with a mock OIDC provider.

**Symptom.** `room ban @uid=david:…` exited 0, and `@uid=3ddavid:…` stayed in the call.

**Cause.** `ListLoginIDs` read `=da` as an escape sequence, and so took the ID for an escaped one.

**Fix.** An ID counts as escaped only if it unescapes to UTF-8 without control characters. The suggested test for UTF-8 alone missed
`uid=1001`. A few names, such as `uid=2001`, have two valid readings. The escaped reading wins, and if only the other is a known user, the
request fails and names that user's ID. Erasures and exports share that search.

**Rejected.** Acting on both readings always: a user who registers the name `zo=c3=ab` would receive the invites and power levels of `zoë`.

**Test.** `TestClaimThatResemblesAnEscapeSequenceIsExcludedOrNamed` in `internal/core`.

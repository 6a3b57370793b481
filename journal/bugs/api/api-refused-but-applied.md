# A request was refused with 403, and applied

**Found by** a model tester, on a real server.

**Symptom.** `@zoë`, once invited, got 403 from `LeaveRoom` and from lowering her own level, and both took effect.

**Cause.** A typed ID can stand for two login IDs. `commitModeration` committed an event for each in turn, and returned the second one's
error. It also resolved the caller's own ID, so her leave was followed by a kick of the other ID.

**Fix.** The caller's own ID is not resolved. Both events are authorised before either is committed. An ID for which there is nothing to do
is skipped: the same mistake kept a moderator from removing `@zoë` while `@zo=c3=ab` was in the room but not in the call. If the second commit
still fails, at a quota, the answer is `UNAVAILABLE` and names both IDs.

**Tests.** `TestOwnIDIsNotResolvedToItsEscapedForm`, `TestRefusalForOneLoginIDChangesNeither` and
`TestRemovalSkipsALoginIDThatIsNotInTheCall` in `internal/core`.

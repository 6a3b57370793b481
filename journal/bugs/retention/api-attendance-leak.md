# Refusals told any member who had attended

**Found by** a model tester, on two real servers.

**Symptom.** A member at level 0 got 403 from `KickUser` for a user who had attended, and 404 for one who had not. The message about a
near miss, and an invite's `is_known_user`, showed the same.

**Cause.** The target was looked up in the room's whole state before the sender was authorised.

**Fix.** `resolveMember` knows only the users whom `GetRoom` would show to the sender. `authorizeTargets` gives a non-moderator one refusal
for every request about another user but an invite.

**What remains.** An invite of a joined user is refused, as the room's rules require, so it shows that this user is still joined. Reporting
success instead hides nothing: the member reads the room's invites next, and finds none. Only forbidding members to invite would. Unlike the
old probes, each wrong guess writes an event. The threat model lists it.

**Review.** Another model looked for a different mechanism, and built none. Two documented behaviours give the answer between them: any member may invite a stranger, and `GetRoom` shows
every member the open invites. So a fix must drop one of them, which breaks programs written for release 0.2, or list a joined user as invited, which is a wrong answer. Hiding
the list is not even enough, since `ListEvents` shows a member its own invite as a signed event, which the room's rules reject for a joined user.

**Failed attempt.** A build answered the invite of a joined user with success, and wrote no event. `GetRoom` then listed an invited stranger and omitted the joined user, so one more request gave the same answer.
The expected failure `invite-reveals-a-member` makes that request too.

**Second review.** A model developer considered a room version in which the invite of a joined user is a valid event without effect, and did not build it. The receipts and `ListEvents` would then agree, but
`GetRoom` would still have to omit that invite or list a joined user as invited, and existing rooms would keep their rules. Refusing both invites contradicts release 0.2's documented level 0 for an invite.

**Third review,** by reasoning. The argument holds. Letting the target's server withdraw a pointless invite would only delay the answer, since a stranger's invite stays listed.

**Test.** `TestAnswersToANonModeratorRevealNoAttendance` in `internal/core`.

Superseded by [the migration of room version 2](../../decisions/roster/room-version-2-migration.md).

# A repetition overrode a later acknowledged decision

**Found by** a model tester, as three cases on real servers, in rooms of version 2.

| Case | Effect |
| --- | --- |
| An unlock or unban was concurrent with the repetition of its lock or ban | The repetition won, and was repeated again if it lost |
| A user joined while a merge had undone their kick | The join was acknowledged without an event, and the kick's server later ended the call |
| A moderator wanted to lift a ban that a merge had undone | The unban failed as "not banned". The invite was acknowledged, admitted nobody, and the ban was repeated over it |

**Cause.** A later decision was ordered against events, and not against the decision that they stand for. A repetition counted as a new decision, and a
[reverted event](repetition-from-transient-state.md) counted as none for a request, so nothing could replace either.

**Fix.**

- A repetition names its original in `repeated_event`, which release 0.2 ignores. The search drops a repetition whose original a kept event replaces. If version 2 lets the repetition win, the reversal is the reverted
  event, and is repeated: an unban first, and then the invite and the join that rested on it.
- Requests treat a reverted ban or kick as in force. A requested join writes an event that replaces the kick, or is refused in an invite-only room. An invite of the banned user is refused, and an unban writes the ban first.

**Rejected.** Counting any descendant of a ban as its replacement: the target's own leave, or any member's invite, would lift it. Writing a join for an automatic rejoin: it would undo the kick without a decision of the user.

**Cost.** 35 bytes in each repetition, and an entry in memory for it. A reverted kick holds the baseline as a ban does, and each event about its target starts a search.

**What remains.** The resolution of version 2 cannot change, so a superseded repetition can be in force until the reversal's server has merged it, and a repeated ban or kick then ends its target's call, unless that happens within the same heal.
A server of release 0.2 repeats no reversal, and acknowledges requests by the resolved state alone.

**Failed attempt.** The server of the superseded repetition signed the unban and the invite again, in the name of the ban's sender. The device then rejoined while the unban's server was cut off. But that gives the unban an authority
that it never had, and no resolution reads `repeated_event`. In a test of four servers, a concurrent demotion of the unban's sender arrived later, and the ban was lost on every server in 20 of 20 runs, against none without the change.

**Tests.** `internal/core/superseded_repetitions_test.go`. On four real servers, one of them of release 0.2, the unlock, the unban, the join and the invite were each overridden without the fix, and kept with it.

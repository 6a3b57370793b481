# A second erasure succeeded and erased nothing

**Found by** a model acting as tester.

**How it showed.** 17 of 1,000 seeds of `TestClosedNoticeSchedules` failed. An erasure was answered as not saved yet. Within an hour the user got invitations, and the next erasure left them listed.

**Cause.** That request counted as a repetition with nothing left to change, which was judged only by the user's events.

**Fix.** Stored invitations, rings and decisions on knocks also make it a new erasure.

**Cost.** Two reads for a repetition.

**Test.** `TestRepetitionOfAnUnsavedErasureCoversALaterInvitation`.
At commit d7decaca, which has the fix, all of 1,000 new seeds of `TestClosedNoticeSchedules` passed at the first attempt: 731000 to 731999, in batches of 20. So did 300 more, from 732000 on, at commit 2ff76d54, after a change to withdrawals.

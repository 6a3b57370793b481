# A server that had fetched an empty room without joining started a second call in it

**Found by** a model tester, on four real servers, in 2 of 2 runs. A join of an empty room failed while a former server was down. Another server then entered the room and banned a user of the first, which later
admitted that user from its old copy.

**Cause.** Only former servers are told of a new entry. They knew of it, but send a server that was never admitted only a refusal, and that counted as a reply that confirms the empty copy. Such a server also judged
other servers' users by its copy.

**Fix.** After such a refusal the join needs a participant's answer, or an answer from every server of the directory. A server that was never admitted answers no bootstrap.

**Cost.** If a former server has lost an empty room, a new server enters it only while the whole directory answers.

**Tests.** `TestEmptyCopyOfAServerThatNeverJoinedAdmitsNoBannedUser` and `TestEmptyCopyOfAServerThatNeverJoinedRefusesNoUnbannedUser` in `internal/core`.

# Five excuses reached beyond their cases

**Found by** a model acting as tester, which read the checker against the promises after [the first removal](ungranted-excuses.md).

**How it showed.** Each fault below was planted, and broke no rule of its promise.

**Cause.** Each excuse tested a condition that its case needs, and not one that is sufficient.

| Planted fault | Fix | Test |
| --- | --- | --- |
| A server with a planned load of 500 sheds for 300 s, and admits nobody | A load explains hints for 30 s without an admission | `TestLoadIsNoOverloadWhileTheServerAdmitsNobody` |
| A server keeps a joiner from connecting for any time, without a hint. Only a join that never completed, or met the loss of a node, was judged | `connection_late` | `TestServerMayNotShedAConnectionWithoutAHint` |
| Across a cap, a receiver fails to decrypt although it has the key | A cap excuses only a missing key | `TestCapExcusesNoFailureWithTheKeyAtHand` |
| A join, hang-up or ban is on no server at the end, although a peer had shown it and kept its disk | That peer is a copy | `TestEventMustSurviveOnAServerThatHasShownIt` |
| A rolled-back server with a dead mirror drops its devices, and each reconnection begins an allowance | It needs a peer that it has not been settled with since the loss | `TestUnheardMirrorCausesNoReconnection` |

**Cost.** One atomic write for each answered join or resume. A run fails if a starved machine or generator delays a connection by 10 s, or if a saturated server admits none of a driver's devices for 50 s.

# A panic on the event loop committed its partial write

**Found by** a model that reviewed the code.

**How it showed.** A task that wrote one row and then panicked left that row stored, and the server ready. No request is known to cause a panic.

**Cause.** The loop recovered, woke the commit pipeline and went on, and only the submitter panicked again. `net/http` recovers that for an API request. Any other submitter ended the process, after the commit had been started.

**Fix.** A panic stops the core as a failed write does. The open batch is discarded, and a new core starts after 1 s; on several nodes, another one leads. See [the decision](../../decisions/failures/panics.md) for repeated inputs.

**Tests.** `TestPanicOfATaskDiscardsTheBatchAndStopsTheEngine` replaces a test that required the old behaviour. `TestRepeatedRequestRestartsTheCoreTwiceAndEndsNoCall` and `TestRepeatedJoinRestartsTheCoreTwiceAndEndsNoCall` run whole servers. Any other panic fails a simulation.

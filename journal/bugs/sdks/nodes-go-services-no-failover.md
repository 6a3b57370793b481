# The Go SDK's requests never left a node that answers 503

**Found by** a model tester, on three real nodes.

**Symptom.** With its follower cut off, or that follower's disk full, a moderator could not ban anyone, although the other nodes served.

**Cause.** `authorizedClient.Do` preferred every URL that returned an HTTP response. A stream's refusal even has the status 200.

**Fix.** After a 502, 503 or 504, and after the end of any stream, the URL goes to the back and the idle connections close, so a DNS name
with several addresses moves too. The failed request is not repeated, since it may have taken effect.

**Tests.** `TestRequestsLeaveAFailedNode` and `TestWatchLeavesAFailedNode` in the simulation.

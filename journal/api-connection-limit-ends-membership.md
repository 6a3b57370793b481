# A device's dead connection blocked its resume

**Found by** a model tester, on a real server whose `max_connections_per_user` equalled `max_devices_per_user`.

**Symptom.** A phone changed its network, got `LIMIT_EXCEEDED` on every dial, and lost its lease.

**Cause.** `Hello` was refused before the resume that would have closed the half-open connection was read.

**Fix.** A first frame that has a resume may exceed the limit by `max_devices_per_user`. Both SDKs already send `Hello` and the resume in one
frame.

**Second fix.** A client that waits for `Welcome` before its resume was still refused. A `Hello` that is alone in its frame now gets a resume's limit too, unless the
leader knows that its device has no membership. The connection closes with `LIMIT_EXCEEDED` at any other request, or at its first frame after 10 s without a resume.
Doing so for every `Hello` was rejected: each lobby above the limit would have been welcomed and then closed.

**Cost.** One read of the core, and one query of each node, for such a `Hello` above the limit. A lobby above the limit is welcomed and then closed if its device is in
another call, or while the leader cannot know: during an election, and [just after a start](../test/known-issues/connection-limit-after-a-start).

**Rejected.** Closing an older connection with the same device ID. A device has one for each of its calls, so they would close each other
without end, and the free slot may have gone to another device.

**Tests.** `TestConnectionLimitLeavesRoomForAResumeOfEachMembership` and `awaited_resume_test.go`, in `internal/gateway` and in the simulation.

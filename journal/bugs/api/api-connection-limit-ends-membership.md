# A device's dead connection blocked its resume

**Found by** a model tester, on a real server whose `max_connections_per_user` equalled `max_devices_per_user`.

**Symptom.** A phone changed its network, got `LIMIT_EXCEEDED` on every dial, and lost its lease.

**Cause.** `Hello` was refused before the resume that would have closed the half-open connection was read.

**Fix.** A first frame that has a resume may exceed the limit by `max_devices_per_user`. Both SDKs already send `Hello` and the resume in one
frame.

**Second fix.** A client that waits for `Welcome` before its resume was still refused. A `Hello` that is alone in its frame now gets a resume's limit too, unless the
leader knows that its device has no membership. The connection closes with `LIMIT_EXCEEDED` at any other request, or at its first frame after 10 s without a resume.
Doing so for every `Hello` was rejected: each lobby above the limit would have been welcomed and then closed.

**Third fix.** For 8 s after a start, a mirror or a peer can still return a membership, so every such `Hello` was welcomed: three real nodes accepted 64 lobbies against a limit of 32.
A node now has a third answer, that it cannot know yet. If all nodes give it, none could answer a resume either, and the `Hello` is refused as `UNAVAILABLE`, which a client retries. The same nodes accept 32.
A device whose membership is loaded is welcomed even before the server is ready. Each such refusal [prolongs its device's grace period](../memberships/probe-keeps-other-silent-devices.md), like a browser's health check, so a membership that a slow restore returns lasts until the redial.
Withholding `Welcome` was rejected: the connections that their clients gave up meanwhile would fill the resumes' allowance.

**Fourth fix.** A node that did not answer counted as a busy leader that might have the membership, so an account exceeded its limit in an election. Every edge has the rosters of the last leader, and they now decide
when no leader does: a listed device is welcomed (P6), and any other gets `UNAVAILABLE`.

**Cost.** One read of the core, one query of each node, and without a leader's answer one scan of the rosters, for such a `Hello` above the limit. A lobby above the limit is welcomed and then closed if its device is in
another call. After a disk loss, a device above the limit that waits for `Welcome` resumes one redial later.

**Rejected.** Closing an older connection with the same device ID. A device has one for each of its calls, so they would close each other
without end, and the free slot may have gone to another device.

**Tests.** `TestConnectionLimitLeavesRoomForAResumeOfEachMembership` and `awaited_resume_test.go` in `internal/gateway`, and `limits_overload_test.go` in the simulation.

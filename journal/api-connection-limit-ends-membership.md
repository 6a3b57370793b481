# A device's dead connection blocked its resume

**Found by** a model tester, on a real server whose `max_connections_per_user` equalled `max_devices_per_user`.

**Symptom.** A phone changed its network, got `LIMIT_EXCEEDED` on every dial, and lost its lease.

**Cause.** `Hello` was refused before the resume that would have closed the half-open connection was read.

**Fix.** A first frame that has a resume may exceed the limit by `max_devices_per_user`. Both SDKs already send `Hello` and the resume in one
frame. A client that sends them in two is still refused, and the protocol page now says so.

**Rejected.** Closing an older connection with the same device ID. A device has one for each of its calls, so they would close each other
without end, and the free slot may have gone to another device.

**Test.** `TestConnectionLimitLeavesRoomForAResumeOfEachMembership` in `internal/gateway`.

# A server that had lost a peer's leave listed the member again

**Found by** the developers, as a known limit that the checker excuses.

**How it showed.** Server B saw a leave on server A, and was rolled back to a snapshot. A was unreachable, and C, which had missed the leave, forwarded A's last renewal. B listed the member
again for up to 35 s (P3).

**Cause.** B admitted entries under a renewal that was older than its own start, although its disk proves nothing about what it had shown before.

**The earlier argument** was that no reachable server has the leave, and that B and C must agree. A model developer who had not written it found that they can also agree by both hiding the member. No promise
keeps the members of an unreachable server on a roster.

**Fix.** A server refuses a forwarded renewal unless it has one of that origin from after its own start, which follows every leave that it can have seen (`replication/stale_renewals.go`). From 6 s after the start
it tells the forwarder. If that has not heard the origin for 5 s, it hides those members too, and refuses older renewals in turn, so that no fourth server adds them again. A failover is no start.

The 6 s count from the election of an [early leader](../../decisions/failures/early-vote.md), and at their end the server asks the forwarders once. Counted from that leader's start time, and with a forwarder's
repetition every 2 s, the refusal came 14 to 16 s after the majority's return. Sending a recorded refusal at the end of the 6 s was tried first, and still took 14 s.

**Rejected.** Devices could report other servers' leaves with a proof. That needs a witness, 9 more bytes in each removal, and changes in both SDKs. Refusing only after evidence of a loss misses the snapshot.

**Cost.** A plain restart looks the same. So when a server restarts while another is down or cut off, the room's servers drop the latter's members about 6 s later, instead of 35 s after its last renewal. They keep their memberships, and
return with their server. A malicious server can cause the same. A room of version 2 keeps the old behaviour, because release 0.2 ignores the refusal.

**Tests.** `TestServerThatLostAPeersLeaveDoesNotListTheLeaverAgain` and `TestServersThatRestartTogetherHideNoMemberOnAThird`. `TestDeviceIgnoresALeaverThatItsWipedServerListsAgain` required the
bug, in order to test the SDK's defence. Its successor rolls back the leaver's server too.

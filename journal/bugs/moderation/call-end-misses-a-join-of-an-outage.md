Superseded by [the state machine of a room's completeness](../../decisions/roster/room-sync.md).

# After a failover or a short pause, the end of a call missed an earlier joiner

**Found by** a model acting as tester, on three real servers.

**How it showed.** A server lost its leader, or paused for 2.8 s. Another server acknowledged a join, an invite, an unban or a ban, and a second later a request reached the first.
`EndCall` left that joiner in the call, `RemoveFromCall` answered `NOT_FOUND`, an invited or unbanned user was refused for good, and a banned one got a key.

**Cause.** Only a start or a pause of 3 s waited for the peers. Otherwise requests ran ahead of the events on a new link or in the socket.

**Fix.** Joins, removals from the call and refusals of moderation wait for the room's other servers (`core/outage_wait.go`). After a failover that takes their summaries and backlogs, and after a pause of 1 to 3 s their next renewals.
It replaces [the wait of joins alone](../nodes/failover-join-precedes-a-lifted-ban.md).

**Cost.** Those requests waited 0.1 to 1 s longer in the tester's runs, and wait 2 s if a server of the room is unreachable. After a failover, a backlog extends that to at most 7 s from the previous leader's last write.
A pause within 2 s of an outage begins no further wait, so that repeated pauses starve no join. A request can then still miss the events of that pause. A fix needs a wait for each request instead of one for the server, and was not built.
A pause under 1 s gets no wait either. It delays an event no more than a slow link between connected servers may, so the request and the event are concurrent.

**Tests.** `TestCallEndAfterAFailoverEndsAnEarlierRemoteJoin` and `TestCallEndAfterAShortPauseEndsAnEarlierRemoteJoin`.

# A part of a fetched backlog admitted a banned user

**Found by** a model developer, on real processes, while testing [the fix of late replays](../nodes/late-replay-enforces-superseded-bans.md) from another server.

**How it showed.** A server had missed an unban of its user, 1,500 other events, and a second ban. While it fetched them, after its own restart or their origin's late replay, that user's `JoinRoom` was acknowledged.

**Cause.** A [heal](reversed-lock-ejects-during-heal.md) deferred only refusals.

**Fix.** A join also waits if the heal has brought an unlock, or an invite or unban of its user, and control events are known to be missing or moderation events unattached.

**Cost.** Such a join waits for the end of the heal, for at most 8 s. The first fix then admitted it by the present state. It is now refused with a retryable error while a moderation event is unattached,
or a server with a moderator has named events that are missing. That holds across a cut, until any peer supplies them, that server is revoked, or a moderator invites the user. Users who are in the room are not affected.

**Later finds.** A second tester found two more on real servers. A restarted peer sends its first answer ahead of its summary, so nothing was known to be missing; the join now waits for that summary too.
And the refusal outlasted a new unlock or invite on the joiner's own server, for as long as the peer stayed down; those now end it. At first any member's invite did, with which a third tester admitted the banned user. It now takes one who may ban that user.

**Restarts.** The refusal was kept in memory and the unban on disk, so a restart, a failover or a restore from the mirrors admitted the user. The affected users and each peer's unmet offers are now rows of the store and part of the mirrored log, written with the fetched events.
That costs two small records for each such user. Release 0.2 ignores both.

**Limit.** A peer without a moderator is believed only for the 8 s, since it could otherwise block joins. A server that loses its peer before any summary has named the rest acts on the events that it has, like any that is cut off.

**Tests.** `internal/core/admission_partial_state_test.go` and `admission_partial_state_test.go`.

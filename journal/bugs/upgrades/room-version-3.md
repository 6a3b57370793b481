Superseded in part by [the migration of room version 2](../../decisions/roster/room-version-2-migration.md): servers no longer repeat events.

# Room version 3

Four bugs had one cause, the replay of state resolution v2.1: [the reverted lock](../moderation/core-lock-reverted.md), [its busy variant](../moderation/history-setting-reverted.md),
[the dropped ban](../moderation/core-ban-dropped-by-join.md) and [the heal](../recovery/known-K5.md). [The manual](../../../docs/rooms.md#concurrent-changes) has the rules that replace it.

## The resolver

A model of it had been compared with v2.1 and with a topological replay. The replay failed, since no order drops the bans of two moderators whose demotions cross. The
implementation differs from that model in five points:

| Change | Reason |
| --- | --- |
| An event is checked against the kept ones of its ancestors, not only against its auth events | A former administrator's backdated demotion hid a ban from a join that descended from both. The join then replaced the ban |
| A kick whose target turns out to be banned is dropped, and so is an unban of a dropped ban | The kick would lift the ban, and the unban would remove a member |
| A lock or demotion that was reversed concurrently revokes nothing | Otherwise a short lock during a cut would eject users from a public room |
| A moderator who was promoted after its join keeps its acts if its unban is revoked | The unban's signer could revoke it at any time, by a backdated demotion of itself |
| A lock beats a concurrent unlock, unless one sender wrote both | No acknowledged lock is lost, and the vector `origin_server_ts_tiebreak` has one sender |

The first version decided every event that was concurrent with any ban. In a room where bans overlap that was the whole history, and a benchmark of 10,000 events did not end within 100 s.
`TestOverlappingBansCostTimeInProportionToTheRoom` guards the narrower bound.

## Existing rooms

Resolving an old graph by the new rules would change its state, and two releases would disagree. So an upgrade event records which of its ancestors lost under version 2, and later
resolutions keep that. Treating the state at the upgrade as immutable was rejected: a demoted moderator could shield a backdated ban with a backdated upgrade. An outcome therefore holds only
if every upgrade agrees on it. An event that is concurrent with the upgrade, and whose permission came from an event that lost under version 2, is dropped.

The condition is the whole directory's support, not that of the room's servers, because an old server's user may be invited tomorrow. A server that has never been reached counts as old,
until the store has a room of version 3.

## Cost

- One server of release 0.2, or one that is listed and never reached, keeps all rooms at version 2.
- The first room of version 3 raises the store's format to 5, which ends a rollback. A server of release 0.2 that is added later is refused those rooms.
- Each start probes every other server once, and an unreachable one every 10 s.

| Benchmark of `internal/room`, one run on a shared machine | Version 2 | Version 3 |
| --- | --- | --- |
| A join among 40 concurrent ones | 20 µs | 35 µs |
| An event of a heal of 5,000 joins on each side, resolved one by one | 133 µs | 582 µs |
| The same for 500 events with 100 bans | 327 µs | 156 µs |
| An event at the oldest parents of 131,072 bans | 407 ms | 6 ms |
| Pages for each join | 282 bytes | 396 bytes |

A resolution compares each event with every lock, ban or change of level of the values that it reads. A moderator can make that quadratic, within its quota.

## Tests

`TestUncontestedEventsHold` and `TestUpgradeKeepsTheStateAndProtectsLaterEvents` check 1,000 seeded graphs each against auth rules and invariants that are written apart from the resolver.
`TestVersion2ViolatesTheInvariants` shows that they fail for v2.1. The public vectors pass for both versions. `internal/core/room_versions_test.go` covers the rollout.

On real processes, the lock, the end of the call, the ban and the demotion held in a room that release 0.2 had created, both with every server upgraded and with the joiner's server
still on 0.2. The heal kept the earlier join only with every server upgraded. With one on 0.2, all three servers dropped it alike.

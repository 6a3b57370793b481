# The end of support for release 0.3

## Problem

Release 0.4 served the servers, nodes and SDKs of 0.3 with special cases in 68 files. It still [broke promises beside them](../../bugs/upgrades/faults-beside-release-0.3.md), because 0.3 does not
send what a right answer needs: a mirror's reboot, a removal's age, or a report of lapsed leases.

## Options

| Option | Result |
| --- | --- |
| Keep serving 0.3, with stated limits | Rejected. One limit lost a mirrored ban, and none can be fixed at the upgraded end. |
| Refuse its servers and nodes, and serve its SDKs | Rejected. An SDK of 0.2 adds a leaver after a paused write, and sends the same `Hello` as one of 0.3. |
| Refuse all three by name | Chosen |

| Peer | Refused for | Where |
| --- | --- | --- |
| Server | `LinkHello.protocol_version` 0 | Each handshake, and before the migration of a store |
| Node | `NodeReport.store_format` below 7 | Each report. The node counts as down, and drops the field that now carries every Raft message. |
| SDK | A `Hello` without `enforces_stage` | The gateway |
| Server, by an SDK | A `Welcome` without `has_stage` | Each connection |

## What went

Withholding rooms of version 4 from a peer, unpacked history pages, plain key records for a peer, keys through the leader, the wall date of a removal, the second set of mirror rules in the
checker, the SDKs' five capability flags, and the rule by which an upgraded node passed the leadership to an old one.

## What stays

- Every reader of stored data: the migration of rooms of version 2, the invites of any member in version 3, and the quorum of a first start after 0.3.
- What 0.4 expects: the flags of `Welcome`, `ServerRenewal.protocol_version`, and the refusal of events of version 4 while the directory's minimum is 3, on which all servers must agree.
- What 0.4 sends. The first guess was that `refuses_buckets` served only 0.3, but an edge of 0.4 also sets it for a server with which it has had no link, and then drops bucket records.
- The stage's refusal of a device without `enforces_stage`, because a node of 0.4 admits one.
- The SDKs' probe before a request of which 0.3 would drop a field. Without it, `closes_call` would fail silently there.

## Rollback

A rollback to 0.3 hung for good on a mirrored event of room version 4, which any user could cause. This release keeps format 7, and writes no record that 0.4 cannot replay.
`TestRollingUpgradeAndRollbackDuringATownHall` checks that with the real 0.4, from the store, from either release's backup, and from the mirror.

## Cost

An operator of 0.3 upgrades twice. A client without an SDK must set one more field.

# Review of the rejoins from memory, and of the parallel replay

A model that wrote none of this code read the changes of [the rejoins](../speed/rejoin-rate.md) and [the replay](../speed/replay.md), the shortened bootstrap, the receipts' longer wait and the postponed fetches.
It then tried to break them on real processes. It found no lost write and no stale answer, and [one panic that would have ended the process](../../bugs/recovery/panic-in-a-prefetched-load.md). Their changes to existing tests remove no assertion.

## Runs

| Run | Result |
| --- | --- |
| 29 devices whose leases fire for the second time. Before their return: bans, kicks, their reversals, removals and ends of the call by a local or a remote moderator; join rules, suspensions, revocations, operators' removals, an erasure | Every removed device stayed out, and every other one returned on both servers |
| The same with a killed leader, a wiped disk, or remote moderation while the home server is paused | The same |
| 1,300 rooms and 2,900 random requests, with silences, links, invitations, two erasures and a key rotation. 2,072 answers of the API are compared after a wipe, a wipe with eight kills, and the restore of an early backup | Equal on a log of 0.4. On a log of this release equal but for the first two differences below, also on three nodes (without the rotation and the backup) |
| Release 0.4 on this release's store, and on its mirrors after a wipe | It starts and serves. After the wipe it has its own faults: see below |
| Bootstraps of a room of 8,800 events, from and by both releases | Each took one request |
| The race detector: short tests of the changed server packages, the restores above, and 405 devices through a cut, two outages and a paused leader | No race, and no violation |

## Differences after a restore

| Difference | Cause |
| --- | --- |
| A silence of an erased user is deleted | The restore repeats the erasure, and the owner has ended the call since the first |
| For a few seconds, a room's history omits the silences of erased users | The history omits all that a pending erasure covers. The rows stay |
| With 0.4, a wipe deletes erased users' silences, and in one run an invitation was listed again. Both remained after a return to this release | Release 0.4 keeps neither those silences nor the tombstones of invitations |

## Not refuted

| Subject | Why it holds |
| --- | --- |
| Rows pinned for two minutes | Every batch of the store writes through the cache, each core has a new one, and each writer of a shared `Expiry` clones it |
| The omitted recheck | It remains for every state in which the admission skips a removal |
| The tail of recent events | Each deletion of an event drops it, as does any own event that is not the next local one |
| Records that share a batch | The replay's reads apply the batch first, or see its writes through a cache |

## Leads without time

- The 96 MiB of recent events count encoded bytes. Their resident size was not measured, nor the larger block cache on a server of 256 MiB.
- Any page with a new event postpones a bootstrap's timeout, also one of call events. A bootstrap that cannot complete may so wait for the whole history before it fails.
- When a core stops during an edge's batch, the guards of up to 160 prefetched rooms stay open until their store closes.
- Not run: the retention period between an expiry and its rejoin, failed writes on real processes, and receipts over a slow link.

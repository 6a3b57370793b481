# Test of the operator's tools

A model that wrote none of the tools ran them as separate processes on one loaded machine, at c8c09931 and after its own fixes. Nobody has reviewed those fixes.

## Found

- [An abandoned `restore` deleted the database of a running server](../../bugs/commands/abandoned-restore-deletes-the-database.md).
- [A full former mirror blocked erasures and restrictions](../../bugs/recovery/full-former-mirror-is-never-released.md).
- [Concurrent edits of the directory or the key file were lost](../../bugs/commands/concurrent-edits-are-lost.md).
- [A voter that became a device node kept erased stays](../../bugs/retention/device-node-keeps-erased-stays.md).
- [After a mistaken rotation, nodes refused the corrected directory](../../bugs/nodes/corrected-directory-is-refused.md).
- [`config check` accepted unusable addresses of nodes](../../bugs/commands/config-check-accepts-bad-node-addresses.md).

## Runs

| Run | Result |
| --- | --- |
| 14 random runs of about 3 minutes on 3 to 7 servers: cuts, snapshots, wipes, restores, two losses at once, power losses, full disks, changes of voters, rotations, thefts, revocations, a new authority, and switches to 0.4 | None of 7,911 bans and 7,412 suspensions was undone. Of 6,340 locks, kicks, demotions, closings, silences, floors, guests' removals and device revocations, each tried by a join, none let its target in or speak |
| 5 random runs without cuts, four of them with quotas of 1 or 2 MiB | One showed the full former mirror. No restriction was undone. Two reached their timeout in the final checks |
| Stores and backups of e65c586, f104dce, 5db3917, 157a156a and e8296d42 on four servers, and two chains of upgrades. Then erasures, lost disks and the oldest backups | Members, bans, suspensions, attendance and exports were equal, and erased names left the files |
| 3,000 stays of 5db3917 on one node, and 600 of f104dce, 5db3917 and 157a156a on three nodes with one behind. The upgrade was killed 14 times | Every stay was exported, before and after an erasure and the loss of all disks |
| A town hall of 15 devices with guests and a floor, on four servers, one with three voters and a device node. Every process went from e8296d42 to this release, back, and forward again. 3 runs | No frame was lost, no membership changed, and no ban, silence or revocation ended |
| The same hall while voters were added, removed, killed and wiped, and the key rotated. 2 runs of 20 steps | The same |
| All clocks 100 days ahead with a retention of 30, then each disk lost and each older backup restored | Restrictions, links' use counts and declined invitations stayed |
| A killed or interrupted `backup` or `restore`, damaged archives, 18 faulty configurations, and IDs with a BOM, a CR or a typo | Apart from the finds and leads, each was refused or got a warning |
| A lost key file, a new `admin_token` and `token_key` under open streams, a device node without the new key, and a return to one node under load | As documented |

## Other violations seen

- Seven random runs lost one to three stays. By the logs, each was written between a cut of its server and the loss of its disk, or while one mirror was down and the other was rolled back too.
  That is the known loss of unmirrored writes. The driver could not read the receipts, because `rollcall join` does not print `is_mirrored`.
- One run lost a room with its demotion. Its server ran 0.4, which confirms a restriction without mirrors, and the driver ignored that receipt's `is_mirrored`.
- In four runs, logs outgrew present mirrors' quotas, so erasures stayed open. The health checks named each.
- A link whose creator 0.4 had demoted and promoted stayed usable after the upgrade. It was already usable before.
- `node remove` failed once as `UNAVAILABLE`, in a change of the leader, and its repetition succeeded.
- The first two runs of the hall reported one lost frame in most steps. The driver had begun to count after the first frame.

## Leads

- Some open invites from 0.3 or earlier are in no user's list of rooms after the upgrade. They remain in `GetRoom`, as the changelog says. The condition was not traced.
- A mirror whose quota cannot hold the log keeps its old copy, and so blocks every erasure, even while the other mirrors are complete.
- `backup` leaves a hidden partial file after SIGKILL, and `config check` passes after an interrupted restore, which the start refuses.
- `config check` accepts a `nodes.address_overrides` for an unlisted node, and one host twice in different letter cases.
- By the code, mirrors never delete the unreadable log of a lost key file, which counts toward their quota.
- Not run: OIDC, a standby, a load balancer, browsers, a read-only file system, and logs of over a few MiB.

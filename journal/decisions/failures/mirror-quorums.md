# A start hears a quorum of mirrors

**Problem.** A server that rebooted onto a disk snapshot served without its later bans, if the mirror that had them was silent for 2 to 7 s. Four earlier fixes had lengthened
that timeout ([slow-mirrors-after-rollback](../../bugs/recovery/slow-mirrors-after-rollback.md)). None could be complete: with one copy of two, a snapshot beside a dead mirror has the same inputs as a crash beside one.

## Options

| Option | Outcome |
| --- | --- |
| Wait for both mirrors at every start | Not built. One dead server would keep two others down after any crash. |
| Refuse a ban until it is mirrored | Not built. A chair could not moderate during a partition. |
| **Three mirrors, two copies for all writes but joins, and a read quorum at the start** | Chosen. With three servers the write needs both mirrors and the start one. |
| The same quorum at every start | Not built. With two servers, or behind a partition, every crash and upgrade would wait. The marker avoids that. |

**The marker** is the last synced position, written to a file in memory after each fsync and before the commit's effects. Its name includes the boot ID. It was meant only to spare the wait, but a disk that
lacks its position is also proved old, which no mirror can show for an unmirrored write. On several nodes it follows the Raft log, and a leader needs a majority of such logs.
`rollcall init` stores the boot ID, so a first start in that boot waits for nobody.

**A change of mirrors.** An old disk may have an old directory, and counts the mirrors of that. So the set is stored on the disk, and receipts need a quorum of each earlier set until such a quorum has
copies of a later directory version, which the old disk does not count. Mirrors of 0.3 already return that version.

**Failovers.** Each leader used to wait 6 s for a silent mirror, and a join had its own deadline to shorten that. A leader now stores since when each mirror has owed an answer, once that is 1 s ago. The deadline of joins is deleted.

## Cost

| Situation | 0.3 | Now |
| --- | --- | --- |
| Restart of the process, mirrors silent | 2 to 7 s, and up to 8 s for an old resume | 2 to 7 s |
| Reboot beside one dead mirror, three or more servers | 2 to 7 s | The same |
| Reboot with two servers and the peer down, behind a partition, or beside two dead mirrors | 2 to 7 s | Until a mirror or the operator answers. Attached devices keep their memberships. |
| Reboot together with a mirror, beside a dead one | 2 to 7 s | Until the dead one or the operator answers. The same holds if the mirror rebooted while the server was down. So if all servers reboot and one stays down, the up to three that it mirrors wait. |
| First start after the upgrade | 2 to 7 s | Until both earlier mirrors answer |
| Disk loss | Two mirrors must answer | Three |
| A ban or leave among three servers, one dead | `is_mirrored` true | False, although one mirror has it |
| Mirrored bytes, four or more servers | Two copies | Three |
| A roster read after a disk loss, while a device is absent | Refused for 3 s | Refused for the grace period, 9 s |

## What was not replaced, and wrong guesses

- **The quorum was to replace the timeouts and the evidence.** It removed only the timeout for the case that all mirrors are silent. A join, an expired lease and a write with `is_mirrored` false can have one copy, on a connected but distant mirror
  outside the quorum. The promises excuse no such loss, so the wait for that mirror and its relays stays. So does the evidence, which decides whether memberships continue.
- **Any R answers were to suffice.** A mirror that was wiped, or knows that its own disk is old, has forgotten what it acknowledged. It now counts only with all the others.
- **A new server was to count empty copies,** since it has no filled one. The random test refuted that in about 1 seed of 100: a snapshot from before the first record counted a wiped or released copy.
- **A start that has every mirrored leave was to keep every membership.** A lease fires without any mirror, so [the argument](lost-leaves.md#what-no-design-can-do) stands.
- **The override was to last for the run.** An operator who says that the disk is not old can be wrong, so later evidence makes the server wait again.
- **A mirror without evidence of a loss was to count.** Snapshots of the owner and of a mirror equal a power loss of both, and on real servers [each then vouched for the other](../checking/independent-check.md).
- **A rebooted mirror was to count once it had recovered.** Its recovery shows a snapshot only through its own log. An idle one made its owner serve without a mirrored suspension in every simulated run, with three servers and with five.
  A start without a marker now stores each held copy as *unproven*, until its owner, which pushes only after its own recovery, has completed it. An unproven copy counts only together with all the others.
  The flag is stored because a later restart of the process has a marker. A mirror of 0.3 sends no such flag, and counts as before.
- **The marker was to prove the whole disk.** It proved only the server's own log, so an idle mirror that was rolled back without a reboot still counted, and its owner served without a mirrored suspension (3 of 3 runs). The store and the marker now both count acknowledgements, and a start whose store has fewer marks its copies as unproven. That costs one small row in the fsync that each acknowledgement already has, and one write to memory. A mirror of release 0.3 reports neither a reboot nor a rollback, so the gap remains until it is upgraded.
  Marking copies at every start would close that, but a mirror's crash or failover would then make its owner's reboot wait for a dead mirror.
- A snapshot of a machine's memory equals a pause.

## Related fixes

- A backup that lists no peer may predate the first one, so `restore` needs `--no-peers`. The backup has the birth time of `directory_file` if the server can replace that file. The same time at the restore proves that no peer was added.
- A departure report without a proof is ignored. It ended memberships for any account after a disk loss, and locked nobody out: the reason was lost, so the device rejoined.
- After a known loss the API lists no member before its resume, since a device may have the only copy of its leave.

**Tests.** `TestNoStartLacksARecordOfAWriteQuorum` draws snapshots with their directories, outages, new and revoked servers and lost markers. `TestSnapshotSchedules` runs the checker on such reboots.

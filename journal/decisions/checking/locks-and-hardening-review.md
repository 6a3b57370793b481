# Review of the operator's file locks, and of the defences against malicious peers

A model that wrote none of these changes read them, and ran them as separate processes on a shared machine. It asked above all whether honest servers now suffer. Each case ran once unless stated.

## Bugs

Both were regressions, and their runs passed on the code before the change.

- [The lock of an edited file](../../bugs/commands/concurrent-edits-are-lost.md) hung under `flock`, and an interrupted edit still took effect.
- [A restored server refused an honest anchor](../../bugs/federation/false-deletion-hides-an-origin.md), so its heads differed for good after an erasure and a restore without mirrors. The developers fixed it at the same time.
  The review's own fix was discarded. It deferred the last range instead of the anchor, and so needed no memory, but also had to ignore the page's events in that range.
  `TestRestoredServerAdoptsTheHeadOfAStreamThatEndsInADeletion` remains. The developers' fix let a false anchor hide a server's members again, which only a test with a forged message showed.

## Runs without a find

| Run | Result |
| --- | --- |
| A corrected directory, published on each of three voters and on a device node. Then a publication on the only voter without the key | Each correction succeeded at its second request, and the last publication at its first |
| `restore` into a mount point, with read-only bind mounts of the key file and the directory. Backups of this release on 0.4, and the reverse | The suspension was kept. Neither release started during a stalled restore |
| Edits of a bind-mounted key file, and in a read-only directory | Both failed at once with the cause |
| A device node of 0.4 is upgraded | It had no database, and started |
| 60 `key rotate` commands of root and of the file's owner, beside 30 that are killed early | All 60 succeeded, and the file had at least as many new keys |
| Three locks and 450 joins while a server is paused or down, with and without the locking server at its return. Once with peers of 0.4 | A new user was refused only if the room ended locked |
| 18,000 rings from one server in 40 s | Each was confirmed within 0.35 s |
| The same, and then the receiver loses its disk | A new ring was listed within 3.1 s, but `is_ring_delivered` was false during the paced sweep, still after 6 s |
| Nine reproductions of restores, erasures, rings and locks | All passed |
| Three runs of random operator procedures for 120 s, beside 0.4 and with tight quotas | One passed. In one, logs outgrew the quotas, as the health checks said. The third is below |

The third run cut servers off just before it took their disks, and moved clocks by 100 days. It lost one stay, of a server that was twice restored after a cut. The driver records no receipt for a stay, so that it was unmirrored is an inference.
The two runs without cuts lost none. Its guests' tokens expired on the wrong clock, as documented.

The local socket, the dial budget, the backoff of late replays, unproved bans and the denials of an older branch were only read.

## Changed tests

| Test | Judgement |
| --- | --- |
| The tests of a former moderator's unproved ban | As strict. An administrator now demotes the moderator, since the owner's demotion is the fixed case |
| `TestMarksOfOneAccountShareABudget` | It still requires an exact count, which has grown by the reserve of 32 |
| `TestLockAppliesWhileItsParentIsWithheld` | It moved from the expected failures, and gained a case |

## Leads

- Once, at a return from a pause with the locking server down, the first admitted join took 9 s. It did not repeat in six further such returns, and the cause is unknown.
- A server whose mirror is in its late replay's delay ends a recovery without waiting for that mirror, so it may serve from a prefix of that mirror's records. No honest cause of a second part was constructed.
- A lock and its unlock that both wait for a parent refuse uninvited users until that parent arrives.
- The edit lock was not run on NFS or SMB.

# `node detach` dropped writes from after the node's stop

**Found by** a model developer, while fixing [the detach of a former leader](detach-of-a-former-leader.md).

**How it showed.** A follower stopped beside a connected mirror. The mirror failed, and the other nodes acknowledged a suspension with `is_mirrored` false. `node detach` on the follower exited 0, and the suspension was gone.
By the code, the same held beside a mirror that was connected but full, for a node that was left out of a later start, and for one that last ran release 0.2.

**Cause.** The command refused only if the node had stored a sign of danger. A stopped node stores nothing, so no such sign can be complete.

**Fix.** It refuses unless the disk proves that the log has every committed entry: the node is one of at most two voters, no change of the members is unapplied, and the directory is no copy.
Every quorum then includes the node, also the one that would add a third. The rule reads only Raft's state, which release 0.2 writes too. The tracking of mirrors and shutdowns is gone, with its two fields and 250 ms of each stop.

**Rejected.** Accepting a node that saw all others shut down. They can start again without it, and its disk then looks the same.

**Cost.** Release 0.2's steps for one node and for lost disks now end in a refusal, which names both ways on. Going back to one node takes `node remove` first, and a recovery from lost disks takes `--accept-loss`, even if the mirrors have everything.

**Tests.** `internal/node/detach_test.go`, and `TestDetachRefusesANodeThatMissedAMirrorOutage` in `test/`.

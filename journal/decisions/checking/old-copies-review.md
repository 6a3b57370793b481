# Review of endings in old copies, exports and erased invitations

A model that wrote none of the changes read them, and ran them on real processes beside release 0.4.

## Found

- [A dual-stack server could not restart during a cut](../../bugs/recovery/dual-stack-server-waits-in-a-cut.md).
- [A tombstone that release 0.4 had replayed was dropped after the next upgrade](../../bugs/recovery/rollback-drops-a-tombstone.md).
- After an erasure on a server that is rolled back to 0.4, an older backup returned a revoked link. That is the [bug of that release](../../bugs/recovery/restore-revives-a-revoked-link.md), and a later upgrade does not revoke the link again.

## What held

| Case | Result |
| --- | --- |
| A rollback to 0.4 in place, from a backup of either release, and without a disk | It starts. A suspension, a reinstatement, a live link and a revoked one keep their effect, and it reports a gap in the event stream. |
| The erasure of an invited user, between releases in both directions | Every server confirms, and the invitation is gone. |
| An invitation after an erasure, through seven kinds of restore, reboot and rollback | It is listed. |
| An admission whose ending is revoked, then a restore or a lost disk | The guest must knock. Without the ending it joins. |
| An export after a pause of 130 s during a catch-up, between two of nine servers that are not each other's mirrors | It succeeds with every stay. |
| Rings for users of both releases | They outlast a setting and a restart, and end with the call. |
| A suspended user's link | It refuses new guests until the reinstatement. An admitted guest stays. |

The three tests that have left the known issues keep each earlier condition, and add others.

## Leads

- A comparison without evidence of a loss dials only at the start. By the code, a cut between a peer's list of rooms and its first summary fails exports until something else needs that link.
  No run reached that state: each comparison had ended before the fault, even with 1,500 rooms.
- By the code, a linked peer that waits for its own mirrors fails the exports of a restarted server for as long.
- A replay dates an erasure by an upper bound. After a rollback whose downtime is measured only in part, it could close a later invitation. No run showed that.
- The messages of a silenced member were only read, and no server of several nodes was run.

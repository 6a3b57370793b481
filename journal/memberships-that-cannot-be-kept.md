# Two lost memberships, and one return, that stay

Model testers showed the first two on real servers. Both stay open. A model reviewer who had not written the arguments tried to refute them.

## A rollback past a join

An isolated server admits a join, and is rolled back to before it. The device resumes within a second, and is told to rejoin (P6).

The server could create the membership again from the resume. But it may also have removed the device a millisecond before the crash, with a notice that never arrived.
No reachable copy has either event, and the device's state is the same. Keys for that membership would then break P4. A membership that the disk does have runs the
same risk, which P6 forces on every restart. Here the disk shows that events were lost, and the rejoin costs only a new membership.

**Review.** It holds. The device could return its signed entry, but not the earlier events of that stream, which are lost too, nor the absence of a later leave.
A second model reviewer checked whether a proven lease could stand in for that. It rules out a fired lease, but no removal, so it would extend an [open breach of P4](lost-leaves.md) to one more case. P4 wins.

## A device that does not read loses its node

Its keep-alives go to a dead node, and it cannot complete another handshake. The server sees exactly what it would if the device had vanished with that node, and P2 then demands
its removal within 30 s. The reproduction blocks the device for 32 s. A longer credit for a lost node could gain at most 1.5 s, since replication has 5 s.

**Review.** The argument holds only for a device with one connection. One that kept a standby connection to a second node, opened while it could still receive, could send its
keep-alives there. So a fix exists. It was not built: it doubles every server's connections, and needs sessions that extend a lease without owning its outbox.
A second model reviewer found no cheaper way. Each new TCP connection needs the node's answer, and a browser has no other transport that works without one.

## Seed 52700159 of the multi-disk schedules

The checker reports `P3.member_returned`. The member's home server is down from 47.5 s, the ban is acknowledged at 48.1 s, and the only two servers that have it are both wiped at 50.7 s.
The home server never learns of the ban, so no leave is recorded, and P1 covers a disk loss only while one other copy survives. The servers are right to list the member.

The checker assumed that a mirrored ban is never lost, and [no longer does](checker-excuses.md).
`TestBanOfAMemberOfAStoppedServerSurvivesWhileOneCopyDoes` checks the same schedule with either one of the two disks.

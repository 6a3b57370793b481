Superseded in part by [lost joins](../../decisions/roster/lost-joins.md): a rollback past a join now keeps the membership.

# Two lost memberships, and one return, that stay

Model testers showed the first two on real servers. Both stay open. A model reviewer who had not written the arguments tried to refute them.

## A rollback past a join

An isolated server admits a join, and is rolled back to before it. The device resumes within a second, and is told to rejoin (P6).

The server could create the membership again from the resume. But it may also have removed the device a millisecond before the crash, with a notice that never arrived.
No reachable copy has either event, and the device's state is the same. Keys for that membership would then break P4. A membership that the disk does have runs the
same risk, which P6 forces on every restart. Here the disk shows that events were lost, and the rejoin costs only a new membership.

**Review.** It holds. The device could return its signed entry, but not the earlier events of that stream, which are lost too, nor the absence of a later leave.
A second model reviewer checked whether a proven lease could stand in for that. It rules out a fired lease, but no removal, so it would extend an [open breach of P4](../../decisions/failures/lost-leaves.md) to one more case. P4 wins.

## A device that does not read loses its node

Its keep-alives go to a dead node, and it cannot complete another handshake. The server sees exactly what it would if the device had vanished with that node, and P2 then demands
its removal within 30 s. The reproduction blocks the device for 32 s. A longer credit for a lost node could gain at most 1.5 s, since replication has 5 s.

**Review.** The argument holds only for a device with one connection. One that kept a standby connection to a second node, opened while it could still receive, could send its
keep-alives there. So a fix exists for one loss. It doubles every server's connections, and needs sessions that extend a lease without owning its outbox.
A second model reviewer found no cheaper way. Each new TCP connection needs the node's answer, and a browser has no other transport that works without one.

**Three seeds of `TestNodeSchedules`** are this issue. Each passes without the loss of that node, and with stalls of at most 15 s. The second failed 3 of 4 runs, and the others 4 of 4.

| Seed | The device cannot read or dial | Its node is killed | Its lease fires |
| --- | --- | --- | --- |
| 61400581 | 19.9 s to 98.8 s | 35.3 s | 54.6 s |
| 61400657 | 69.7 s to 105.3 s | 80.6 s | 100.8 s |
| 61400957 | 12.4 s to 93.8 s | 18.5 s | 39.4 s |

A longer credit saves none of them. The leases lasted 23.5 s, P2 leaves at most 25 s, and the earliest return was 4.5 s after the leave.

**No fix over connections is complete,** with any number of standby connections. A third model reviewer argued this, and built nothing:

1. Let the device stop receiving, and restart the nodes one at a time, each after the last one votes again. A majority votes throughout, so the server is up (P8).
2. Each restart ends the device's connections to that node, and a new one needs an answer that the device cannot receive. After the last restart, at time T, it has none.
3. In one run the device goes on writing keep-alives. In another it dies at T. The nodes get the same keep-alives in both, and at most the first packet of a dial, which proves no identity.
4. P2 demands the removal by T + 30 s in the second run, and P8 forbids it in the first. The server cannot act differently in the two.

So standby connections would cover a single loss, as in the three seeds, and not the issue. Only keep-alives in authenticated datagrams escape step 2. They would need a new port and protocol,
and a WebSocket client cannot send them. The server keeps P2, which also bounds how long a dead device gets keys.

**A prototype.** A model developer built standby connections for the Go SDK. Each call opened one to another node, and sent keep-alives there while its own connection was silent. The core let a session without a join extend its device's lease.
The known issue's test then passed in 3 of 3 runs. With a restart of each node in turn, the device lost its membership in 3 of 3, as argued above. A node loss under a packet limit cost about 15% more packets.

It was not finished or kept. A real version must name the membership, count a third connection against each account, avoid nodes of release 0.2, and exist in both SDKs. Behind a load balancer, which is the documented setup, a device cannot choose another node.

## Seed 52700159 of the multi-disk schedules

The checker reports `P3.member_returned`. The member's home server is down from 47.5 s, the ban is acknowledged at 48.1 s, and the only two servers that have it are both wiped at 50.7 s.
The home server never learns of the ban, so no leave is recorded, and P1 covers a disk loss only while one other copy survives. The servers are right to list the member.

The checker assumed that a mirrored ban is never lost, and [no longer does](../tests/checker-excuses.md).
`TestBanOfAMemberOfAStoppedServerSurvivesWhileOneCopyDoes` checks the same schedule with either one of the two disks.

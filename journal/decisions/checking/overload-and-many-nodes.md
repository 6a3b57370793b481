# A test of overload, starvation, long histories and many nodes

A model that wrote none of the product ran unchanged processes of c8c09931 with devices of the Go SDK. Its checker extends that of an earlier tester with a stage, guests and TLS, and excuses no fault, so the model judged each report.
The machine was shared and slow. A *starved* process gets SIGSTOP and SIGCONT in turn. No path had a delay, and each row is one run unless it says otherwise.

| Load and faults | Violations |
| --- | --- |
| 14,000 joins in 6 s on a quarter of a core, which took about 200 a second | None in running calls. The joins were shed, and all completed within 9 s of the starvation's end. The server had at most 385 MiB |
| 3,500 devices update without a pause on one core, then 1,400 of one call; 5,300 hang up in 0.5 s | None, apart from 55 shed joins. At most 330 MiB |
| A hall of 900 with a stage and guests on five voters, two device nodes and three servers. The leader, a device node, all followers and two servers are starved in turn, and two leaders killed | One frame failed between two devices that had just reconnected. Three silent devices of a paused server stayed for up to 51 s, which P2 allows. One repeated removal was answered `NOT_FOUND` after a failover |
| Seven voters and 25 device nodes on two cores, with pauses and cuts, three runs | [A collapse of up to a minute](../../bugs/nodes/keep-alive-exchange-starves-nodes.md), with muted senders, failed frames, late joins, late roles and expired live members. In one run the driver lagged by 5.5 s. Three leaders killed 3 s apart broke nothing, nor did the pause of all 25 before its end |
| Servers that run for 0.3 to 5 s between pauses of 1.3 to 3.5 s, three runs | [Devices listed a silent member for 76 s](../../bugs/memberships/pauses-keep-a-silent-member-on-devices.md). With 0.5 s between pauses of 3.5 s, a server stayed unready (K72), and its devices had late keys, roles and rosters |
| 100,000 events in halls with a stage; a cut, an entering server, and wipes of a follower and of two servers | During the cut, which included its devices, a server had late roles and keys, three expired leases, and three additions of a leaver just after the heal (K19). A restore took 13 s, in which devices were muted and had old rosters and roles. See also the first lead |
| A wipe of three nodes with 270,000 events | [2.9 GiB on the leader](../../bugs/recovery/restore-outruns-its-commits.md) |
| 2,000 guests in 4 s on a quarter of a core; 3,000 in 2 s on a whole one | None in running calls. 38 joins took over 10 s without a retry hint |

With the fixes, two more runs had no violation outside a fault's allowance: six wipes and a crash under 25 guests a second, and 14 s without a majority among nodes of both releases.

## Open

| Case | Effect |
| --- | --- |
| 5,000 guests in 4 s on at most a quarter of a core, two runs | [Bans took up to 55 and 70 s](../../../test/known-issues/guests-delay-a-ban). Without TLS the node ran out of descriptors, and admitted almost no guest until the starvation ended |
| 4,900 or 13,500 hang-ups in 2 s on at most a quarter of a core | For 10 and 15 s, attached devices lacked keys, also in other calls (P5). The larger run had rosters over 10 s late, six additions of leavers and one muted sender. Leaves are never shed, and the devices dialled 25,000 times in 6 s. The cause is not traced |
| A restore of 270,000 events on three nodes with two cores | It takes 28 s, and [devices are muted](../../../test/known-issues/long-restore-mutes-devices) from 12 s on. The leader still peaks at 686 MiB, and followers at about 420 MiB |

The hang-ups have no test, because the simulation did not reproduce them. 300 and 800 hang-ups with 20 to 50 ms for each input of the event loop muted nobody.
With 100 to 300 devices and 10 to 40 ms for each read, a run either passed, or failed without the hang-ups too.

## Leads

- A guest whose server was wiped within 0.5 s of its knock was refused as not admitted, although `WaitForAdmission` had returned. Whether its join had been acknowledged was not recorded. Five further wipes did not repeat it.
- A replay of staged records precedes the first commit, so its memory may still grow with their size.
- A device dials about three times a second while all of 32 nodes refuse it. That may prolong an overload.
- Not run: node faults during a storm of joins, the TypeScript SDK, power loss, and many nodes with a core each.

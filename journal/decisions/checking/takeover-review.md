# Review of the takeover and of slow nodes

A model that wrote neither [prepared rooms](../failures/prepared-rooms.md) nor [the handling of a slow node](../failures/slow-node.md) read both, and ran them on real processes that shared three cores. Each row is one run.

## Finds

| Find | Age | State |
| --- | --- | --- |
| [A snapshot reported an expired member as departed](../../bugs/sdks/snapshot-reports-an-expired-member-as-departed.md) | Older than these changes | Fixed in both SDKs |
| [A slow node ended the memberships of devices that reached no other node](../../bugs/nodes/slow-node-ends-memberships.md) | New | Fixed |

## Runs

| Load | Faults | Result |
| --- | --- | --- |
| 760 devices, three voters and a device node | A rolling upgrade from 0.4 and a rollback, with five killed leaders between | No violation |
| 20 rooms with stages, guests and locks, on three and five nodes | 29 kills, stops, pauses and cuts of nodes | No violation |
| The same, each node of either release at each start | Kills and stops | One hand was missing. Its user was silenced, and the driver predates that rule |
| 3,300 devices in 1,600 rooms, voters at a quarter of the time | Five failovers, two of them 2 s apart, with 350 silent devices, leaves and bans | No violation. The slowest join took 5.0 s |
| 2,000 devices, five such voters | 60 suspensions and 20 erasures across three failovers | No violation. The slowest suspension took 3.4 s |
| 420 devices | Bursts of starvation that follow the leader or wander, and 30 s of equal starvation | No violation, and no failover in those 30 s |
| 500 joins a second, the voters on one core | None | No failover, and no node called itself slow |
| 520 devices behind a load balancer | An fsync of 600 ms on every voter | No failover |
| The same, with health checks | Three of five nodes at 2% | No violation. The slowest join took 7.6 s |

Unchanged programs adopted every room within 1.3 s here. So a patched build left local rooms unadopted for 14 s, under both drivers, with bans, locks, floors, leaves and silent devices.
Four silent devices stayed for over 30 s, up to 38 s in the three printed cases. Every voter had been paused meanwhile, so P2's 60 s apply. Nothing else was reported.

## Changed tests

- `TestPreloadedRoomsEqualALoad` keeps each earlier write and assertion, and adds three writes and the prepared entries. Its review function is a stand-in, so the verdicts depend on `rooms/prepared_test.go`.
- `TestResumeIsAnsweredEarlyForAsLongAsItsRoomIsDeferred` asserts the same after 10 s of its own clock instead of 5 s, which is stricter.
- `TestOnlyACoreWithoutProgressIsStalled` keeps the 3 s for a core without progress. Its other case is reversed on purpose: a busy core no longer yields.
- `TestShedJoinerGoesToAnotherNode` keeps the expected failure's load and its 10 s for all 20 joiners, and adds a case.

## Leads

- **A wiped node joins repeatedly under a leader with a slow disk.** In seed 20007 of `TestSlowMachineSchedules`, seen once, a leader with an fsync of 0.73 s removed and added it for 10 s, and listed a peer's join after 5.4 s.
  By reading, `advanceJoin` gives up its group whenever the leader is briefly unreachable, and the next attempt has a new node ID. That is [fixed](../../bugs/nodes/joining-node-redraws-its-id.md).
- A leader with an fsync of 800 ms kept leading for 20 s, since the other voters had been slow half a minute before. Joins took 1.7 s.
- The benchmark's checker does not treat `UNSPECIFIED` as final, since the SDKs of 0.4 still give it.
- Not run: `WatchEvents` across a takeover, browsers on a slow node, and a starved node beside nodes of 0.4.

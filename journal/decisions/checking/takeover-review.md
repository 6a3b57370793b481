# Review of the takeover, the key links and the nodes that only serve devices

A model that wrote none of this code tried to refute it in about 15 minutes, by reading and in the simulation. It ran no server processes.

## Faults

Each test failed before its fix.

| Fault | Cause | Fix | Test |
| --- | --- | --- | --- |
| In a series of failovers, a node that only serves devices hid the other nodes' live members, and a peer did on its report (P6, P8) | It gets only its own devices' keep-alives. If its fetch of a voter's leases took over 300 ms, it judged by its own replica. A latency of 80 ms sufficed | It judges only by a voter's replica, and waits 2 s for one | `TestDeviceNodeHidesOnlyASilentMemberInAFailoverSeries` |
| Such a node went on hiding a member that had resumed on another node (P3) | The new leader stated the overdue lease to all edges, and its extension only to the voters | The extension of an overdue lease goes to every edge | `TestDeviceNodeShowsALapsedMemberThatResumesElsewhere` |
| A silent device stayed listed for 31.6 s, with an adoption of 8 s (P2) | A lease fires only in an adopted room, and no lease caused an adoption | Rooms with a lease that is 15 s old are adopted first | `TestLeaseInADeferredRoomFiresInTime` |

The first two came from two changes that were each tested alone: [lapsed leases](../failures/lapsed-leases.md), and sending fewer leases to the nodes that cannot lead.

The third fix leaves P2 exposed if the adoption takes about 15 s or more, or if the silent device's room is not preloaded. Its scan reads each live entry once on the event loop, and its cost was not measured.

## Attempts that failed

These are arguments from the code, with no new test.

| Attempt | What prevents it |
| --- | --- |
| An edge confirms a room that lacks a committed leave | Each write carries its batch's position, and the edge records a position only after that batch's rooms. A watch that began later, or another run, makes the room stale |
| A second failover hides a stale room | Its origin stays stopped on the edge until a complete update |
| A suspension, an erasure or a replay misses a deferred room | Each waits until no room is deferred |
| A peer's ban misses a deferred room | An event, or a summary that differs, adopts it. The peer's origin is not confirmed before |
| A dormant session outlives its removal | The removal resumes it |
| A revoked server keeps a key link | Each tick authenticates the links against a new directory |
| A payload is given up silently | One without a route changes the link epoch. One that a working route cannot queue, or leaves unacknowledged for 16 s, did not until [a later fix](../failures/remaining-answers.md) |

Of the faster election, only the follower's side was read: it forgets its leader, and leaves the votes to Raft. The quorum behind reads and renewals, and removed nodes, were not tested.

## Seed 940000 of `TestLostBranchSchedules`

It is no regression. The returning ban's date is an upper bound, and fell 30 ms into the 40 ms for which a later join was pending. Before this release's changes it fell 0.3 to 0.5 s earlier.
With the ban delayed by 285 or 385 ms, that older code lost the member in 6 of 8 runs. It is no case of the reboot's limit either, since the server could know that the record precedes the election. It is now
[fixed](../failures/returned-record-dates.md).

## The device that cannot receive is no limit

The argument assumed that a device's first packet proves no identity. That is a property of this protocol, since an authenticated datagram would. And the issue's trigger is one loss, for which a prototype passed the test.
Cost is no argument for a limit, so [it](../../../test/known-issues/blocked-device-loses-its-node) is an open issue again. Its README has since answered both points.

## Changed tests

| Change | Verdict |
| --- | --- |
| `TestLossCountsOnlyOverManyAccounts` | It follows the new rule that a bad path is no loss of the host. The old cases remain, with two new ones |
| `failover-table.test.ts` | A read on a hung node no longer fails first. The test now needs the first request at the second node, within the same timeout |
| `services.test.ts` | The older cases keep their subject, because their second node answers no probe. Nothing showed that a write is not repeated after a lost node; a new case does |
| `failover.test.ts` | It takes the open socket instead of the next one, so it tolerates further dials. Its subject, the frame counts, is as strict |
| The checker counts only voters for a majority | Stricter: the loss of another node excuses nothing |
| The test of overlapping commits | Its bound grows by the first batch, which now runs alone. A new test covers slow disks |

Superseded by [the migration of room version 2](../../decisions/roster/room-version-2-migration.md).

# A burst of device removals timed out in a room of version 2

**Found by** a model acting as tester, as a regression of [naming a device's ended memberships](../memberships/removal-misses-an-expired-device.md).

**How it showed.** A room had 15,000 call events of a server of release 0.2. On real processes, 100 concurrent removals of single devices took 3.7 s, and 500 ran into a timeout of 15 s. Requests in another room took up to 0.4 s.

**Cause.** Each removal scanned up to 16,384 events of each of that server's call streams, twice, in one turn of the event loop. So did the request of a member who may remove nobody.

**Fix.** The first removal creates an index of that server's leaves in memory, and later ones share it. It scans 512 events in a turn, and new leaves are added as they arrive. The index is dropped a minute after its scan. The same bursts now take 0.26 s and 0.25 s.

**Cost.** The first removal of a device waits for the scan, about 0.2 s for a full stream. Kicks, bans and removals of a whole user do not.

**Tests.** `TestDeviceRemovalsShareOneScan` and `TestLeaveIndexIsBuiltInStepsAndExpires`.

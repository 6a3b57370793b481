Superseded by [the end of support for releases 0.1 and 0.2](../../decisions/roster/room-version-2-migration.md).

# A distant device lost its membership beside a server of release 0.1

**Found by** the developers, as a [known limit](../../decisions/failures/partial-renewals.md#not-solved).

**How it showed.** A device with a round trip of 600 ms could reach its restarted server only after 5 s. Its `Join` came at 7.6 s, after its lease had fired (P6).

**Cause.** Release 0.1 needs a full renewal, and then its keys, within 10 s. So beside such a peer the grace period lasts 7 s instead of 9 s.

**The earlier argument** was that P3 and P6 conflict. A model developer who had not written it found that rosters agree in time after 9 s too. The other 2 s are for keys, and are needed only in part, and the server can see that a device is on its way.

**Fix.** The gateway reports each connection whose first bytes have a valid resume mark. The shortened period then lasts for 2 s more, and never beyond the usual 9 s.

**Cost.** If another device stays missing meanwhile, the old peer's members get their keys up to 2 s later, which at long round trips can exceed P5's 10 s. A kept membership wins.

**Not fixed.** A device that shows no mark. Waiting for every handshake would make that cost the rule on a busy server.

**Tests.** `TestDistantDeviceKeepsItsMembershipBesideALegacyPeer`, now at 990 ms, `TestMarkedHandshakesDelayNoFullRenewalBeyondTheGracePeriod` and `TestOnlyAConnectionWithAValidMarkIsReportedAsAMarkedHandshake`.

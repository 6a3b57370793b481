# A server that took resumes slowly evicted the devices that waited

**Found by** the developers, as a known limit. A model tester showed it on real servers, with 1,500 devices at 600 packets a second.

**Cause.** Each resume extended the grace period by 10 ms, so it ended with devices waiting below 100 resumes a second. [Known limits](../../decisions/failures/known-limits.md) held that the server cannot tell
them from silent devices. It can see that connections wait for their handshakes.

**Fix.** An edge reports handshakes that have waited for over 0.5 s, with or without a resume mark. The grace period lasts until 5 s after the last such report,
or after the core's own backlog. The waiting connections may be joiners, so it ends at the latest 20 s after the last resume.

**Cost.** After a restart in an overload, a silent device gets its leave up to 20 s later. Its entry still expires 35 s after the last full renewal.

**Test.** `TestGraceLastsWhileResumesAreDelayedAndEndsOneLeaseAfterTheLast`.

**Not fixed.** Without a restart, a device that has no resume mark can wait among the joiners until its lease fires. Holding every lease during an overload would break P2.

A model reviewer found two partial fixes, and built neither. The server could give priority to the next dial from the address of a connection that has just closed, which misses
a change of network and a silent loss. Or it could do so for the address of a health check with a valid mark, which waits behind the joiners' own health checks. Neither works behind a proxy that uses TLS.

A distant browser had the same symptom, and [is fixed](../sdks/distant-browser.md).

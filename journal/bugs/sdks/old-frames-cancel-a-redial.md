# Frames from an outage cancelled a distant device's redial

**Found by** a model acting as tester, at a round trip of 900 ms and an outage of 10 s.

**How it showed.** Up to 5 of 8 pages, and once 3 of 8 Go devices, showed "joined" again and then lost their leases (P6).

**Cause.** Inferred without a packet trace: the server's TCP retransmitted old frames while the device's own was still in its backoff. Both SDKs took them for an answer, and cancelled their dials.

**Fix.** After 1.5 s of silence, only a solicited frame that is at most 4 s old ends it. Heartbeats and fragments have no date, so they do not.

**Cost.** A connection that recovers with a backlog of over 4 s is replaced.

**What remains.** With the fix, one run of five outages passed. In a second run, one page of eight lost its lease without having shown "joined": [its dial was too slow](../../../test/known-issues/distant-browser-loses-its-lease).

**Tests.** `TestOldFramesDoNotEndALongSilence`, and the last of `web/test/unit/sweep.test.ts`.

# One device's health checks kept every silent device after a restart

**Found by** a model developer, in the code, after [the same mistake with a refused `Hello`](refused-lobby-keeps-a-silent-device.md).

**How it showed.** A device fell silent 19 s before its server was restarted. Another sent `/healthz` with its own resume mark twice a second, and the silent one stayed on the rosters for 40 s (P2).

**Cause.** A probe [prolonged the grace period](../sdks/distant-browser.md) of the whole server, and the next probe prolonged that, up to 20 s. The core was not told whose probe it was.

**Fix.** A probe keeps only its own device's memberships, for 5 s. It counts only within the server's period, or while the server is not ready, so probes cannot follow on each other.
A refused `Hello` is such a probe. For this, the last byte of a mark's digest now names the device. A mark of release 0.2 stands for all devices of its account, and each release accepts the other's marks.

**Cost.** An account's digest has 24 bits instead of 32, so among 100,000 accounts about 600 share a budget with another. A probe also keeps one in 256 of its account's other devices.
A new leader does not inherit probes, but adds 3.5 s to the period, which covers a browser's 12 s.

**The other extensions stay.** A resume adds 10 ms, and [handshakes that wait](../overload/slow-resumes.md) in an overload hold the period. The server cannot tell then whose resumes it delays (P6).
That keeps P2. No server stays connected to one that restarts or pauses, so the limit is 60 s. No renewal covers a membership after its lease of 20 s, and its entry expires 35 s later, however long the period lasts.
In an overload, the silent device was gone after 40 s with an immediate restart, and after 54 s with an outage of 25 s (`TestOverloadAfterARestartKeepsNoSilentDevice`).
Only [a long series of failovers](../../decisions/failures/lapsed-leases.md) begins a period while the 30 s apply.

**Tests.** `TestProbesKeepNoOtherSilentDevice` and `TestProbeStandsForItsDeviceUnlessItsMarkIsOfRelease02`. `TestProbesKeepNoSilentDevice` now allows the probing device 15 s instead of 21 s.

## A device's own probes

**Found by** a model tester, on real processes. The server restarted 18.5 s after a device's last keep-alive, and that device's probes kept it on the rosters until 32.3 s, instead of 27.5 s.

**Failed attempt.** Ending every probe's extension 10 s after the start passes the new test. But browsers at a round trip of 900 ms then lose their memberships (P6, `TestDistantBrowserKeepsItsMembershipThroughARestart`).

**Open.** Keep-alives are not stored, so the new process cannot tell the two devices apart. Storing the start of each long silence was not tried. It would not settle a silence of just under 15 s followed by an outage of 4 s,
where P6 needs the membership beyond 30 s. The limit of 60 s holds. `TestOwnProbesKeepNoDeviceBeyondMaxSilence` is expected to fail.

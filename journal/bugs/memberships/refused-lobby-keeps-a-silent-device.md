# Connections above an account's limit keep a silent device after a restart

**Found by** a model tester, on real processes. It is a regression of c7d8e9e: d57b2b7 passes.

**How it showed.** A server restarted 19 s after a device went silent, and another account opened 260 lobbies, 4 above its limit. The device stayed for 33.2 s instead of 29.2 s (P2).

**Cause.** `checkMayResume` calls `ReportResumeProbe` for each `Hello` that it refuses as `UNAVAILABLE`, which prolongs the whole server's grace period from 9 s to 13 s.

**Fix.** A refusal prolongs the grace period only while the server is not ready. That is when a restore can return a membership, which must then last until its device's redial (P6). A [later fix](probe-keeps-other-silent-devices.md) replaced that condition: a refusal keeps only its own device.

**Test.** `TestRefusedHelloKeepsNoSilentDevice`. `TestDeviceAboveTheConnectionLimitResumesAfterADiskLoss` passes unchanged.

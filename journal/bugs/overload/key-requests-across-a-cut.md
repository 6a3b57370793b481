# Devices kept requesting keys from a server that was cut off

**Found by** a model acting as tester, in a trace of `city-cut` on separate machines. In the first second after a lost uplink, a node of 9,500 devices read 138,000 key requests, and refused 37,000. In a local run, requests doubled a server's packets from 14 to 35 s after a cut.

**Cause.** Frames cross a cut. Each frame under a key that could not arrive caused a request, up to the backoff, although no request can cross it.

**Fix.** In both SDKs, a frame causes no request while its sender's origin has been unconfirmed for over 10 s. The first such frame after the next confirmation does, within 1 s instead of up to 8. The next run had 222 requests in that second.

**Cost.** A lost key is not requested from a connected server whose confirmations are over 10 s late. Senders withhold their keys from such a server after 6 s already.

**A fault of the fix.** Its first version read the origin of a removed member after a snapshot, and crashed the Go SDK. The whole simulation passed; a restart on separate machines showed it. `snapshot-after-a-senders-removal` has that case.

**Test.** `TestScenarios/frames-cross-a-cut` and its transcript. Five transcripts lost their futile requests. One of them, `sender-returns-after-its-expiry`, had no Go scenario, and now has one.

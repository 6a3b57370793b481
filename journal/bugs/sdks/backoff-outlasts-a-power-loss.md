# The backoff of a congestion outlasted a power loss of the server

**Found by** a model acting as tester, on real processes behind a packet router. No release had it.

**How it showed.** The devices' round trip was 2 s for 20 s. Their server then had no power for 20 s, and they could reach it 4.5 s after its start. In two runs, 10 and 14 of its 32 devices lost their memberships (P6).
None did without the delay, or before the [backoff](../../decisions/failures/congestion-backoff.md) existed.

**Cause.** The waits of 11 to 33 s lasted for a minute after the last late packet, and the grace period has 9 s. Only the kernel's retransmissions found the server, and they back off too.

**Fix.** In both SDKs, no wait exceeds 3 s once nothing has arrived for 9 s. The run then lost no membership.

**Cost.** With 1,500 devices behind a queue of 3,500 packets a second, the queue ended about 35 s after the dip without the fix, and about 40 s after it with the fix. The devices sent as many SYNs.
That is one run of each, side by side on three busy cores. The policer was not measured.

**Limit.** The 3 s apply to all URLs of a server together.

**Tests.** "outage after congestion" in `TestOnlyRepeatedLateFramesSlowTheDials`, and `web/test/unit/congestion.test.ts`. Three cases required the long wait in a total silence. They now require it, with the same counts, while late frames keep arriving.

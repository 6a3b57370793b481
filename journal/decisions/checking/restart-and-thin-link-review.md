# Review of repeated keys, the packet budget after a restart, and thin links

A model that wrote none of these changes read them, and ran unchanged processes beside those of commit fcfc1a2c. The runs shared three cores with each other and with builds. Each row is one run of each build, unless it says otherwise.

| Case | Reviewed build | fcfc1a2c |
| --- | --- | --- |
| A crash every 2 s, with 360 live and 1,080 silent devices | [The silent ones stayed for 84 s](../../bugs/memberships/storms-keep-a-silent-device.md). Fixed | 44 s |
| The same after that fix, and a loop of 2.3 s | [4 and 1 live devices lost their memberships](../../../test/known-issues/crash-loop-at-the-redial-interval) | None, but its SDKs dial in the same way |
| A restart of 1,700 devices under a real limit of 2 packets a second for each | All resumed within 5.5 s, and 18% of the packets were dropped | 19% |
| The same at 1.5, three times | No violation. All resumed within 9.5, 9.7 and 12.2 s, with 18,000 to 19,000 drops | No violation, and 15,000 to 21,000 drops |
| The same once more, while the generator lagged by 6 to 9 s | 496 late rosters, keys and frames. The last device resumed after 18 s | No violation |
| The same at 1.35, three times, without a build beside it | 15, 0 and 3 violations. All resumed within 13 s | 34, 3 and 21 |
| The loss of one of three nodes, with 1,700 packets a second for another | No violation | No violation |
| An outage of 25 s at 2 packets a second. The generator lagged by 7 and 22 s | 280 violations, nearly all from rejoins of up to 14 s | 882 |
| A wipe of 300 devices behind 0.26 Mbit/s of real TCP, then a cut and a relay | The restore took 21 s. No later violation | 22 s |
| A failover at a round trip of 900 ms, then a one-way cut, which leaves a relayed path of 1.8 s | Late frames and one late leave, only on that path, where nothing is promised | The same |
| Wipes and a one-way cut at 0.3 Mbit/s and 400 ms, beside a server of release 0.4 | No violation | Not run |
| A server's first join after 1,500 past members at 0.25 Mbit/s | 9.6 s | 11.9 s |

**By reading only,** no fault was found in these:

- The rules for the switch to a repeated key are the same in both SDKs, and none changes a key's validity or its recipients. A leaver's key can stay in use longer than before, but never beyond its deadline.
- circl's X25519 ignores the top bit and refuses the points of low order, as the deleted code did.
- The eviction, the parallel first batch, the Go SDK's dials and watches, and the withdrawal of LiveKit tracks. No browser ran.

No test of these changes became less strict. The test of LiveKit's devices now reads the SFU's room instead of its copy, and asserts more.

## Leads

- Both checkers judge a device's roster only after 10 s on one connection, so they miss a silent member in a crash loop.
- In the outage, three joiners listed their own memberships 13 to 16 s after those had expired. The likely cause is a late first snapshot, since the SDK holds every member of it except its own. That rule is older than these changes, and [is fixed](../../bugs/sdks/late-snapshot-lists-the-own-membership.md).
- In the restart at 2 packets a second, both builds expired one device 7 s after a keep-alive that it sent during the storm. It may have vanished before that arrived. That was not traced.
- The one bad restart at 1.5 did not repeat in six other runs. The budget's larger overshoot may matter only when CPU time is short too.
- An interim generation's early switch does not wait for its repetition, as a pending one's does.
- The Go rule that waits for a stale own origin has no deterministic test, unlike the TypeScript one.
- The newcomer's missing key at 0.25 Mbit/s did not show in four simulated runs or on real TCP.
- A dial whose TLS handshake took over 1 s holds the others for up to 6 s, even if its relay then hangs.

# A crash loop with a storm of resumes in each run kept silent devices

**Found by** a model acting as tester, on real processes. No release has it.

**How it showed.** A server with 360 live and 1,080 silent devices was killed every 2 s for 72 s. The live devices listed the silent ones for 84 s, until the loop had ended (P2), and their senders were muted for a minute.
Commit fcfc1a2c removed them within 44 s. Neither checker reported it, since both judge a device's roster only after 10 s on one connection.

**Cause.** A second with 100 resumes and over 1,024 absent memberships [added nothing to the used grace](../../decisions/speed/return-of-a-large-server.md#other-changes), to save a write for each of them. Every start of a large server has such
seconds, so a server that always crashed during them counted none. That also skipped the expiry of those whose grace was used up.

**Fix.** The first uncounted second stores one flag, which is cleared when a grace period runs to its end. A run that starts with the flag counts every second, and so does that run from 9 s later. The expiry always runs.
The same loop now removes the silent devices within 47 s. Release 0.4 ignores the row.

**Rejected.** Adding the skipped seconds after the storm loses them in the crash. Counting from the end of the entries' TTL starts too late, and needs a peer.

**Cost.** A second start within one grace period writes a record for each absent membership in each second, as in release 0.4. That was not measured on a large server.

**Tests.** `TestCrashLoopWithAStormOfResumesKeepsNoSilentDevice` and `TestEndOfAGracePeriodLetsTheNextStormGoUncounted`.

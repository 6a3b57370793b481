# A joiner lacked the members of a peer with a slow fsync

**Found by** a model acting as tester, in the simulation.

**How it showed.** With an fsync of 5 to 7 s on another server, a joiner lacked that server's members for over 10 s, and at 5 s for all 25 s of the run. Its own server listed them (P3). Release 0.4 had no such wait.

**Cause.** A renewal is dated before its commit, so each one arrived outdated. Its arrival still ended the peer's cut-off state for 4.5 s, and a device got the members only if a keep-alive fell into the rest of the cycle.

**Fix.** A peer also counts as cut off while its last renewal was over 3.5 s old at its sending, arrived within 2.5 s, and is followed by no backlog. Such a peer sends each leave as it records it, so no reader gains a leaver.

**Cost.** None measured. In 24 runs with an fsync of 4 to 7 s, the joiner had the members within 8 s, and `GetRoster` answered within 2 s instead of up to 5.8 s.

**Test.** `TestJoinerAgreesWithItsServerOnAPeerWithSlowCommits`.

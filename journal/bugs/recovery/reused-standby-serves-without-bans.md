# A standby's second start served without saved bans

**Found by** a model acting as tester, on real processes.

**How it showed.** A standby had served once, and its machine had not rebooted. The first site then saved a ban and was lost. The standby was ready after 2 s without a mirror, and the banned user joined (P1, O14).

**Cause.** The marker of its own last run showed that its disk was not rolled back, which says nothing of a run elsewhere.

**Fix.** If the directory lists several addresses for a server of one node, [not all its own](dual-stack-server-waits-in-a-cut.md), no new process trusts its marker, on either site. It waits for a read quorum, as after a reboot.

**Cost.** Such a server cannot restart while it is cut off from its mirrors, unless the operator runs `accept-loss`. A copy that the directory does not list, or one beside a server of several nodes, is [not noticed](../../decisions/failures/endings-in-old-copies.md#a-standby).

**Test.** `TestSiteOfAServerWithAStandbyWaitsForItsMirrors`.

# A test's unsaved uses sometimes reached a mirror

**Found by** a model acting as reviewer. `TestLimitedLinkIssuesTokensOnlyForSavedUses/snapshot_during_the_cut` failed in 13 of 300 runs: the link had fewer than two uses left.

**Cause.** The test restored its server and healed the cut about 3 s after the cut began, which is when the links time out. In the failure that was traced, the server had closed its links 19 ms before its power loss, and the mirrors had not.
The simulated network delivered the closed connections' bytes at the heal, so the mirrors got both uses, and the restore replayed them. The server was right to count them: it cannot know whether their tokens were issued.

**Fix.** The case waits 5 s more in the cut, so that no mirror has the uses, as it assumes. Its assertions are unchanged. The simulated network still delivers a closed connection's bytes after a power loss, as a proxy would.

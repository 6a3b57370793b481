# After a short hang, the old site and its standby both served

**Found by** a model acting as tester.

**How it showed.** A site hung, its standby started at once, and the site resumed 2 s later. In about half of the attempts both stayed ready, and the old one admitted a user whom the standby had suspended.

**Cause.** The site signed a proof against the standby while that one's log was empty, on a link that had closed. It then took the standby's proof for a tie, which its higher ID won, for ever. The standby never got the first proof, and would wrongly have stopped if it had.

**Fix.** See [the decision](../../decisions/failures/ranking-two-copies.md).

**Tests.** `TestEarlierProofDoesNotKeepTwoCopiesRunning`, in which 14 of 32 variants failed, and `TestPeersThatDisagreeOnTheAddressStopExactlyOneCopy`.

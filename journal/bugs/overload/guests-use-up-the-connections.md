# One account's guests used up a node's connections

**Found by** a model acting as tester, on real processes, in a [review](../../decisions/checking/rights-review.md).

**How it showed.** With an open-file limit of 2,048, eight guests of one link opened 200 lobbies each. Three joins of another account then timed out after 20 s each. When the account itself opened those lobbies, the joins took under 20 ms.

**Cause.** Each guest had the 256 connections of an account, and the [shares](../../decisions/interfaces/shares.md) omitted the listener's limit.

**Fix.** A guest's token has a keyed hash of its link's creator, since a node that does not lead cannot read the link. The gateway gives that sponsor the same share of its connections as of the devices. A resume needs no share (P6).

**Cost.** One account's guests get 72% of a node's connections, and a token has about 33 more characters. The tokens of release 0.4 have one share together.

**Test.** `TestGuestsOfOneAccountLeaveConnectionsForOthers`.

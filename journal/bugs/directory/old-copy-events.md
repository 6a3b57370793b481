# The old copy of a moved server removed live members

**Found by** a model tester.

**How it showed.** The old machine booted without a path to its peers, and its leases fired. When it reached them it was told to stop, but they had already
taken its leaves.

**Cause.** A peer accepted a new instance and its events at once, and only then probed the server's address.

**Fix.** If the replaced link was still receiving, the new link's messages wait for the probe, for at most 4 s. A proof closes the link before they are delivered.

**Rejected.** Probing before the link is accepted would delay every takeover from a paused instance, which an existing test forbids.

**Cost.** A server that returns within 1.75 s of a power loss is heard one handshake later. A peer that has no link with the real server at that moment still
accepts the copy.

**Test.** `TestMessagesOfACopyAreNeverDelivered`.

# A stream that began during a peer's adoption had that peer's live members as absent

**Found by** a model developer, who left it as a lead after the [same fault on the new leader](stream-after-a-failover-lacks-members.md). The simulation showed it; real processes were not tried.

**How it showed.** With an adoption of 6 s, 4 of 32 streams on another server had a live member in `absent_members`.

**Cause.** A new leader's renewals cover a room only after its adoption. The peer was thus neither timely in that room nor cut off, and the stream waited only 2 s.

**Fix.** A stream also waits for evidence from before a peer's change of incarnation, until that evidence is 12 s old.

**Cost.** Such a stream begins when the peer has adopted its rooms, up to 7.5 s late. A Go SDK of release 0.4 with several URLs opens it again after 5 s.

**Test.** `TestStreamThatBeginsDuringAPeersAdoptionListsItsMembers`.

# A failover neither removes nor adds a member that it is unsure of

**Problem.** Two runs of `site-loss` on many machines had a `P8.key_unusable`: a device held the key of another server's new member, and its roster lacked that member for about 2 s (P5, P6).

**Cause.** A new leader inherits the shown entries of other servers from its own edge. The lost leader's edge is one trip between the nodes ahead of that, and any other edge can be. A member of the last batches
was thus stored but not shown, and a snapshot or the room's first update removed it until its server renewed. The first guess blamed only a batch without a write and the early answers.
That case exists too, but the common one has a write. Ten earlier simulated runs had missed it because the window is about 2 ms there; the tests now cut the power as soon as a device lists the member.

**Invariant.** After a failover a device loses a member of another server only by a leave, an exclusion, a renewal that omits it, or that server's silence.

**Mechanism.** Each live entry that the inheritance does not show is *undecided* (`core/rooms/undecided.go`). An edge that has the member keeps it, and gets no later confirmation of its server. An edge that lacks it does not add it.
Roster reads and devices' resumes in that room wait for the decision: at most until 7 s after the election, or 2 s after a later adoption, and not for a server that has been silent for 6 s.
An early answer needs the edge's count of other servers' members to equal the store's. The batch that hears a silent peer again stores that, or the next leader would not await it.

This replaced the rule that a room without an inherited roster is stale until its peers answer.

| Option | Result, by reasoning |
| --- | --- |
| Publish such a room only after its peers have answered | A few lines. But nearly every failover of a large server has such a room, whose confirmations would stop for a link's setup. |
| Store each admission, and show the entry again | A row for each remote join, and the member is added to lagging edges although it may have left during the election (P3). |
| Inherit from the most advanced edge | That is usually the lost one. |
| Devices go on decrypting a member that a snapshot omits | It may be banned, and the roster would still be wrong. |

**Cost.** A room that has the expired entries of a lost server gets no early answers, so its first resume adopts it. This was not measured.

**Tests.** `failover_answers_test.go` in the simulation. Each of its tests fails without one part: the wait, the count, the stored silence, the edge's keeping, or the later removal.

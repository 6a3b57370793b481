# What a malicious server can still do, and why

**Found by** the developers, who listed these in the threat model. A model acting as developer looked for fixes that need no new room version, make no server disagree with release 0.4, and harm no honest server.
Each attempt below was made on paper, against the code, and none was built.

| Bug | Tried | What stands in the way |
| --- | --- | --- |
| [A retirement revokes bans](../../../test/known-issues/retirement-revokes-a-ban) (K47) | A retirement revokes no restriction | That changes the resolution, so release 0.4 would list the user whom this release bans |
| | Keep the resolution, and give the revoked ban's target no keys | The honest case is a thief's ban, whose target would then never get keys again. No unban can name a revoked ban |
| | Refuse a retirement that drops an attached ban | Servers that got the two in different orders would split |
| The same after a disk loss (K9) | Sign the lost event again when it returns | One that a peer returns may be the thief's. By reading, a saved ban is now on a write quorum, which a restored server hears before it serves and retires. That leaves invites, accepted losses and snapshots without evidence |
| [A former owner takes the room back](../../../test/known-issues/former-owner-takes-the-room-back) (K53) | Keep the transfer that arrived first | The server sends each peer another one first, and they split for good |
| | Prefer the transfer that the new owner has built on | The second target builds on its own. It also changes the resolution |
| [A departed moderator's acts are backdated](../../../test/known-issues/departed-moderator-backdates-a-ban) (K54) | A leave revokes concurrent events | It changes the resolution. A backdated leave would also lift that moderator's bans |
| | The server demotes its moderator before the leave | A malicious one does not. An honest moderator would lose the level that now outlasts a leave |
| [Guests skip the waiting room](../../../test/known-issues/server-admits-its-own-guests) (K56) | Require a signed admission in a public room | Release 0.4 signs none there, so its guests would be hidden on this release only. The server could still enter under any account |
| | End an admission at its expiry, or at the report of a stolen key | Its date is not signed, and present guests stay beyond it. Honest guests under that key would be removed here, and listed by release 0.4 |
| [A false refusal hides members](../../../test/known-issues/false-refusal-hides-members) (K57) | Require a proof of the refuser's restart | It can really restart |
| | Ignore a refusal, or need two | After an honest restart the rosters then differ for up to 30 s (P3), and a room of three servers has no second refuser |
| [Replayed runs keep members](../../../test/known-issues/replayed-runs-keep-members) (K57) | Credit only runs that the receiver has heard itself | A server that restarts behind a cut is then hidden here, and listed by its forwarder (P3) |
| | Sign an order of runs into the renewal | A restored disk repeats a counter, no promise may rest on wall clocks, and release 0.4 forwards renewals without it |
| [Call history fills a disk](../../../test/known-issues/server-fills-a-disk) (K58) | A quota for each origin | Refusing events hides an honest busy server's members, and deleting the oldest loses acknowledged attendance (P3). A server may invent stays at the rate of an honest peak, and nothing tells them apart |
| [Colluders slow a room](../../../test/known-issues/colluders-slow-a-room) (K51) | Drop a revoked server's events | Honest events are checked at the state that those give, and servers get the revocation at different times |
| [A thief fills the key archive](../../../test/known-issues/thief-fills-the-key-archive) (K60) | An archive that is indexed on disk | Nothing but its size: every reader of keys, the backup and the transfer between servers assume it in memory. It needs the authority's key and over 127 servers, so it was ranked last and not attempted |
| [A member forges frames](../../../test/known-issues/member-forges-a-frame) (K66) | Sign each frame | 64 bytes and a verification for each frame, in a format that neither release 0.4 nor LiveKit's cryptor reads. A home server's invented device has no test of its own: it is an ordinary join |
| [`user_claim` changes in an upgrade](../../../test/known-issues/claim-changes-in-an-upgrade) (K61) | Ask for `same_users_as` in every upgrade of a 0.3 store with OIDC | It would work, and stops every such server at its upgrade, to catch the few that ignore the changelog's step |

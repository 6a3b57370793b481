# A banned device decrypted while its server was behind on the banning server

**Found by** a model acting as tester, on real servers of release 0.4, in three of three runs.

**How it showed.** A server with a tenth of a core got 2,300 updates a second from a peer, whose moderator banned its users in other rooms. The banned devices got new keys, and decrypted
frames 40 s after the receipts (P4). The link was up, and `/readyz` answered 200.

**Cause.** A ban waited in one lane behind the call events of all rooms, while the receiver went on confirming its own members. So did every other restriction, such as a silence (P9).

**Fix.** A copy of each restriction [passes the backlog](../../decisions/failures/peer-backlog.md). A server that is late even with those stops confirming the rooms concerned, and suspends their stages.

**Cost.** Each restriction is sent twice, and large bursts of events obey the link's window.

**Tests.** `TestRestrictionsPassABlockedEventsLane`, `TestServerThatIsBehindOnRestrictionsStopsConfirmingTheRoom`, `TestServerThatIsBehindOnRestrictionsSuspendsTheStage`,
`TestRestrictionsPassEventsOnACappedLink` and `TestWaitingEventsOfAnEarlierProtocolPassAsRestrictions`.

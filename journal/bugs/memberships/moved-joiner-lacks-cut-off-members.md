# A joiner that moved to another node lacked a cut-off server's members for over 10 s

**Found by** a run on separate machines, with 212 violations of `P3.rosters_disagree` while one server was isolated.

**How it showed.** A device joined on the leader of a server of three nodes. Its roster lacked the isolated server's members after 10 s, although its own server listed them.

**Cause.** A device gets a cut-off server's members with the first answer to a keep-alive from 5 s after its `Join`. A leader with 1,000 devices asks a joiner to move after its first keep-alive, and the
`Join` of that move began the wait again. The members then came after about 12 s. No smaller run had a move during a cut.

**Fix.** The wait of a move counts from the application's request, which `Join.age_ms` states.

**Cost.** None. Only a first join is asked to move, so that request is the start of the wait.

**Test.** `TestMovedJoinerAgreesWithItsServerOnACutOffPeer`.

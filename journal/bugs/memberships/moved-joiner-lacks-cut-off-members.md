# A joiner that moved to another node lacked a cut-off server's members for over 10 s

**Found by** a run on separate machines, with 212 violations of `P3.rosters_disagree` while one server was isolated.

**How it showed.** A device joined on the leader of a server of three nodes. Its roster lacked the isolated server's members after 10 s, although its own server listed them.

**Cause.** A device got a cut-off server's members with the first answer to a keep-alive from 5 s after its `Join`. A leader with 1,000 devices asks a joiner to move after its first keep-alive, and the
`Join` of that move began the wait again. The members then came after about 12 s. No smaller run had a move during a cut.

A first fix covered only moves. The next run had 10 violations just after packet loss had caused 2,500 reconnections, each of which also began the wait again.

**Fix.** The wait of a resume counts from the application's request, which `Join.age_ms` states. A repeated first `Join` is credited with up to 3 s of `unconfirmed_ms`. A device without a confirmation for 10 s waits anew,
since its return may follow a heal. The edge writes new ages at the end of the wait, so the members no longer await a keep-alive.

**Cost.** One more write to each joiner during a cut. The usual wait falls from 8 s to 5 s, and a brief reconnection has none, so [a heal just before its end](../../../test/known-issues/leaver-listed-after-a-heal) is missed sooner.

**Tests.** `TestMovedJoinerAgreesWithItsServerOnACutOffPeer` and `TestReconnectedJoinerAgreesWithItsServerOnACutOffPeer`.

# A leader loss delayed a distant peer's join beyond 5 s

**Found by** the simulation, as coincident seed 9900872.

**Symptom.** At a round trip of 990 ms, a join that was on its way to the lost leader arrived after up to 5.45 s (P1, P8).

**Cause.** The election takes 1.1 s. Only then did the new leader dial, and a link with its first summary takes four round trips.

**Fix.** After three missed heartbeats each follower opens a TCP connection to every peer, and the next leader uses it for its link (`server/predial.go`).
The first round trip thus overlaps the election. The first attempt wrapped `Dial`, and failed half the time: a probe of the peer's room version took the socket.
Such a socket can also be dead, as when the peer fails over too. It therefore does not delay the ordinary dial.

**Cost.** The peers count each unused socket as a failed handshake, at most one for each follower in 3 s. The margin at such a round trip is small, so a large server, whose takeover needs
up to 2 s more, can still be late. A model reviewer found that a follower could also finish TLS during the election, which saves one more round trip. That was not built: a slower takeover is
late again, and only a link that outlives its leader would end that.

**Test.** `TestJoinOnADistantPeerSurvivesAFailover` fails without the fix. `TestDeadPredialedSocketDelaysNoLink` covers the dead socket.

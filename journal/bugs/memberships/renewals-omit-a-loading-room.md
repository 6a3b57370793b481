# Servers disagreed on the members of a peer that renewed only its other rooms

**Found by** a model acting as tester, in seed 815041 of `TestLowThresholdSchedules` (K17).

**How it showed.** A server was in a crash loop, and never finished the load of one room. Another server started meanwhile and lacked its members, which the others showed for 15 s more (P3).

**Cause.** The starting server refuses a forwarded renewal from before its start, and the forwarders must then hide those members too. All three steps judged silence for a whole server.
The looping server renewed its other rooms, so nobody forwarded for seconds at a time, and the refusals were ignored.

**Fix.** A server is also silent in a room that its renewals have omitted for 6 s, without a summary on the present link. The others then forward unasked, and honour a refusal.
A server that hears the origin still admits nobody by such a renewal.

**Cost.** Each such room costs its other servers a summary every 2 s, as if that server were down.

**Test.** `TestPeersAgreeOnAServerThatRenewsOnlyOtherRooms`.

# A server with an unconfirmed entry did not learn of its user's ban

**Found by** a model tester, on real servers.

**How it showed.** A server entered a room and was cut off before its join reached the resident. The resident banned that user, admitted a third server and crashed. After the heal the two
entrants ran separate calls, and the banned user decrypted a neighbour's frames.

**Cause.** The search for a confirmation asked only on behalf of the entering user. The third server refused that user, and the refusal was ignored.

**Fix.** After such a refusal, the server sends the first event of each of its control streams, and asks again without a user. Its join makes it a former server there, which gets the control events.

**Rejected.** Awaiting the refusing server's watermarks, as for a former server. Any server that knows the room's ID could then block the joins of the room once it is empty.

**Cost.** A server that has proved that it knows the room's ID can get those first events. It was told the entering user's ID already.

**Test.** `TestUnconfirmedEntrantLearnsOfItsUsersBan`.

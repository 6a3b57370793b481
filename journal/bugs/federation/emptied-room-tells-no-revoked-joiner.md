# A server that had left a room never answered one whose first join it found revoked

**Found by** a model tester, under random load and then on three real servers, in 3 of 3 runs.

**Symptom.** A server crashed before it had sent its first join. The room was locked, and its other members left. After the restart the server kept the room public, and admitted uninvited users.

**Cause.** Whether a request gets the control events was decided at its arrival, when its sender was still an outsider. The join that made it a former server was fetched afterwards.
[`checkExit`](returning-server-not-told-of-a-ban.md) runs only on participants, and without a refusal the sender did not ask again.

**Fix.** Each seal decides that for the kept request. Release 0.2 still answers only a second one, so a fetch by a server that does not push the room now counts as its refusal, which causes that request.

**Rejected.** `checkExit` on former servers too. Each would dial all the others, and keep a room that it has left loaded while one is down.

**Cost.** At most a summary every 2 s to a participant that fetches and has yet to answer.

**Test.** `TestRestartedServerLearnsThatAnEmptiedRoomRevokedItsFirstJoin` in `internal/core` fails without the fix. On real servers the case also passes with release 0.2 on either side.

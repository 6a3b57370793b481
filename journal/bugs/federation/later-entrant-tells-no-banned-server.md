# A server that entered a room after a ban did not pass it on

**Found by** a model tester, under random load and then on three real servers, in 2 of 2 runs.

**Symptom.** A user was banned while his server was cut off. A third server entered the room, the ban's server stopped, and the cut healed. The user's server went on serving him, and admitted others to the locked room.

**Cause.** Only a server that saw the exit as a participant [sent the ban on](core-removed-server-not-told.md). The banned user's server did not know the entrant, and so never asked it.

**Fix.** The [invariant of `checkExit`](returning-server-not-told-of-a-ban.md) holds from a server's entry on.

**Cost.** An entry dials each former server of the room for an exchange of summaries, for which no request waits. While one of them is down and not revoked, the entrant keeps the room loaded. An entrant of release 0.2 still sends nothing.

**Tests.** `TestLaterEntrantSendsABanToTheBannedUsersServer` in `internal/core` fails without the fix. `TestLoadOfAnIdleRoomAsksNoFormerServer` bounds the cost.

# A former server's first decline was refused in a room of version 2

**Found by** a model acting as tester, on real servers.

**How it showed.** 64 users of one server joined a room and left it. Another of its users was invited, and `LeaveRoom` failed with `LIMIT_EXCEEDED`.

**Cause.** [The limit of 128 declines](core-decline-invite.md) counted all of the server's control events. Release 0.2 limits only a server none of whose users has ever joined.

**Fix.** The limit no longer applies once the server has written a join. That check reads up to 256 events of each of its control streams, and only at the limit.

**Test.** `TestFormerServerDeclinesAnInviteInVersion2`.

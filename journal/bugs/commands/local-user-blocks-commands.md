# A local user blocked the operator's commands (K63)

**Found by** the developers, by reading.

**How it showed.** Any user of the machine kept 64 connections to the local socket open, and the server closed each further one.

**Cause.** The limit was first come, first served, and counted connections that had sent no token.

**Fix.** At the limit the server closes a connection of the user who has the most, by `SO_PEERCRED`, and prefers one without a request. Root and the server's own user yield to nobody else, since one
account can have thousands of subordinate IDs. Closing the oldest connection without a token was rejected by reasoning: 64 quick dials would close a command before its first request, and any account's token would hold a slot.

**Cost.** One system call for each local connection.

**Tests.** `TestIdleConnectionsDoNotBlockTheLocalSocket`, `TestOtherUsersDisplaceNoLocalCommand`, `TestLocalConnectionDisplacesNoRequestOfItsUser`.

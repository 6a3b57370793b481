# The API's documentation promised an order of writes across servers

**Found by** a model tester, on real servers.

**How it showed.** One program had a moderator on each of two servers. It gave up an unban on the first, and then banned on the second. The unban ran afterwards and lifted the ban.

**Cause.** Each server keeps its own write epochs. The sentence in `docs/api.md` did not say so.

**Fix.** The sentence now names its scope, and says to repeat the later change on the first server. The behaviour is unchanged: the two requests are those of two users, and an order between them
would need the secret client ID to cross to a server of another operator, which could then block that program's writes.

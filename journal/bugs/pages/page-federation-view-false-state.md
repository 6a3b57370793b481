# The federation view showed missing knowledge as fact

**Found by** a model tester, in Chromium against real servers.

**How it showed.** Without a majority it said "No mirror" and "The directory lists no other server". It showed a green "Ready" with a failed health
check, and a lag for a dead node. "Shared rooms" omitted idle rooms.

**Cause.** A server that is not ready reports empty lists and zeros. The view took those literally, and ignored `checks`.

**Fix.** Such lists and counts are shown as unknown, as is the lag of an unreachable node or without a leader. Checks that are not OK are listed.
Only a failed one changes the badge: the first attempt counted warnings too, but a default server always has one, about retention.
The column is "Shared rooms in use".

**Cost.** None.

**Tests.** The last of `web/test/pages/nodes.test.ts`, and the failed check in `notices.test.ts`.

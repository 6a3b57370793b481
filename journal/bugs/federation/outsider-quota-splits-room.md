# A returning server never accepted a newcomer's events

**Found by** a model tester, on three real servers. b was down while c entered a room and 2,500 of its users joined. The creator's server then crashed, and b returned. Each showed only its own members from then on.

**Cause.** To b, c was an outsider until the parent of its join arrived. c's own events filled each history page, b refused all beyond the outsider's quota, and a page without progress dropped every offer, the parent's too.

**Fix.** An outsider is asked first for other servers' control events, and then only for the beginnings of its own control streams, one of which is its join. Those have a quota of their own, so a later stream cannot use it up.
The other offers are asked for again once the join is attached. No request waits for an outsider's offers, since any server that knows a room's ID can make them.

**Cost.** An outsider can store 512 small events in a room instead of 256.

**Test.** `TestReturningServerAcceptsANewcomerWithManyEvents` in `internal/core`. The fault depended on the order of a map, so the test tries four times, of which one failed without the fix.

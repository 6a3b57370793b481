# After a short pause, `EndCall` never returned

**Found by** a model acting as tester, on three real servers. It was a regression of [the wait after an outage](call-end-misses-a-join-of-an-outage.md).

**How it showed.** A server had just entered a room, one of whose servers was down, so `EndCall` or `RemoveFromCall` waited for the roster. A pause of 2 s spanned the end of that wait. The request got no answer in 45 s.

**Cause.** The room's last timer resumed the request, which began the wait for the pause's events. The tick had already found that wait idle, and so removed the room from those with timers.

**Fix.** The tick removes a room before it runs its timers, so every timer that starts meanwhile survives.

**Test.** `TestCallEndThatWaitsForTheRosterCompletesAfterAPause`.

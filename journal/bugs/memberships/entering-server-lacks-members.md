# A server that entered a room after a crash disagreed on the roster

**Found by** a model acting as tester.

**How it showed.** A server with 100,000 call events in a room crashed, and another entered that room. It lacked the dead server's member for up to 30 s, while a third server listed it (P3).

**Cause.** A forwarded renewal applies only once the receiver has all events of its origin. The early expiry that restores agreement applied only if no server had that history, and not if its fetch was slow.

**Fix.** A server refuses forwarded renewals that have waited 4 s for their events. The forwarder then hides those members, as it does after a restarted server's refusal.

**Cost.** The dead server's members expire on the others after about 7 s instead of 35 s. They keep their memberships.

**Test.** `TestServerThatEntersAfterACrashAgreesOnTheRoster`.

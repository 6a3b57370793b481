# A reload restarted a call that was ended during it

**Found by** two model testers, independently, in Chromium against real servers.

**How it showed.** A moderator ended the call between a page's hang-up and its rejoin. The page joined by itself and stayed.

**Cause.** A rejoin is judged by the `Expiry` of its previous membership, and the hang-up of a first membership left none. The end of the call
named no membership, since that one had left.

**Fix.** The unloading page sets `may_rejoin` in its `Leave`, and the server then records an `Expiry`, as for a fired lease.

**Rejected.** Dating the rejoin as a first join depends on two servers' clocks, and misses the time in which the page loads. An `Expiry` for
every hang-up would make all devices pay for the page.

**Cost.** One field, and one mirrored row when a page unloads during a call. Retention deletes it with the stay. A leader of release 0.2 ignores the field.

**Tests.** `TestReloadDoesNotRestartACallThatEndedAfterItsHangUp`, and "a reload does not restart a call that is ended while its join waits" in `web/test/pages/reload.test.ts`.

# A reloaded page did not say that a moderator had removed its user

**Found by** a model tester, in Chromium and Firefox, as a regression of [an earlier fix](../pages/page-hangs-up-without-unloading.md).

**How it showed.** A user was kicked, or the call ended, during a slow reload. The removal held, but Chromium said "You left the call" and Firefox said nothing.

**Cause.** The old document now stays in the call until `pagehide`, so it received the removal, and passed no reason on. In Firefox its rejoin after 2 s also forgot that a navigation was pending.

**Fix.** If the call ends between `beforeunload` and `pagehide`, for any reason, the page saves its notice. The next document shows that in the lobby.

**Rejected.** Saving a rejoin key, so that the server states the reason again: a page that knows of its removal must not ask to rejoin.

**Test.** "a page that is kicked during its reload shows the reason", in both browsers.

# A reload undid a removal, and a second reload left the call

**Found by** a model tester, in Chromium against real servers.

**How it showed.** A moderator removed a device, or ended the call, while its server was paused. Its user reloaded, and was back in the call.
Separately, a second reload during the first one's join left the user in the lobby.

**Cause.** The reloaded page sent a first `Join`, which the server takes for a new decision of the user. The page still showed "Connected" when it
unloaded, so its own guard did not apply. The same guard counted a page that was still joining as disconnected.

**Fix.** The page stores the public key of its membership across the reload, and joins with `is_rejoin` and `previous_public_key`. The server then
applies a removal of that membership in either order of arrival ([rejoins](rejoin-undoes-removal.md)). A page that is still rejoining passes on the
key that it was given. Backdating `age_ms` was rejected, because the server dates no removal of a single device.

**Cost.** A hang-up leaves no `Expiry`, so the link reaches back one reload. By the code, two completed reloads during one cut between the servers
lose a removal that names only the first membership; this was not run.

**Tests.** `web/test/pages/reload.test.ts`.

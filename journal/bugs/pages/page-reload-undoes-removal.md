# A reload undid a removal, and a second reload left the call

**Found by** a model tester, in Chromium against real servers.

**How it showed.** A moderator removed a device, or ended the call, while its server was paused. Its user reloaded, and was back in the call.
Separately, a second reload during the first one's join left the user in the lobby.

**Cause.** The reloaded page sent a first `Join`, which the server takes for a new decision of the user. The page still showed "Connected" when it
unloaded, so its own guard did not apply. The same guard counted a page that was still joining as disconnected.

**Fix.** The page stores the public key of its membership across the reload, and joins with `is_rejoin` and `previous_public_key`. The server then
applies a removal of that membership in either order of arrival ([rejoins](../memberships/rejoin-undoes-removal.md)). A page that is still rejoining passes on the
key that it was given. Backdating `age_ms` was rejected, because the server dates no removal of a single device.

The first version reached back only one reload, because a hang-up left no `Expiry`. Two reloads during one cut between the servers then lost a
removal that named the first membership. So a rejoin that hangs up, or is replaced by its own rejoin, now records an `Expiry` with its predecessors.
A rejoin after such an end does not skip join admission.

**Cost.** One more row, and its copy on the mirrors, when a rejoined membership hangs up.

**Tests.** `web/test/pages/reload.test.ts`, and `internal/core/call/reload_test.go` for several reloads.

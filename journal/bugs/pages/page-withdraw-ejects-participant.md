# Withdraw ejected a participant

**Found by** a model tester, in Chromium against real servers.

**How it showed.** The moderation dialog kept an invitation that had been used, and Withdraw kicked its user. While loading, it said "Banned: Nobody".

**Cause.** The lists were read once, and began as empty. Withdraw is a kick.

**Fix.** The open dialog polls, and shows "Loading…" or "Unknown" without a current answer. Withdraw reads the room again, and sends the kick only for
an open invitation.

**Cost.** One read every 2 s while the dialog is open.

**Second fix.** A join between that read and the kick was still ejected. `KickUser` now has `only_if_invited`, which the server checks in the turn that
commits the kick. A join that has not reached the moderator's server by then loses to it, which is the order "withdrawn, then joined": in a locked room
that join has no invitation. The test is "Withdraw does not eject a user who joins while its request is in flight".

**Tests.** `web/test/pages/dialogs.test.ts`.

# Withdraw ejected a participant

**Found by** a model tester, in Chromium against real servers.

**How it showed.** The moderation dialog kept an invitation that had been used, and Withdraw kicked its user. While loading, it said "Banned: Nobody".

**Cause.** The lists were read once, and began as empty. Withdraw is a kick.

**Fix.** The open dialog polls, and shows "Loading…" or "Unknown" without a current answer. Withdraw reads the room again, and sends the kick only for
an open invitation.

**Cost.** One read every 2 s while the dialog is open. A join that is concurrent with the press of Withdraw is still ended by it.

**Tests.** `web/test/pages/dialogs.test.ts`.

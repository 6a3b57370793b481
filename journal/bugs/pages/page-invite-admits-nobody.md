# An invitation that could admit nobody was accepted

**Found by** a model tester, in Chromium against real servers.

**How it showed.** A user of an unknown server, or an ID in the wrong letter case, was invited without a word.

**Cause.** Nothing compared the invitee's server with the directory.

**Fix.** `InviteUser` refuses a server that the directory lacks or has revoked. An ID that differs only in case from one that the room knows was
[already refused](../api/api-ban-misses-unescaped-id.md). No server has a list of its users, and `@Carol` is a valid ID, so for any other ID the page shows
the receipt's `is_known_user`.

**Cost.** A server must be in the directory before its users can be invited.

**Tests.** The last of `web/test/pages/dialogs.test.ts`.

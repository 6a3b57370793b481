Superseded by [listing pending writes](../../decisions/interfaces/pending-writes.md).

# In Firefox, a tab that left the page and went back forgot its write epoch

**Found by** a model acting as tester, with Firefox and a real server. It was a regression of [the fix for copied tabs](copied-tab-joins-an-ended-call.md).

**How it showed.** A moderator's "Make public" got no answer in an outage. The tab opened another URL and went back, and the moderator locked the room. The kernel's retransmission then delivered the first request, and an uninvited user joined.

**Cause.** The SDK stored its client only at `pagehide`. Firefox discards that write if the next document is not one of the server's pages, probably because of their `Cross-Origin-Opener-Policy`.

**Fix.** In Firefox the SDK also stores its client at `beforeunload`, and again for each write that begins during the navigation. No event reports a cancelled navigation, so a page that still runs after 5 minutes removes the item.
The page moves to the stored epoch itself, so that a copy of a tab that stays does not start above it. The tester's script passes, as do those of the two earlier bugs.

**Rejected.** The call page's timeout of 2 s. A navigation in an outage, which is when writes are abandoned, takes longer.

**Cost.** In those 5 minutes, a copy of the tab shares its client ID. A write that is pending at a cancelled navigation may be refused once and repeated.

**Test.** "in Firefox, the next page supersedes earlier writes without an item from pagehide" and the two tests after it, in `web/test/unit/write-epoch.test.ts`.

Superseded by [listing pending writes](../../decisions/interfaces/pending-writes.md).

# A page from the back-forward cache forgets a later page's write epoch

**Found by** a model acting as tester, with Chromium, Firefox and a real server. It is a gap in [keeping the write epoch across a reload](page-reload-forgets-write-epoch.md), and is still open.

**How it showed.** A tab showed the federation view and then the call page, whose "Make public" got no answer in an outage. The moderator went back, opened the call again, and locked the room.
The kernel's retransmission delivered the first request 8 s later, and an uninvited user joined.

**Cause.** A restored page keeps its own client ID and epoch, and stores those for the tab's next page.

**Failed attempt.** At `pageshow`, the restored page took the stored client if it had no ID or the same one, with the higher of both epochs. Unit tests passed, but the tester's script failed in both browsers. A trace of `sessionStorage` showed why:

| Browser | What the restored page reads at `pageshow` |
| --- | --- |
| Chromium | Nothing. The later page's `pagehide` runs 2 to 3 ms afterwards, and its item arrives with a `storage` event. |
| Firefox | Its own old item, although the later page has already stored a newer one. No `storage` event follows. |

The attempt was undone.

**Not tried.** Taking the item at the `storage` event, which could help only in Chromium, and must not take that of another frame. Firefox seems to need another channel than `sessionStorage`.

**Test.** An expected failure.

# One entry into a room with a long history stopped every other call on the link

**Found by** a model tester, on two real servers with a link of 2 Mbit/s. While one user entered a room that 15,000 had attended, an unrelated meeting lost 263 of 450 frame pairs.

**Cause.** An answer put 2 MiB of control events on the events lane, ahead of every room's renewals. The bootstrap timed out meanwhile, and each retry queued the same 2 MiB again.

**Fix.** A server that is no participant gets 32 KiB, and fetches the rest on the history lane, control streams first. A participant still gets 2 MiB, because its roster converges only once it has them.

Truncation is common now, which exposed two faults that had needed over 2 MiB:

- A truncated answer could lack the create event, or any event of a server that had lost the room, and was then ignored. Both now lead it.
- Only 256 streams of a summary are fetched, and the rest waited for a summary that an idle room never sends. The server now asks for it.

**Cost.** Entering a room with over about 100 control events takes one more round trip for each 512 KiB.

**Tests.** `TestBootstrapLeavesALongHistoryToTheHistoryLane` and `TestLostRoomIsRestoredFromATruncatedAnswer` in `internal/core`.

Superseded by [listing pending writes](../../decisions/interfaces/pending-writes.md).

# A duplicated tab's delayed join undid the end of the call

**Found by** a model acting as tester, with Chromium and a real server. It was a regression of [keeping the write epoch across a reload](page-reload-forgets-write-epoch.md).

**How it showed.** A tab got a copy of a moderator's `sessionStorage`, and its join was delayed. The first tab ended the call, and the join was admitted afterwards (R9).

**Cause.** The copy had the first tab's client ID and a higher epoch. So its `Join` declared the first tab's later `EndCall` abandoned.

**Fix.** The SDK stores its client at `pagehide`, and the next page removes it when the SDK loads. The storage of a running page has no client, so a copy is another one.

**Rejected.** Storing the higher epoch only while a write is pending. The tabs would still share an ID, so a copy during a write, or a failed write in either tab, would have the same effect.

**Cost.** A crashed page stores nothing, so its successor is a new client, as after the crash of any other program. A copy that is made while the tab shows a page without the SDK still shares the ID, at the same epoch.
So does one after [a cancelled navigation in Firefox](back-button-forgets-write-epoch.md). The bug returns once that copy has raised its epoch, which is a known issue. No fix of that was tried.

**Test.** "a page that gets the storage of a running page is another client" in `web/test/unit/write-epoch.test.ts`.

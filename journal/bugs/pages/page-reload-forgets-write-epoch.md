Superseded by [listing pending writes](../../decisions/interfaces/pending-writes.md).

# After a reload, a page's abandoned request undid a later lock

**Found by** a model tester, with Chromium and a real server, in 3 of 3 runs.

**How it showed.** A moderator's "Make public" got no answer in an outage of 14.5 s. The moderator reloaded the page and locked the room. The kernel's retransmission then delivered the first request, and an uninvited user joined.

**Cause.** The TypeScript SDK kept its [client ID and epoch](../api/failed-write-runs-at-the-heal.md) in memory, so the reloaded page was another client.

**Fix.** When a page unloads, the SDK stores in `sessionStorage` its client IDs and an epoch that supersedes every write that it has begun. The tab's next page starts with those, so it also supersedes a write that was pending
at the unload. The tester's script passes, 2 of 2 runs. The Go SDK has no such store, and [the CLI has its file](../commands/abandoned-command-undoes-the-next.md).

**Rejected.** `localStorage`. Tabs cannot update it atomically, nor tell another tab's pending write from an abandoned one, so a busy tab would [supersede the others' writes](../commands/parallel-commands-starve-a-ban.md).

**Cost.** One small synchronous store for each unload. The first version stored before each write, which caused [a regression](copied-tab-joins-an-ended-call.md).

**Not covered.** Another tab, a worker, a tab after a crash and a page that returns from the back-forward cache are other programs.

**Test.** "a reloaded page supersedes the abandoned and the pending writes of its predecessor" in `web/test/unit/write-epoch.test.ts`.

# Whoever knew a program's client ID could block its writes

**Found by** a model developer, as the cost of [one epoch for all of a program's users](write-epoch-misses-later-changes.md).

**How it showed.** Another account stated the program's ID with the highest epoch, and the program's writes to that server failed from then on. The TypeScript SDK's next request numbers could be used up in the same way.

**Cause.** Every server that a program calls sees its ID, and so does a proxy's log.

**Fix.** A refusal of the program's current epoch shows that another party has raised it. Both SDKs then take a new ID for that server URL alone, and repeat the write. The foreign epoch has superseded every write under the
old ID, so none can run later. Request IDs are random. A request that states its own epoch in a header is left alone.

**Rejected.** A new ID for all servers, which would let one server end the protection at the others. Only the CLI does that, by deleting [its file](../commands/abandoned-command-undoes-the-next.md), because the new ID must outlast the run.

**Cost.** One more request after each such attack. Afterwards, clients of one program that name that server by different URLs no longer supersede each other's writes.

**Tests.** `TestAnotherUserWithTheClientIDBlocksNoWrite`, `TestForeignEpochBlocksNoWrite` and `web/test/unit/services.test.ts`.

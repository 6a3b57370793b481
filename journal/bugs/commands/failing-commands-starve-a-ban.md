Superseded in part by [pending-writes](../../decisions/interfaces/pending-writes.md): the limit without `flock`.

# Failing commands kept a concurrent ban from executing

**Found by** a model developer, as the remainder of [an earlier fix](parallel-commands-starve-a-ban.md).

**How it showed.** In each round trip of a `rollcall room ban`, another command got a proxy's 504, and a third then reached the server. The ban was stale each time, and failed after 60 s. Writes of one program could starve in the same way in both SDKs.

**Cause.** A raised [epoch](../api/failed-write-runs-at-the-heal.md) superseded every pending write of its client, not only the abandoned one.

**Fix.** A repeated write states a *margin*, and only an epoch above its own plus that margin supersedes it. The margin is 16, and four times as much after each further refusal, up to 65,536. A client that gives such a write up raises
its epoch beyond the margin. For a killed command, the size of its marker file has that amount. A server that ignores the margin only refuses more.

| Rejected | Why |
| --- | --- |
| A repetition under a higher epoch | Its success supersedes the other pending writes, whose repetitions then do the same |
| A list of the abandoned writes in each request | It grows without a bound, since a client cannot tell which URLs name the same server |
| Other commands wait for the repetition | One hung request would delay them all |

**Cost.** A new optional parameter. An abandoned repetition adds its margin, in bytes, to the commands' file. After [another party has raised the epoch](../api/known-client-id-blocks-writes.md) by less than a pending repetition's margin,
the replacement of the client ID leaves that one request valid.

**Limits.** A write at the largest margin is superseded again if the epoch rises by over 65,536 in one round trip. That takes as many failures, or that of a write which was itself refused seven times.
On a file system that refuses `flock`, a command cannot tell a pending write from that of a killed process, and supersedes both. Sparing both would let a killed command's write undo a later one, which is worse than a reported failure.

**Tests.** `TestFailingCommandsStarveNoBan` on real processes, `TestRepeatedWriteOutlastsFailuresUntilItIsAbandoned`, and "repeats a write with a margin" in `web/test/unit/services.test.ts`.

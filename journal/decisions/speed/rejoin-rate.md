# The rejoins after an outage

When a server of 47,000 devices regains its uplink, each device resumes, learns that its lease has fired, and rejoins. The target is 5 s for all, or 106 µs of the event loop for each.
[The earlier passes](join-rate.md) timed only first joins on a small store, with 512 outstanding.

| Benchmark | What it has |
| --- | --- |
| `BenchmarkJoinRate/rejoins` in `test/` | Real processes: 12,000 devices in 2,600 mostly federated rooms, an outage of 40 s, and then every request at once |
| `BenchmarkRejoins` in `internal/core` | One engine and its store: 47,000 devices, with the loop's CPU time and the allocated bytes |

## What the profiles showed

| Finding | Change |
| --- | --- |
| Only a live membership's resume reads nothing. That of an expired one read six rows on the loop: 140 of its 346 µs | A resume whose stated lease age allows an expiry is prefetched, once the grace period is over |
| The rejoin read the same rows again, and counted its user's rooms | A fired lease pins them for 2 minutes. A rejoin counts no rooms |
| Pebble charges waiting memtables to the block cache, which a burst of writes thus emptied. Each lookup then read a filter for each level | The cache has 48 MiB more while memtables fill within a second |
| Each rejoin with a context rechecked every local member of its room, since its record was stored one effect later | Only an incomplete state does that |
| A rejoin decoded two rows eight times | A pinned `Expiry` is decoded once, before the loop |
| A fired lease read its entry from the store, and so split the batch, for control parents that the roster has | It takes those of the roster |
| A room without requests was unloaded as soon as its last lease had fired, and loaded on the loop for the rejoin | A fired lease counts as a use |
| Without an idle core, the loop computed most signatures itself | The commit's goroutine computes them before it asks for the next batch |

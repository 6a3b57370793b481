# Pages list their unanswered writes instead of passing a client ID on

**Problem.** A page handed its client ID and epoch to the next through `sessionStorage`. Browsers copy that storage into a duplicated tab, and give a page from the
back-forward cache an old view of it. So two tabs shared a client, or a page forgot a write that was still in the network, which then undid a lock of the room.

**Invariant.** A write or a first join is ordered after each write of its origin that was given up, or whose page had ended, when it began.

Each page has its own client ID. Before it sends a write, it takes a Web Lock and lists the write in `localStorage` under the lock's name. An item without a lock is
abandoned. The next write first sends, for each, an empty `SetRoomName` that states that client with a higher epoch: the core records the epoch and then refuses the request.
A `Join` states one of them itself, so a reload costs no round trip. Servers of 0.3 need no change.

| Rejected, from the code | Why |
| --- | --- |
| Tickets from the server | A new leader cannot tell whether a resent request ran, and each write takes another round trip. |
| One ID and epoch for the origin, as commands have | `localStorage` is not consistent between processes, so a tab could state an old epoch after another's `Join` had a new one. |
| A new page adopts the abandoned ID | A request states one client, and two closed tabs leave two. |
| A list of clients in each request | A server of 0.3 would drop it silently. |

**Cost.** One more request for each abandoned write. A page writes nothing while that request fails, but its write would take the same path. An item for another
server URL costs that request once in each page, for 24 hours, since two URLs may name one server. Order now also holds between tabs and after a crash.

## Commands without `flock`

A command must tell a pending write from that of a killed process. Exclusive creation of a file cannot, since the file outlives its process. A process ID can be reused, which
would spare a killed command's write. So where `flock` fails, the command listens on a Unix socket in the temporary directory, which the kernel closes with the process.

Two machines that share a cache directory without locks have no common kernel, and a killed command looks like a slow one. Each supersedes the other's pending writes,
which are repeated, and may end in a reported failure but never in a wrong order.

**Tests.** `web/test/browser/write-epoch.test.ts` in Chromium and Firefox against a real server, and `TestRunsSupersedeOnlyOrphanedWrites`.

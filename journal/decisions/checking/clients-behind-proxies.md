# Test of the clients behind nginx and HAProxy

A model acting as tester ran unchanged servers of commit c8c09931 as separate processes on loopback. nginx 1.22 and HAProxy 2.6 had the files of `deploy/`.
nginx ended TLS, and the nodes behind HAProxy had none. The drivers are not in the repository.

## Finds

All three are fixed.

- [A ring just after an outage was lost](../../bugs/moderation/ring-lost-after-an-outage.md).
- [The chair's list of hands stayed incomplete after an outage](../../bugs/moderation/hand-list-stale-after-an-outage.md).
- [The refusal of an oversized or malformed request lacked its code](../../bugs/api/decoding-refusal-lacks-its-code.md).

## Runs

| What ran | Result |
| --- | --- |
| Every watch of the Go SDK against fresh reads, on four servers behind both proxies, with kills, pauses, cuts, and the proxies' reloads and restarts: 6 seeds of 14 rounds | No violation. Earlier runs failed because the checker took attendees for members. |
| The same with the Go SDK of 0.4: 3 seeds of up to 10 rounds | One lost ring, about 7 s after an outage of 24 s, for a user whose hang-up had failed. It led to the first find. Whether that user was still listed was not recorded. |
| Random use of both SDKs, with a stage and devices' faults, and with three nodes and servers' faults: this release's SDKs on servers of 0.4, and the reverse | One of four runs failed, with 43 reports of undelivered messages. The three that it printed were a silenced member's, which this release refuses by design. |
| Random clicks on six call pages in Chromium: 6 runs behind nginx, and 2 behind HAProxy with three nodes | Seven passed. In one, a tab crashed, and three runs with a log of the browser did not repeat that. |
| LiveKit's gateway and the server behind one nginx, in both frame formats, through ten faults | Media returned each time. That took up to 19 s after LiveKit's restart, and 25 s after that of LiveKit, the gateway and nginx together. |
| 2,000 guests through nginx: knocks, two restarts, a reload, admission, votes and hands | No failure and no rejoin |
| Summaries, pages and hands in a call of 241 while a peer or the leader was killed, or a peer was paused | A query took at most 1 s. |
| Cancelled requests and joins beside others, in Go | No wrong result, and no leaked member, goroutine or file |
| Connect, gRPC and gRPC-Web, with JSON and gzip, on a leader and a follower; idle streams for 140 s | The third find |
| Unusual user IDs, device IDs, names and reasons, in both SDKs and the commands | No violation |
| A wait of 170 s for a closed call, for four ways into a room | No violation |

## Seen and left

While a server waits for resumes after an outage, `call_size` counts the members that its devices still have, and `GetRoster` does not. That ends within the allowance of 10 s.

## Leads

- The tab's crash is not traced.
- `queue_version` depends only on the queue's content. By the code, a hand that is raised and lowered while a page reads the list can stay in that list until the next change.
- Both SDKs repeat a `RedeemGuestLink` whose answer was lost, and each repetition takes a use of the link.
- Not run: delayed packets, since the kernel has no `netem`; Firefox; HAProxy before nodes with TLS; a cut of the server with three nodes from its peers.

# What the pages show in an outage

## Problem

Ten faults of the pages needed no more than one lost node or one slow server. Most had one cause: the page dropped what it could not
explain, or waited for the server before it told its user anything.

## Rule

The page shows the user's own decision at once, and leaves a trace of each message that it knows it has missed.

| Question | Chosen | Rejected |
| --- | --- | --- |
| A message of a sender that the roster lacks | Keep the last 200 until the roster is current. Then show each, or a placeholder | A placeholder at once: anyone can send to the forwarder, and could fill the log |
| Messages that never arrived | One marker for each lost connection to the forwarder | Counting gaps in frame counters: silence frames use them too |
| A hang-up that the server has yet to confirm | "Left", with a sentence that the others may still list the user | "Hanging up" for up to 20 s |
| Where a draft is kept | In session storage, only between the unload and the next load | At each keystroke: plaintext would stay there for the whole call |
| How the federation view finds another node | `GetStatus` returns the nodes' URLs | A device connection for its `Welcome`, which needs a user's token |
| A refusal after a demotion | Read the levels again, and explain from them | Matching the server's message |

## A hung node behind a TCP load balancer

The first test behind HAProxy failed: with the leader paused, the federation view showed nothing new for over 20 s in one run, and a reload hung in the other. The
call itself moved in time, because each WebSocket is a new connection. Requests share the browser's HTTP/2 connection, and a script cannot close that.

| Option | Why not |
| --- | --- |
| `on-marked-down shutdown-sessions` | The check is also delayed by an overload and failed by an election, which would then close every device's connection. It needs a liveness check that bypasses admission. |
| `option independent-streams` with a short `timeout server` | It would also end a slow request on a healthy node. |
| Alternating `credentials` in `fetch`, which selects another connection | It works only on the page's own origin, and drops the cookies that a proxy may need. |

None was built then, and the test allowed 60 s for requests after a pause. The third was [built later](../failures/node-loss-detection.md#dials-and-requests), and the test now allows 10 s.

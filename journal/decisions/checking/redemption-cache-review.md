# Review of the redemption cache and the other late fixes

A model that wrote none of these changes read them, and tried the likeliest breaks on real processes. It changed no product code.

| Change | Check | Result |
| --- | --- | --- |
| Redemption cache | 64 equal requests on 32 threads; the same request on each of three nodes; another name, link or `request_id` | One guest and one use. No other request got its token |
| | A repetition after a revocation, ban, suspension or erasure | It returns the first response. The first three refuse that token's knock by name. An erasure revokes no token |
| | 150 single-use links, each with a connection reset within 40 ms of the request, and a repetition | Each succeeded with one use |
| | Read only: its bound | 20,000 successes and the running requests. Only a later redemption evicts, so an expired response can stay in memory, but is never returned |
| Skipped updates | TypeScript: 30 server pauses with 8 random updates and hand changes each, 85% of them aborted | The entry and the hand always matched the last requests. Go was only read |
| Bound of a stall | A killed device, and three pauses of 30 s with 0.7 s between them | **Open:** [the devices list it until 91 s](../../../test/known-issues/long-pauses-keep-a-silent-member/README.md) (P2). Release 0.4 listed it until 100 s |
| Clock step, repair of silences and floors, lock file, deferred anchor | Read only | No fault found |

## Leads

- 0.7 s after a second pause of 30 s, `GetRoster` omitted a live member that had just resumed. Release 0.4 does the same. How long that lasts was not measured.
- If the server refuses an update, the abandoned updates that it replaced are not sent either. A refusal for overload was not tried.

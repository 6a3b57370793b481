# One lost response locked a guest out of a single-use link

**Found by** a model acting as tester, by reading. Another showed it on real processes, with a proxy that dropped one response.

**How it showed.** `RedeemGuestLink` of a link with `max_uses` 1 failed with `LINK_USED_UP`, although nobody had a token (T7).

**Cause.** Both SDKs repeat the request after a failure of the transport, and the server counted each repetition as a new guest.

**Fix.** The SDKs send a random `request_id`. The leader keeps up to 20,000 successful responses for 10 minutes, and gives an equal request the same one. A repetition waits for a running attempt.

| Option | Why not |
| --- | --- |
| No repetition | The use is lost all the same |
| Derive the guest's ID from `request_id` | A repetition could renew the token, or admit a removed guest again under the same ID |
| Store the requests in the link's record | It changes the merge of `use_count` in a replay, on which `max_uses` rests. So [a restart still takes a second use](../../../test/known-issues/restart-repeats-a-redemption) |

**Cost.** One hash for each redemption, and under 40 MiB by estimate. Release 0.4 ignores the field.

**Tests.** `TestRedemptionWithALostResponseTakesOneUse`, `TestRedemptionCacheRepeatsOnlyARecentSuccessOfAnEqualRequest`, and "a redemption whose response is lost takes one use of its link" in `web/test/node/guests.test.ts`.

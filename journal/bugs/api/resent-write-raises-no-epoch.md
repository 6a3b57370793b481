# A browser's resent write raised no epoch if it got status 429

**Found by** a model tester, from the code. A model developer showed it with a scripted server.

**Cause.** A browser [resends a write](../sdks/browser-executes-a-write-twice.md) after a reset, and the SDK sees only the second answer. The rate limit and the token's check precede the check for duplicates.
So the first copy could still be in the network, and undo a later write of the same epoch.

**Fix.** The TypeScript SDK also raises its epoch after the statuses 401, 408 and 429. Go resends no such write.

**Cost.** A concurrent write may be refused for its epoch, and is then repeated.

**Second fix.** If the first copy had taken effect, the application still saw that refusal. Each node now keeps the request IDs that it has admitted, at most 131,072, and answers `UNAVAILABLE` instead.

**Not covered.** A proxy, another node or a restarted one can still refuse the second copy with 401 or 429. That breaks no promise: only a refusal that says not to retry [means that nothing has changed](../../../docs/api.md#retries), and these ask for a retry.
To ask the leader's store about each refused request would defeat the rate limit.

**Tests.** `TestResentWriteHasAnUnknownResultDespiteTheRateLimitAndTheToken`, and "raises the epoch after a refusal" in `web/test/unit/services.test.ts`.

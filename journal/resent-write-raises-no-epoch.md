# A browser's resent write raised no epoch if it got status 429

**Found by** a model tester, from the code. A model developer showed it with a scripted server.

**Cause.** A browser [resends a write](browser-executes-a-write-twice.md) after a reset, and the SDK sees only the second answer. The rate limit and the token's check precede the check for duplicates.
So the first copy could still be in the network, and undo a later write of the same epoch.

**Fix.** The TypeScript SDK also raises its epoch after the statuses 401, 408 and 429. Go resends no such write.

**Cost.** A concurrent write may be refused for its epoch, and is then repeated.

**Not covered.** If the first copy has taken effect, the application still sees that refusal.

**Test.** "raises the epoch after a refusal" in `web/test/unit/services.test.ts`.

# Concurrent identity fetches muted a sender

**Found by** a model tester.

**How it showed.** Fetching 252 identities at once cost 3.6 MB of answers. At 1 Mbit/s the sender's confirmations waited behind them, and it was muted for 17 s.

**Cause.** Each new fetch asked for all unresolved members again.

**Fix.** Both SDKs keep one request in flight, and then ask for the members that it did not name. All are asked for again after 2 s without an answer.

**Cost.** A fetch can take two round trips.

**Test.** `TestConcurrentFetchesRequestEachIdentityOnce`, and `web/test/unit/identity-requests.test.ts`.

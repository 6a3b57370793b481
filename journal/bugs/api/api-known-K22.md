# A restart during an outage of the OIDC provider ended its users' calls

**Found by** an earlier review, and shown on a real server by a model tester.

**Symptom.** The restarted server answered every OIDC token with `UNAVAILABLE`, and the memberships expired.

**Cause.** The provider's keys were in memory only.

**Fix.** Each changed key set is saved with its issuer in `data/oidc-keys.json`, on a goroutine of its own. A start loads it as keys that are
due for a refresh, so the first tokens wait up to 0.5 s for the provider, and a key that was withdrawn meanwhile is refused.

**Cost.** While the provider is down, a restart no longer drops a withdrawn key. A server that has also lost its disk has no keys.

**Test.** `TestKeysSurviveARestartDuringAnOutage` in `internal/auth`.

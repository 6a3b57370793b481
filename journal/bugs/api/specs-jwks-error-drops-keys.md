# An error document from the OIDC provider erased the cached keys

**Found by** a model tester, with a mock provider.

**Symptom.** After `jwks_uri` answered `200 {"error": "temporarily_unavailable"}`, every OIDC user got `UNAUTHENTICATED`.

**Cause.** Any JSON object decoded as a key set without keys, which replaced the cache.

**Fix.** A document without the `keys` member, which RFC 7517 requires, is a failed fetch. An empty list still withdraws every key.

**Test.** `TestDocumentWithoutAKeyListKeepsTheCachedKeys` in `internal/auth`.

# A token under a new OIDC key was refused for good during a fetch

**Found by** a model tester, on a real server with both SDKs.

**How it showed.** The provider published a key and signed with it while its answer to the server's periodic fetch was on its way. The first join with that token got a final `UNAUTHENTICATED`.

**Cause.** The check joined the running fetch, and took its result as current.

**Fix.** Fetches are numbered. Only one that began after the token's arrival justifies a refusal.

**Cost.** The refusal of a bad token can take up to 1 s and one fetch longer. Fetches stay 1 s apart.

**Test.** `TestKeyThatIsPublishedDuringAFetchIsFound`.

# A token with the algorithm `Ed25519` was refused

**Found by** a model acting as tester, from RFC 9864.

**How it showed.** A token with `"alg": "Ed25519"` was refused, as was an `EdDSA` token whose key states that name.

**Cause.** go-jose knows only `EdDSA`.

**Fix.** An Ed25519 key verifies both names, at no cost.

**Not changed.** The tester also suspected three kinds of accepted token. Refusing any of them would lock out users of release 0.4, so the [rules](../../../internal/auth/README.md#oidc-tokens) now state them.

| Token | Why it stays valid |
| --- | --- |
| Further audiences, or another `azp` | An access token for an API normally has the app in `azp`, and often several audiences. It cannot always be told from an ID token. The provider has named this server. |
| With `cnf` | The server implements neither DPoP nor mutual TLS, and RFC 9449, section 7.2, expects such a server to take it as a bearer token. A stolen one therefore works here until it expires. |
| From the client credentials grant | Recorders and captioners log in so. RFC 9068, section 5, has the provider keep client IDs apart from subjects. |

**Tests.** `TestEd25519KeyVerifiesBothNamesOfItsAlgorithm`. The table of claims in `internal/auth/oidc_test.go` has the three accepted kinds.

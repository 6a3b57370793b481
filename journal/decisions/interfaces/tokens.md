# Tokens

## Problem

After a restart 18,000 devices present a token within 5 s. Clocks may be minutes apart, and the OIDC provider may be
slow or down.

## Local tokens

Only the server that issues a token verifies it, so HS256 is enough. A check takes 23 µs
(`go test ./internal/auth -bench .`), about 3% of a new connection's CPU time. An Ed25519 signature would add its
verification time and allow nothing that we need; it was not built.

## OIDC keys

The first plan was go-oidc. Its `RemoteKeySet` (v3.22.0), read before use, has three properties that matter here:

- It fetches the keys for every token that fails verification, with no minimum interval, so anyone can keep a request
  to the provider in flight at all times.
- It never fetches otherwise, so a withdrawn key works until some token fails.
- A failed fetch has no error type of its own, and a device must know whether to retry.

So `provider.go` caches keys itself, and go-jose does all parsing and cryptography. A token with an unknown key waits
out the minimum interval instead of being refused, because the first token after a rollover is valid. A token with a
known but old key waits at most 0.5 s, so a provider that hangs costs no device its lease.

Not solved: the cache is in memory, so a server that restarts while its provider is down cannot accept OIDC users.

## Clock skew

One leeway of 5 minutes for both ends would let a short-lived token work for twice its lifetime. The two ends fail
differently. A slow server clock refuses fresh tokens as not yet valid, and the client can do nothing, so `nbf` gets 15
minutes. A fast one shortens tokens, and the client can refresh, so `exp` gets 1 minute.

## User IDs

Folding case or replacing characters would merge accounts, so the mapping escapes bytes. An escaped value never starts
with `==`, which leaves that prefix for the hashes of overlong values. A property test draws values from escapes and
the characters that they stand for, and looks for collisions.

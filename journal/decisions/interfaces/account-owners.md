# An account belongs to its issuer

## Problem

A user ID is `@claim:server`, and does not contain the issuer. After a change of `oidc.issuer`, user `7` of the new provider moderated the closed
room of user `7` of the old one, and exported its attendance. A provider that only moves to a new host name must keep its accounts, and
the server cannot tell the two cases apart. So it refuses to start until the operator states which one it is.

## Where the previous issuer is recorded

| Option | Same disk | Nodes | Backup | Lost disk | Result |
| --- | --- | --- | --- | --- | --- |
| `oidc-keys.json`, which had the issuer already | yes | each alone | no | no | Kept, to read the issuer of release 0.3 and for `config check` |
| The key file | yes | yes | yes | yes | Often a read-only secret |
| A row of the store | yes | yes | yes | only with a log record, its replay and its compaction | Three more mechanisms |
| The header of each log segment | yes | yes | yes | yes | Mirrors of release 0.3 refuse a header over 96 bytes |
| Record 1 of each log segment | yes | yes | yes | yes | Chosen |

I had written the design for the header before I found its limit. Record 1 decodes as an empty `LogRecord`, so release 0.3 mirrors and replays it.
It precedes every write of its run, so a provider is in each copy of the log that has a write of its users. A compaction copies the list.

## The rule

The list of (namespace, issuer, claim) only grows. A listed provider may start. An unlisted one needs an unused namespace, or
`same_users_as` with the newest owner of its namespace. A boolean setting would stay in the file and permit the next change too.

Followers verify tokens themselves, so each node checks its own copy of the log, and a new node checks once it has one.

## Cost in availability

- After a lost disk, the provider's tokens wait for the recovery from mirrors, before which the server is unready anyway. A new node polls each second.
- Neither a backup nor a mirror of release 0.3 states its issuer. Assuming the configured one would fail exactly when a migration changes both machine and provider, so
  that restore needs one line in the configuration. So does a restore that also enables OIDC for the first time.
- A follower accepts a provider only once its own file or its leader's log lists it.

## Corrected after a field test

- `restore` marked the owner as unknown. That missed a lost disk, and a provider that only the service's environment configures. The start marks it now.
- The first form of a namespaced ID, `@city/7`, was also the ID of an earlier provider's claim `city/7`. The server has no list of users to check that against.
  `=` is always escaped, so no claim gives `@city=/7`, and the rule against an empty namespace after another one is gone.

## Limit

Release 0.3 recorded the claim nowhere, so a change of `user_claim` in the same restart as the upgrade passes. Only a refusal of every upgrade with OIDC could catch it.

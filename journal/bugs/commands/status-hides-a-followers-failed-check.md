# `status` and `doctor` hid a follower's failed check

**Found by** a model acting as tester.

**How it showed.** A follower had no key of the OIDC provider, and its metric said so. Both commands printed `identity_provider ok` and exited 0, on that node too (M2).

**Cause.** The leader answers `GetStatus`, and checked only its own process.

**Fix.** Each node, also one that only serves devices, reports its failed checks of the directory and the providers, and `GetStatus` fails those checks with the node's address.
They are not the node's problem, which moves the leadership and makes it unready: a provider's outage would then disturb running calls.

**Cost.** Up to 300 bytes of detail for each failed check in a report. A node of release 0.4 neither reports nor lists them.

**Test.** `TestStatusHasTheFailedCheckOfAFollower`.

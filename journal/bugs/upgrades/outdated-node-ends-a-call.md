# One node of release 0.3 ended a running call

**Found by** `TestNodeOfRelease03IsRefusedByName`, on a busy machine.

**How it showed.** A node returned with release 0.3, and its server refused it. A device that redialled reached that node, and its call ended with "runs release 0.3 or earlier".

**Cause.** The SDKs' refusal of that release was final at any `Welcome`.

**Fix.** For a call that has joined, it fails only the connection, so the device dials another node. A first join still fails by name.

**Tests.** `TestOutdatedNodeFailsOnlyTheConnectionOfAJoinedCall`, and "an outdated node fails only the connection of a joined call".

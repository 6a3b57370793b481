# An automatic rejoin undid the end of a call, or a removal

**Found by** two model testers, on real servers.

**How it showed.** A server lost its uplink for 25 s, and its leases fired. Meanwhile a moderator on another server ended the call, or removed
one of its users. When the network returned, the devices reconnected before the link did, rejoined, and stayed for good, with keys.

**Cause.** The `Expiry` was compared with the room's state only when the rejoin was admitted. The moderator's event came later and named the
expired membership, to which the new one had no link.

**Fix.** Each live membership has a `JoinRecord` in the mirrored log. That of a rejoin holds the `Expiry` of its predecessor, with the ID prefixes
of up to 1,024 earlier ones. Each change of the room's state repeats the comparison. It uses the digest and the removal count as well as the names,
since a moderator's server that has the leave names no membership. The rejoin also uses up the stored `Expiry`.

**Rejected.** The last predecessor alone fails after two rejoins in one cut. Waiting for the peers fails when the cut outlasts the device's outage.

**Cost.** A join writes one more row and about 55 bytes to the mirrors, and a start reads one row for each membership. Until the event arrives, the
rejoined device is in the call on its own side of the cut. A removal across a cut ends the rejoin even if it [precedes the first join](earlier-removal-ends-a-rejoin.md).
A rejoin that an earlier release admitted has no record.

**Tests.** `TestRemovalThatArrivesAfterARejoinEndsIt` and `TestCallEndThatArrivesAfterARejoinEndsItWithoutNamingIt`, in the simulation.

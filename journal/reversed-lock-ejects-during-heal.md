# A lock that was already reversed ended a joiner's membership during a heal

**Found by** a model tester, on real servers, in 3 of 3 runs. During a cut one server locked a room, wrote 300 invites and unlocked it. A guest then joined the call on another server, and the heal removed its device for good.

**Cause.** The events arrive in parts. After the first, the lock revoked the guest's join, and its server wrote a final leave.

**Fix.** A membership whose room join was only dropped, by no ban or kick, does not end while control events that a peer has named are being fetched or attached. The rosters hide it meanwhile, so it gets no key.

**Cost.** Such a device learns of a lasting lock only at the end of the heal, which a malicious server of the room can delay. A reversal that no linked peer has yet still comes too late.

**Test.** `TestDroppedJoinEndsAMembershipOnlyAfterTheWholeHeal` in `internal/core`.

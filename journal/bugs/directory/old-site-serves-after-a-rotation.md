# An old site kept serving after its standby had rotated the key

**Found by** a model acting as tester.

**How it showed.** Both copies were ready 45 s after the old site's return. It admitted a suspended user, and acknowledged a ban that no other server got.

**Cause.** Peers refuse the retired key before they could pass on a duplicate proof. The old site installed the new directory from that refusal, which only failed a health check.

**Fix.** A run ends within 0.1 s once the directory names a key that the key file lacks, and the next one starts when the file has it. On several nodes, one with the key takes over as before, and none serves if all lack it.

**Cost.** An operator who lets a rotation be published before copying the key file now has an outage, where the server used to go on without any peer.

**Tests.** `TestStatusFailsWhileTheKeyFileLacksTheCurrentKey` and `TestNodesThatAllLackTheCurrentKeyServeNothing`.

# A receiver gets an erased key 11 s after the start of its sender's server

**Found by** a model developer, in a tester's random schedule on real servers.

**How it showed.** After a server's plain restart, with an outage of 21 s, devices of other servers could not decrypt its senders until 11.4 s after the start (P5). Revision 5710495 does the same.

**Cause.** Two waits add up.

1. After so long an outage, a resume proves no lease, and [waits up to 8 s](../../decisions/failures/lost-leaves.md#the-design) for a mirror with a complete copy. Here no mirror had one.
2. The receiver's server had restarted meanwhile, and so [hid the sender early](../memberships/lost-leave-of-a-peer.md). The receiver erased its keys 10 s later. The sender expects that only after an outage of 35 s, so it
   [repeated no confirmed key](../../decisions/keys/key-repair.md#confirmed-keys-are-not-repeated). The receiver requested the key after its timeout of 3 s.

On real servers, the reduced schedule fails with both mirrors down or wiped. It passes if the mirrors keep running, or if the receiver's server does not restart.

**Fix.** A receiver keeps a hidden member's keys for as long as that member can count them as delivered: 35 s after an expiry or a snapshot's omission. They decrypt no longer than before, and a leave or a removal still erases them as before.
It costs no message. These options were considered first, and each adds traffic or risk.

| Option | Risk |
| --- | --- |
| A receiver requests at once a returning sender whose keys it has erased | After every long cut, each receiver would request each sender, although those repeat their keys anyway. |
| A sender clears its confirmations after an outage of 10 s | Every such restart would repeat all keys, while the devices resume. |
| A resume waits under 7 s | A distant mirror's evidence of a rollback could come too late (P4). |

An SDK of release 0.3 still erases the keys after 10 s.

**Tests.** `TestErasedKeyReturnsAfterARebootBesideWipedMirrors`, and the transcript `return-before-the-sender-repeats-its-key` for both SDKs.

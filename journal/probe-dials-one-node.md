# A probe failed for a healthy peer with one node down

**Found by** a model developer, after [the same mistake in `doctor`](doctor-dials-one-node.md), in a test of the federation.

**How it showed.** A peer without a link missed the probe that brings a new directory, and waited for a periodic one. The probes for room versions and wall clocks share that code.

**Cause.** A probe dialled one of the peer's addresses, and was not repeated.

**Fix.** It dials the next address after a failure or about 1 s, and takes the first answer.

**Not changed.** The probe for a duplicate instance still dials one address, because a new leader's messages wait for it. A relay does too, since its client redials.

**Test.** `TestProbesPassLostNodes`.

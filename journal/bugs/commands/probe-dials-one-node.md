# A probe failed for a healthy peer with one node down

**Found by** a model developer, after [the same mistake in `doctor`](doctor-dials-one-node.md), in a test of the federation.

**How it showed.** A peer without a link missed the probe that brings a new directory, and waited for a periodic one. The probes for room versions and wall clocks share that code.

**Cause.** A probe dialled one of the peer's addresses, and was not repeated.

**Fix.** It dials the next address after a failure or about 1 s, and takes the first answer.

**Second fix.** The probe for a duplicate instance still dialled one address. If that node was down, the peer took the old copy's messages, leaves included (O9). This probe now dials all addresses at once, because a new leader's messages wait for it.
That costs each peer one handshake for each address in a takeover. A model developer showed the fault in a test of the federation, and not on real processes.

**Not changed.** A relay dials one address, since its client redials.

**Tests.** `TestProbesPassLostNodes` and `TestCopyIsDetectedPastLostNodes`.

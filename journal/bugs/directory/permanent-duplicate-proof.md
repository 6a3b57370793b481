# Nodes that were once stopped as a duplicate never served again

**Found by** a model tester.

**How it showed.** Three new nodes started before the old machine had stopped, and were rightly told to stop. After the remedy in their own error, they stopped
again at every start.

**Cause.** A peer kept the proof for good, and several nodes keep their instance ID through restarts.

**Fix.** A peer drops a proof after 10 s, or with the next directory. The lifetime alone was my first fix, and the reproduction restarted within it. While both copies run, each takeover of the link brings a new one.

**Cost.** A peer of the earlier release still keeps the proof until it restarts.

**Test.** `TestStoppedInstanceServesOnceTheOtherIsGone`.

# Two copies of a server of several nodes both kept serving

**Found by** a model tester.

**How it showed.** The old machines of a moved server booted. The copies took each link from each other twice a second, and live members were removed again and
again.

**Cause.** The instance ID of several nodes is their group's ID, which is copied with the disks, so no peer saw a change of instance.

**Fix.** When two leaders state one instance ID, the peer compares their incarnations. Only a leader that its majority confirms can sign the proof. An ID for
each leadership was rejected by reasoning: peers would then hold the messages of every new leader.

**Cost.** One probe for each peer at a failover. It delays messages only if the old link was heard within the last second.

**Test.** `TestCopyOfSeveralNodesStops`.

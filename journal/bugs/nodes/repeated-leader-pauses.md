# Repeated short pauses of leaders delayed joins and keys

The timers [have changed](../../decisions/failures/takeover.md#elections): the rule now applies from a pause of 0.5 s.

**Found by** the developers, as a known limit.

**How it showed.** The leaders of two servers paused for 1.5 s in every 2 s, at a round trip of 400 ms. For those 20 s, joins did not complete, and events and keys arrived late (P1, P5, P8).

**Cause.** Each pause caused a failover, which ends the links to the peers. The next leader had 0.9 s before its own pause, and a link needs 1 s.

**The earlier argument** took each failover as given. A model developer who had not written it found that a leader which keeps its term keeps its links too, and does enough in the half second between two pauses.

**Fix.** When a leader returns from a silence of 1 to 1.8 s, the other nodes wait 1.8 s instead of 1 s for a silence that begins in the next 3 s (`node/pauses.go`). Each further short pause renews that.

**Cost.** A leader that is really lost within those 3 s is replaced 0.8 s later. The largest servers then exceed the 4 s of P8.

**Not fixed.** Longer pauses. A timeout that covers them leaves no time for a takeover within 4 s, so they need links that outlive a leader. That was not built: it moves the federation's sessions to every node.

**Test.** `TestRepeatedShortPausesOfLeadersDelayNothing`. The known issue now pauses for 2 s in every 2.1 s.
That schedule came to pass in 2 of 16 runs, so the known issue also pauses for 1.9 s in every 1.95 s. Pauses of 1.4 s in every 1.5 s gave one `P1.not_mirrored` in each of 4 runs.

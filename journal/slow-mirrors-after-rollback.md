# A rolled-back server served before its slow mirrors had answered

**Found by** the simulation (seed 11100013), and shown on real processes by a model tester.

**How it showed.** At a round trip of 900 ms, a rolled-back server listed a member again whose ban was acknowledged and mirrored.

**Cause.** A link and an inventory take about five round trips, and the server waited 2 s. That covers 400 ms, and the promises count servers as connected up to 1 s.

**Fix.** A mirror that has answered a dial gets 6 s. TLS takes two round trips, so that answer arrives within the first 2 s. A longer timeout for
every mirror was rejected: each restart beside a dead mirror would then mute the calls. A TCP connection is no answer, since a paused process and a proxy accept one.

**Cost.** A start takes up to 4 s longer if a mirror is distant, or answers a dial and then fails.

**What remains.** A rollback is undetectable while every server with a newer event is silent. A mirror that only a relay reaches counts as answering once the
relay has offered a path, which over slow links can take more than 2 s.

**Tests.** `TestRolledBackServerWaitsForDistantMirrors` in the simulation, and `TestRecoveryWaitsForTheInventoryOfASlowMirror`.

# A rolled-back server served before its slow mirrors had answered

**Found by** the simulation (seed 11100013), and shown on real processes by a model tester.

**How it showed.** At a round trip of 900 ms, a rolled-back server listed a member again whose ban was acknowledged and mirrored.

**Cause.** A link and an inventory take about five round trips, and the server waited 2 s. That covers 400 ms, and the promises count servers as connected up to 1 s.

**Fix.** A mirror that has answered a dial gets 7 s. TLS takes two round trips, so that answer arrives within the first 2 s. A longer timeout for
every mirror was rejected: each restart beside a dead mirror would then mute the calls. A TCP connection is no answer, since a paused process and a proxy accept one.

**Failed attempt.** The first version missed two mirrors behind a relay, whose offer came just after the 2 s. An offer now counts as an answer, and while both
mirrors are silent it has 4 s to arrive. That needs no answer of a third server, since the search dials an idle one only after 2 s.

**Cost.** A start takes up to 5 s longer if a mirror is distant, or answers a dial and then fails, and 2 s longer if both mirrors are down in a larger federation.

**What remains.** A rollback is undetectable while every server with a newer event is silent. That includes mirrors whose only relay is idle and
[distant](../test/known-issues/rollback-behind-a-distant-relay): a link to it, its offer and the relayed link then take up to the 10 s in which a restarted server must serve.

**Tests.** `TestRolledBackServerWaitsForDistantMirrors` and `TestRolledBackServerWaitsForMirrorsBehindARelay` in the simulation, and `TestRecoveryWaitsForTheInventoryOfASlowMirror`.

Superseded in part by [mirror-quorums](../../decisions/failures/mirror-quorums.md).

# A rolled-back server served before its slow mirrors had answered

**Found by** the simulation (seed 11100013), and shown on real processes by a model tester.

**How it showed.** At a round trip of 900 ms, a rolled-back server listed a member again whose ban was acknowledged and mirrored.

**Cause.** A link and an inventory take about five round trips, and the server waited 2 s. That covers 400 ms, and the promises count servers as connected up to 1 s.

**Fix.** A mirror that has answered a dial gets 7 s. TLS takes two round trips, so that answer arrives within the first 2 s. A longer timeout for
every mirror was rejected: each restart beside a dead mirror would then mute the calls. A TCP connection is no answer, since a paused process and a proxy accept one.

**Failed attempt.** The first version missed two mirrors behind a relay, whose offer came just after the 2 s. An offer now counts as an answer, and while both
mirrors are silent it has 4 s to arrive. That needs no answer of a third server, since the search dials an idle one only after 2 s.

**A second fix.** A distant relay was still missed, in 5 of 8 topologies with a round trip of 980 to 990 ms. The search dialled idle servers only after 2 s, and the 7 s ran from
the start even for a late offer. A start with two silent mirrors now dials every server after 250 ms, and waits 5.25 s for an offer. A mirror gets 5 s from its response. The same
mistake hit one silent mirror behind the other, whose offer follows its inventory, so that gets 1 s. The earlier argument, that this would exceed the 10 s, was wrong: the slowest
start takes 8.4 s after a rollback, and 7.4 s without one.

**Failed attempt.** The longer wait at first applied to restores too. A rollback that only a peer showed then named its missing mirror after 10.5 s (`TestEventOfAnAcceptedLossStopsNoLaterStart`).

**A third fix.** With one silent mirror, the search still dialled an idle relay only when the 2 s were over. Finding a near one needs no longer wait, so any silent mirror now
starts the dials after 250 ms. In the simulation that covers a round trip of 300 ms to the relay, and 350 ms only sometimes. On six real processes, with 100 ms to the relay, a
suspended user was served in 1 of 4 runs before the fix, and in 0 of 4 after it.

**A fourth fix.** One silent mirror behind a distant relay was still missed, because for 2 s that looks like a plain restart beside a dead mirror. No timeout separates the two, but the relays
can. A start now dials every server at once, and asks each to offer or to refuse a path. A server refuses once its own dials have had no answer for 2 s. The start waits while a server
that has responded has not refused, for at most 5.25 s. Resuming the calls after 2 s and holding only new requests was rejected: a banned device would resume and get keys.

**Failed attempt.** Offers in answer to the early query counted at first. A mirror that had died a moment before the restart still seemed linked to its peers, and the start took 7 s.

**A fifth fix.** The same 7 s remained possible through the second query. Offers count from 1 s after the start, and a relay offered a link with up to 1.3 s of silence. So a heartbeat
in the last 0.1 s before the mirror's death still produced an offer. Shared ticks changed the phases, and `TestRefusalsEndTheWaitForADeadMirror` went from 0 failures in 39 runs to 12 in 26.
The first guess, that a refusal arrived one tick late, was wrong: a log of the relay messages showed the offer. A query that asks for refusals now gets an offer only for a link with at
most 1 s of silence. For a live mirror that delays the offer at most until its next heartbeat, which is then due.

**Cost.** A start takes up to 5 s longer if a mirror is distant, or answers a dial and then fails, and 3.25 s longer if both mirrors are down in a larger federation.
Beside one dead mirror it takes up to 0.5 s longer, or 3.25 s if another server is distant or runs release 0.2, which sends no refusal. Each start dials every server once.

**What remains.** A rollback is undetectable while no path reaches a server with a newer record. The disk and every message are then those of a plain restart
beside a dead mirror, in which the server must serve (P5, P6). So no fix is possible without state outside the disk. A relay can also refuse falsely.

**Tests.** The `TestRolledBackServerWaitsFor…` and `TestRestartBesideADeadMirrorAndADistantServerKeepsMemberships` in the simulation, `TestRefusalsEndTheWaitForADeadMirror`, and `TestRecoveryWaitsForTheInventoryOfASlowMirror`.

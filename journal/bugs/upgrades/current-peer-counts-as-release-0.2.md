Superseded by [the end of support for releases 0.1 and 0.2](../../decisions/roster/room-version-2-migration.md).

# After a restore, a current peer counted as release 0.2

**Found by** a model tester.

**How it showed.** After a restore and a restart, about one export in seven kept failing with "upgrade d.test", although every server was current.

**Cause.** A comparison takes an answer to its probe without a page for a release that lacks room lists. Every probe had the same hash, so the answer to a replaced job counted for
its successor. A model developer found a second way: a peer whose replay ends between the request and the probe answers only the probe.

**Fix.** Each new request has a random probe. The first answer on a link only shows that the peer has replayed, and repeats the request.

**Cost.** One more round trip in a comparison with release 0.2.

**Test.** `TestOfferWithoutAPageDoesNotMakeACurrentPeerOutdated`.

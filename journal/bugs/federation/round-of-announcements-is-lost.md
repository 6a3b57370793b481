# A queued round of announcements was lost with its bootstrap's timeout

**Found by** a test that failed in 1 of 40 runs.

**How it showed.** Of 6,000 rooms that waited for a lost server, one was not announced for 20 s.

**Cause.** A room's turn started its round, and its bootstrap sent the announcements later in that tick. If the bootstrap timed out first, the turn was used and nothing was sent: 2% of the rounds in that test.

**Fix.** The turn sends them itself.

**Test.** `TestAnnouncementsDoNotGrowWithTheWaitingBootstraps` now also requires the whole rate to be used, which failed in every run.

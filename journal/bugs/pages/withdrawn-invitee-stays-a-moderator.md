# A withdrawn invitation left its user a moderator

**Found by** a model acting as tester.

**How it showed.** The chair invited a user as a moderator, and withdrew that. The user joined the public hall, exported its attendance and banned others.

**Cause.** The page invited with two requests, and withdrew with one.

**Fix.** Its withdrawal, kick and ban also end a moderator's level.

**Cost.** One more request.

**Test.** "Withdraw also ends the level of an invited moderator" in `web/test/pages/dialogs.test.ts`.

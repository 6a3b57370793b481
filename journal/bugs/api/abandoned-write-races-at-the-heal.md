# An abandoned write was admitted first and executed last

**Found by** a model tester, on a real server, in 9 of 1,300 trials.

**How it showed.** A heal delivered an unlock that the SDK had given up, and then the same client's lock. The lock got a receipt, and the room was public (R1).

**Cause.** Only the HTTP handler checked the [epoch](failed-write-runs-at-the-heal.md). A later write could overtake an admitted one on its way to the core, in a busy room's queue, or during a bootstrap.

**Fix.** The core checks the epoch in every turn that attempts the write, which costs one read of the store.

**Tests.** `TestWriteInABusyRoomIsRefusedOnlyIfSuperseded` and `TestJoinThatIsSupersededDuringItsBootstrapIsRefused`.

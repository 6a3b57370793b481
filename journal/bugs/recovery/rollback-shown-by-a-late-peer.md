# A server went on serving after a peer had shown its rollback

**Found by** a model tester of the operator's tools, on real processes.

**How it showed.** A server started from a disk snapshot while the only mirror with a newer ban was down. A peer returned one of its lost events some seconds later, from an idle
room or after a pause. The server stored it, stayed ready, and admitted the banned user (P1, P4).

**Cause.** A peer's evidence counted only until the memberships of the earlier run were decided. That limit belongs to the memberships, not to the [wait for mirrors](stale-mirror-restore.md).

**Fix.** An own event from a peer counts at any time. [One from before the last restore](accepted-loss-forgotten.md) still does not.

**Cost.** A server that was once rolled back stops serving when a peer returns such an event, if a mirror has been silent since the start. `accept-loss` ends that wait.

**Test.** `TestLatePeerThatShowsARollbackMakesTheServerWait` in the simulation.

# Two servers that were moved together waited for each other

**Found by** a model tester, on real processes. The wait that closed [a gap in the fix of moves](move-ends-memberships.md) caused it.

**How it showed.** Two servers that mirror each other were stopped, copied, and started 20 s later. They were ready after 9.3 s instead of 2.2 s, and the device of one rejoined (P6).

**Cause.** A mirror called its copies complete only after its recovery, and the recovery of a moved server waits 7 s for complete copies. The first to give up recorded a loss.

**Fix.** A mirror calls them complete once it has heard every holder of its own log without evidence of a loss. That is when its recovery ended before the wait was added, so the
statement rests on the same facts as it did then.

**Cost.** None in speed. Each moved server trusts the other's copy, so a later run of both originals that reached no third server goes unnoticed, as in the
[known case of one](../../../test/known-issues/snapshot-revives-a-membership).

**Not covered.** A moved mirror that waits over 7 s for one of its own mirrors cannot yet call its copy complete, so the owner's devices
[rejoin](../../../test/known-issues/disk-loss-ends-memberships). That takes four or more servers.

**Tests.** `TestServersThatAreMovedTogetherKeepTheirMemberships` in `test/`, `TestServersThatAreMovedTogetherDoNotWaitForEachOther`, and `TestOutdatedCopyOfAMirrorDoesNotVerifyAMovedStore` for the opposite mistake.

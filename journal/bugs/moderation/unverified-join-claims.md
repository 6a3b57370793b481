Superseded in part by [mirror-quorums](../../decisions/failures/mirror-quorums.md).

# The server believed what a Join claimed

**Found by** the developers, who listed both cases in the threat model. Each needs only an ordinary account.

## Reports of departures

**How it showed.** In the first seconds after any start, an account that may join a room could name its other local members in `departed_prefixes`.
They lost their memberships and had to rejoin (P6). Honest devices also reported a member that was merely hidden, or missing from a snapshot.

**Cause.** The report repairs a leave that was lost with a disk, so the server had nothing to check it against.

**Fix.** The removal of a local member that has left for good carries a 64-bit MAC of its ID prefix, keyed with the signing key's seed. Both SDKs return it.
A report without that proof counts only if the server has other evidence of a disk loss, so that earlier SDKs still repair such a loss (P4).

**Cost.** 9 bytes in each local removal, and up to 2 KiB in a resume. After a detected disk loss, a false report still costs its subject one rejoin. After an
undetected rollback, the reports of earlier SDKs, and proofs from before a key rotation, no longer count.

**Test.** `TestFalseDepartureReportsEndNoMembership` replaces a test that expected the rejoin.

**Review.** Another model considered three ways to refuse the remaining false report, and built none. Counting only reporters whose membership was recovered fails, because an honest
reporter's join can be lost with the same leave. Counting only reporters of an earlier SDK fails, because anyone can claim to be one. Letting the subject's running lease refute the
report fails, because a device that a moderator has just removed has one too. The server sees the same in both cases, and P4 outranks one rejoin.

**Failed attempt.** A model developer made the server ignore every report without a proof. The expected-failure test then passed, but a removed membership resumed and still decrypted 15 s later (P4), so the change was undone.
`TestReportWithoutAProofRepairsALostLeave` now guards that case.

**Why no fix is possible.** Take two runs in which a server is cut off, a device with the SDK of release 0.2 joins, another goes offline, and the disk is lost. In the first, a moderator removes the offline device before the loss, and the joiner reports it.
In the second nobody is removed, and the joiner lies. The mirrors, the peers and the subject hold the same bytes in both. That SDK returns nothing of a removal but the member's ID prefix, which every member knows, so the reports are the same too.
P4 requires the leave in the first run, P6 forbids it in the second, and P4 wins. The attempt above becomes a fix once no device runs that SDK.

## `is_rejoin`

**How it showed.** Any `Join` with that flag skipped admission in an overload.

**Cause.** The edge admits joins, but only the core has the `Expiry`.

**Fix.** While an edge sheds joins, the core refuses its rejoins unless the device's `Expiry` names the previous membership. A rejoin uses that record up.
A false `is_resume` is ruled out: it creates nothing, and is answered with `LEASE_EXPIRED` within the account's request rate.

**Cost.** A device whose join was lost with a disk waits like a new joiner in an overload.

**Test.** `TestOnlyTheFirstRejoinOfAnExpiredMembershipSkipsAdmission`.

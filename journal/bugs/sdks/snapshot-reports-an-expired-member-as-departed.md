# A whole snapshot reported an expired member as departed

**Found by** a model acting as tester, from [a lead](../../decisions/failures/prepared-rooms.md#two-leads) with 730 such removals after an overloaded failover.

**How it showed.** Devices removed a peer's live members with the reason `UNSPECIFIED`, documented as a leave, and added them again after the heal (P3). It needs no overload. With 60 devices on real processes,
a single node that restarted during a cut caused 79 such removals. Three nodes that had no majority while the peer's entries expired caused 77.

**Cause.** A snapshot has no reasons, and also omits members that are only hidden. Both SDKs gave a non-final reason only for [a summary's omissions](summary-snapshot-reports-a-departure.md).
The benchmark's checker has always taken `UNSPECIFIED` as not final, so it reported nothing.

**Fix.** Both SDKs report every omission as `OUT_OF_VIEW`. What a resume reports to the server is unchanged. `ENTRY_EXPIRED` was rejected, since the diagnostics would then name a sender that has hung up as cut off.

**Cost.** A member that did leave meanwhile gets that reason too. The call page still offers its ban to a moderator with a whole roster.

**Tests.** `TestWholeSnapshotGivesNoFinalReason`, and `roster.test.ts`.

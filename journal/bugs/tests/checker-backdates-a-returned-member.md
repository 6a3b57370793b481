# The checker judged a cut by the roster after its heal

**Found by** a model developer, in a run of `city-restarts` on separate machines: 12 violations of `P2.cut_off_member_kept` on one device, all at exactly 70 s after the cut began.

**Cause.** The check of a device within its allowance did not advance its own mark when it had nothing to judge. The next check then took the settled time since that mark for unsettled, and judged it by the present roster,
which had the members again. The test gives the same violation at the same offset; the device's own records were not kept.

**Fix.** Every check advances the mark. The settled time stays with the other rules of P2, which have no allowance.

Seed 1200132 of `TestMultiDiskSchedules` later had the same violation for a member that joined 8 s after the judged time began. That time now begins no earlier than the member's request.

**Tests.** `TestMemberThatReturnedAfterACutWasNotKeptThroughIt` and `TestMemberThatJoinedAfterACutWasNotKeptThroughIt`.

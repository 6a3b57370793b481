# The checker fell behind a call of 20,000 under faults

**Found by** a model acting as tester. Two runs of `address-faults` on separate machines gave no verdict.

**Cause.** During and after a cut, each roster change compared all pairs of 100 servers.

**Fix.** [Necessary conditions select the pairs](../../decisions/checking/checker-speed.md).

**Cost.** None: the reports are identical.

**Test.** `BenchmarkAddressFaults` shows the lag, and `TestPairFiltersChangeNoVerdictAndNoFigure` guards the verdicts.

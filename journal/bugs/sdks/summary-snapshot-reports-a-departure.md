# A summary's snapshot reported a former speaker as departed

**Found by** a model acting as tester.

**How it showed.** After a resume on another node, a listener removed a former speaker with the reason `UNSPECIFIED`, which means that it has left. It was still in the call, and returned when it spoke again (P3).

**Cause.** Both SDKs gave every member that a snapshot omits that reason, although a summary omits listeners too.

**Fix.** A summary's snapshot removes them with `OUT_OF_VIEW`.

**Cost.** A speaker that did leave meanwhile gets that reason too.

**Tests.** `TestSummarySnapshotReportsNoDeparture`, and `roster.test.ts`.

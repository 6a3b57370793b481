# A rolled-back server served while its mirrors were sending

**Found by** a model tester of the operator's tools, on real processes.

**How it showed.** A server started from a disk snapshot that lacked a ban and 3 MB of later records, with 1 Mbit/s to each mirror. After 10 s it was ready,
and the banned user decrypted the call until the first chunk arrived. After a disk loss on that link, `status` advised `accept-loss` for mirrors that were sending.

**Cause.** An inventory is no evidence of a rollback, since a mirror can lie. The first evidence was a whole chunk of up to 4 MiB, and the server waited 10 s for it.

**Fix.** Each peer that lists missing records is at once asked for one of them (`mirror/probe.go`). An authentic answer
marks the disk as old. The probe is an ordinary fetch, so mirrors of earlier releases answer it. `status` calls a linked mirror silent only after 5 minutes for one chunk.

| Rejected | Why |
| --- | --- |
| A longer timeout, or one that follows the bytes received | A lying mirror could delay every start by minutes. |
| A first chunk of one record | Each recovery would take another round trip, and a silent first mirror would use up the 10 s. |

**Wrong guess.** The first result of a link was taken for the probe's. After the recovery a chunk takes another lane, and overtook it in the simulation. Results are
now matched by their content (`TestChunkMayOvertakeAProbe`).

**Cost.** One record is fetched twice from each mirror. A mirror that lists records and sends none is named in `status` after 5 minutes, not 10 s.

**A second attempt.** At first the probe asked for the last record, which can itself have 4 MiB. It now asks for the first missing one, and an empty record precedes each commit of
over 64 KiB (`TestRolledBackServerWaitsForOneLargeRecord`). Records that an earlier release wrote lack that, so a rollback to just before one of over 300 KB can still go unnoticed for too long.

**Tests.** `TestRolledBackServerWaitsForASlowChunk`, `TestSlowChunkOfALateMirrorEndsTheRun` and `TestRestoreAdvisesNoLossOfAMirrorThatIsSending` fail without the fix.
`TestForgedProbeResultIsNoEvidence` covers the lying mirror.

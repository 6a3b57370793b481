# A bootstrap never left a source that had died

**Found by** a model tester, on three real servers. The creator's server answered with the first part of a long history and was killed. None of 12 devices had joined 52 s later, although another server of the room was connected.

**Cause.** The first answer ended the announcements, and only the end of the bootstrap forgot it. Retrying devices kept the bootstrap alive.

**Fix.** An answer counts only while its events are being fetched from its sender. Once that link fails, or the sender stops serving them, the room is announced again. A fetch that is merely slow asks the other participants too, so
that it has further sources.

**Test.** `TestBootstrapMovesToAnotherServerWhenItsSourceDies` in `internal/core`.

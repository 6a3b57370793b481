# A server with new mirrors served an empty database

**Found by** a model tester of the operator's tools.

**How it showed.** A server loses its disk, and the authority meanwhile adds two servers that become its mirrors. If the former mirrors did not dial it
within 2 s, it was ready with no room and no suspension.

**Cause.** Two empty inventories counted as final, and the owner never dialled a former mirror. It cannot know them, since it has only the present directory.

**Fix.** Unless the heard copies rule out a former mirror, the server dials every unrevoked server and waits for each. Any of these rules one out:

- The directory has version 1.
- A copy was filled under the present directory. Each complete push now names the directory's version, which the mirror stores and returns.
- Both mirrors have been filled at some time. An unrevoked server stops being a mirror only when another is added before it, so one of the two was filled
  later. This rule also works with mirrors of the previous release, which return no version.

A link's handshake installs a newer directory first, so an old `directory.toml` does not hide the present mirrors. A restore without any record
ends only after `rollcall accept-loss --empty`.

**Cost.** If neither rule applies, any server that is down delays the restore. A revoked mirror cannot be heard, so what only it acknowledged is lost. The
protocol gains two fields, which the previous release ignores.

**Failed attempt.** A [new server without a first copy](../../../test/known-issues/wipe-before-the-first-copy) waits for its operator too. Mirrors that never lost a disk could state that they never had a
record, so a prototype started empty once both had answered under directory version 1. The known issue's test passed. But a server that has run without reaching its mirrors gets the
same answers. On real processes, such a server suspended a user, wrote a backup and lost its disk. The prototype then served that user, although a copy of the suspension survived (P1).
The present code waits, and refuses the user after `restore`. The prototype was dropped.

**Review,** by reasoning. That case is no proof: a restore from an incomplete log also serves without what only a backup has. But it loses a suffix, and an empty start loses everything. The two starts differ only if a server acknowledges
nothing before its first copy, and P1 lets it serve without a mirror. So the wait stays.

**Tests.** `TestRestoreWaitsForAFormerMirror`, `TestRestoreWaitsForNoServerThatTheMirrorsCover` and `TestWipedFederationStartsEmptyOnlyOnRequest`.

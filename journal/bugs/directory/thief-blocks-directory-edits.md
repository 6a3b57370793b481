# A thief's directory could block the new authority's edits

**Found by** a model tester.

**How it showed.** As a lead, from the code. After `replace-authority --installed` with a file of version 2^63-1, the next edit failed, because TOML has no
greater integer.

**Cause.** The replacement takes the greatest version, so that links stay up while servers change to it.

**Fix.** It ignores a version above 2^62.

**Cost.** With such a version, a server that has changed has no link to one that still runs the thief's file.

**Test.** `TestNewAuthorityCanEditAfterAThiefsGreatestVersion` in `internal/directory`.

## A full directory

**How it showed.** A thief published 2,000 servers, 100 retired keys of one server, or one server's key under another name. The replacement then failed, or had no
space for another server or rotation. A key with the first four bytes of another, which are its ID, did the same.

**Cause.** The replacement must keep every key that may have signed a stored event, or [links break](../commands/operator-replace-authority.md). It kept them within the limits of a file
that an unauthenticated peer may send, and the thief had the same limits.

**Fix.** Those keys never change under one authority, and every operator installs that authority's first file by hand. So no link has to carry them. If they conflict, or would take the directory
beyond half of a limit, they go to an archive at the end of the file. The directory signs its digest, and a server refuses a version that changes it. Stored copies, backups and `GetDirectory` have the whole file.
An event now verifies under any key of its origin with its key ID, since a thief's key could hide an honest one.

**Cost.**

- Release 0.2 refuses a file with an archive, by its unknown field, and `replace-authority` says so. A replacement that fits has no archive, and is unchanged.
- A thief's names stay taken, as before.
- The file is limited to 1 GiB, which takes several hundred full directories that servers have all installed. Above that, the replacement [still fails](../../../test/known-issues/thief-fills-the-key-archive). The size is checked first.

**Failed attempt.** A build without that limit replaced the authority with 4.6 million archived keys, in a file of 1.1 GB. A real server then needed 61 s for its first start and 52 s for a restart, on four loaded cores, and over 10 GB of memory each time.
Every restart would outlast the leases, for as long as that authority exists, so the limit stays. An archive just below it costs about as much. A higher limit only moves the problem, because the thief chooses the number of keys.
Archiving only the keys that signed a stored event needs a report from every server's store, and the thief can sign with each.

**Later narrowing.** One server retained the keys of any number of conflicting versions. It now refuses a version beyond 8 MiB of them, so the archive holds the keys of any 127 servers.
See `TestThiefCannotMakeAServerRetainKeysWithoutBound`.

**Tests.** `archive_test.go` in `internal/directory`, and `TestRoomSurvivesANewAuthorityAfterAThiefHasFilledTheDirectory` in `test/`. The latter failed at first, because
`user export` verified events with a directory that `GetDirectory` had returned without the archive.

On real processes, release 0.2 names the field and refuses the file at its start, in `doctor`, `history` and edits, and on a link, which both ends then show as down. Without the field the signature fails.
Until the first edit, it keeps its link to a server that has the replacement. A backup restores the archive.

| Design that was not built | Why not |
| --- | --- |
| Higher limits for a new authority, in a signed field that no later edit may change | The thief can give each server another full directory, and one server several in a row. With 40 servers the replacement needs at least 40 MiB, which a peer sends before it is authenticated |
| Writing each name once, or compressing the archive | Keys are random and stay in memory, so the thief only needs a few times more directories |
| Allowing one key under two names | The thief then fills the directory instead, so it closes nothing |
| Omitting the thief's keys, and attaching an unverifiable event as rejected if another event names it as a parent | Streams, summaries and quotas assume a listed origin, and release 0.2 closes the link on such an event |

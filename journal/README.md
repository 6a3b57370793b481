# Journal

The journal records why Rollcall is built as it is. Its figures date from each entry; [docs/performance.md](../docs/performance.md) has the current ones.
An entry whose mechanism no longer exists says so in its first line, with "Superseded by" or "Superseded in part by". Each directory has an index, to which a new entry is added.

## Decisions

There is one file for each design decision or series of measurements, with the options that lost, their numbers and the wrong guesses.

| Area | Subjects |
| --- | --- |
| [roster](decisions/roster/README.md) | Rosters, rooms, the control graph and retention |
| [keys](decisions/keys/README.md) | Media keys and encrypted messages |
| [failures](decisions/failures/README.md) | Mirrors, several nodes, failover and overload |
| [interfaces](decisions/interfaces/README.md) | Connections, the API, tokens, the SDKs and the pages |
| [speed](decisions/speed/README.md) | Optimisations and records of measurements |
| [checking](decisions/checking/README.md) | The checker, the simulation and reviews |

[reports](reports/) holds the load generator's full reports of some runs.

## Bugs

There is one file for each bug: what found it, how it showed, its cause, its fix and its test. [One table](bugs/known-in-release-0.4.md) has the state of each bug that was known in release 0.4.

| Area | Subjects |
| --- | --- |
| [api](bugs/api/README.md) | The API, its streams and tokens |
| [commands](bugs/commands/README.md) | Commands, backups and configuration |
| [directory](bugs/directory/README.md) | The directory, server keys and duplicate servers |
| [federation](bugs/federation/README.md) | Replication and room exchange between servers |
| [keys](bugs/keys/README.md) | Media keys, and who receives them |
| [memberships](bugs/memberships/README.md) | Joins, leases, leaves and their order |
| [moderation](bugs/moderation/README.md) | Bans, kicks, locks, roles and the end of a call |
| [nodes](bugs/nodes/README.md) | Servers of several nodes |
| [overload](bugs/overload/README.md) | Overload and admission |
| [pages](bugs/pages/README.md) | The web pages |
| [recovery](bugs/recovery/README.md) | Disks, mirrors and restores |
| [retention](bugs/retention/README.md) | Attendance, expiry and erasure |
| [sdks](bugs/sdks/README.md) | The Go and TypeScript SDKs |
| [tests](bugs/tests/README.md) | Tests and the checker |
| [upgrades](bugs/upgrades/README.md) | Upgrades and older releases |

# After `replace-authority`, a server that the thief had added broke rooms and links

**Found by** a model tester, who followed the guide on four real servers.

**Symptom.** The authority signed the last file that it trusted. Servers then closed their links with `bad event signature` without end,
because honest events had been built on those of the thief's server, whose key was gone.

**Cause.** Everything assumes that a key never leaves the directory, and nothing enforced that across a change of authority.

**Fix.** `replace-authority --installed FILE` keeps the further servers of that file as revoked, and its further keys as retired. A server
keeps a copy of each directory that it installs in `data/`. It refuses to start with one that omits a key of that copy, and names the command.
So the steps of the old guide now end in that refusal, before any harm, and the tester's script stops there.

**Rejected.** Accepting events of an unlisted origin on a peer's word, or under the stolen authority's signature. One malicious server could
then invent any number of origins, each with its own quota.

**Cost.** The thief's keys go on verifying events, like any retired key. A directory that the previous release installed has no copy in
`data/` until the first start of this one.

**Tests.** `TestNewAuthorityKeepsTheThiefsKeysForVerificationOnly` in `internal/directory`, and
`TestRoomOfAThiefsServerSurvivesANewAuthority` in `test/`. A model reviewer found the second weaker than the tester's script. It now has that
script's four servers, the stay of the thief's user, the entry of an uninvolved server, and its checks of rosters and logs.

# A thief's directory could block the new authority's edits

**Found by** a model tester.

**How it showed.** As a lead, from the code. After `replace-authority --installed` with a file of version 2^63-1, the next edit failed, because TOML has no
greater integer.

**Cause.** The replacement takes the greatest version, so that links stay up while servers change to it.

**Fix.** It ignores a version above 2^62. A file that fills the limit of 2,000 servers, or of 100 retired keys, is [still
open](../test/known-issues/thief-fills-the-directory/README.md): the replacement must list every key that may have signed a stored event, and the previous
release refuses a file above those limits. Omitting some would bring back [the broken links](operator-replace-authority.md), unless the authority knew which
keys every server's events use.

Three further designs were examined, and none was built:

| Design | Why not |
| --- | --- |
| Higher limits for a new authority, in a signed field that no later edit may change | The thief can give each server another full directory, and one server several in a row. With 40 servers the replacement needs at least 40 MiB, which a peer sends before it is authenticated |
| Allowing one key under two names | The thief then fills the directory instead, so it closes nothing |
| Omitting the thief's keys, and attaching an unverifiable event as rejected if another event names it as a parent | It may work, and would also undo the thief's events. But streams, summaries and quotas assume a listed origin, and release 0.2 closes the link on such an event |

**Cost.** With such a version, a server that has changed has no link to one that still runs the thief's file.

**Test.** `TestNewAuthorityCanEditAfterAThiefsGreatestVersion` in `internal/directory`.

Superseded by [the migration of room version 2](../../decisions/roster/room-version-2-migration.md).

# An unban that a merge had undone was not repeated

**Found by** `TestRandomForksOfVersion2KeepTheLastDecisions`, in 2 of 1,000 seeds. Neither was run on real servers.

| Seed | The merge of version 2 | Effect | Cause |
| --- | --- | --- | --- |
| 385 | Restored a ban, after an unban and an invite | The user stayed banned | Only the last event was repeated, and a banned user cannot be invited |
| 455 | Restored a join, after a ban and an unban | The user was a member of a locked room again | The auth rules refuse the unban of a user who is not banned |

**Fix.** The unban is repeated ahead of what rested on it, whether or not the ban in force is a [repetition](repetition-overrides-later-decision.md). An unban whose ban is undone too is repeated as a kick, and counts as one until then.

**Test.** Both seeds always run. `-repetition-seeds` sets the number of others.

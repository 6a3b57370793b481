# `RemoveFromCall` accepted a user who had left the room

**Reported by** a model acting as tester, whose model expected `NOT_FOUND`. On real servers, the moderator's server left the room, a user in the call left it too, and the server entered again.
A removal directly after that entry succeeded in one of two tries. In four tries 1.5 or 3 s later, it failed as `NOT_FOUND`.

**Cause,** from the code. The server still holds the user's hidden entry until it has fetched the call's leave, and `checkRemovalTarget` accepts any user with an entry.

**No bug.** The answer was true: `ended_membership_count` was 0 and `is_known_user` false, for which the command line prints a warning. The user's next join was admitted.
Refusing would be worse. An entry can also be hidden by a ban that a heal then undoes, and only a removal that names the membership still holds afterwards.

# A voter without space for a copy of the store looked healthy

**Found by** a model acting as tester.

**How it showed.** A follower needed the leader's store, and failed to stage it about once a second. The check `nodes` was ok, and the loss of the other follower stopped the server.

**Cause.** The failure was only logged, and a voter counts as behind only from 2,500 entries.

**Fix.** The node reports the failure as its problem until it has installed a copy or appended entries. `node list` shows it, and `nodes` warns. It costs nothing.
The old store is not deleted to make room, since it may have the only copy of acknowledged entries.

**Test.** `TestLeaderListsANodeWithoutSpaceForACopy`.

# A server outside a room exports a stay without its end

**Found by** a model tester, without a fault. A server's last user left a room. Its `user export` later showed another server's user without `left_at`, although that user had hung up.

**Cause.** A server gets a room's call events only while one of its users is in the room.

**Decision.** The export is right: it lists the data that this server holds, and the user's own server has the whole stay. Sending it later leaves would tell a server outside the room, perhaps one whose
users were banned, when the others left. The manual was wrong, because it gave an empty `left_at` only two other meanings. It now names this one.

**Test.** None, since no behaviour changed.

# A suspended user still wrote events

**Found by** a model tester, on real servers.

**How it showed.** A suspended user sent 50 `Leave` messages with random keys. Each became a signed event on every server of the room.

**Cause.** A leave is recorded even without its join, which may be delayed. That path checked only that the user was in the room.

**Fix.** Without a live membership, the leave of a suspended user or a revoked device is a `LocalTombstone`, as for a user outside the room. It still stops a
delayed `Join` after a reinstatement. `Join` and the API already checked access, and `Update` needs a live membership, which a suspension ends.

**Cost.** None. Such a user can still write 64 local tombstones in 15 s, until its token expires and its connection closes.

**Test.** `TestLeaveOfASuspendedUserWithoutAMembershipWritesNoEvent`.

# Devices were sent the addition of a member that had left

**Found by** the developers in the simulation, who fixed it only for `WatchRosters`. A model tester showed it on real servers.

**How it showed.** A server was paused for 14 s just after it had sealed a remote join. On waking it added that member to its devices' rosters, 13 s after the leave (P3).

**Cause.** The edge wrote its replica however old that was. A slow fsync has the same effect.

**Fix.** While the core's last seal is over 4 s old, a write that would add a member waits (`edge/stale.go`). The next seal follows the catch-up, so it has the leave,
and the two changes cancel in the outbox.

**Cost.** Such a device's keys and keep-alive answers wait too. While every fsync takes over 4 s, a join therefore mutes its call, which before took about 6 s.
A pause between the check and the socket's write needed [another fix](paused-write-adds-a-leaver.md).

**Test.** `TestDeviceIsSentNoDepartedMemberAfterASlowCommit`.

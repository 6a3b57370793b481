Superseded by [one replay](../../decisions/failures/one-replay.md).

# A slow replay enforced a lifted ban after a concurrent or remote join

**Found by** a model developer, as the rest of [an earlier fix](late-replay-enforces-superseded-bans.md).

**How it showed.** In the core's tests, with the graph's resolution held for 6 s. A user whose ban the lost records lifted was removed, because another lost branch banned someone else. Another server's user was hidden in every case.

**Cause.** The server spared only its own join, and only if that descended from every earlier replayed event.

**Fix.** The join need not descend from a branch that can revoke no replayed event: joins, names, and member events about users who sent none. Another server's join counts if it directly follows this server's invite,
or its unban in a public room whose join rule the records do not set. This server has then lifted the ban itself, so a forged join gains nothing over a valid one.

**Cost.** The staged events are read three times instead of twice.

**What remains.** The other cases depend on whether another server's unban is authorised, or on which branch wins. That is the resolution, whose delay is the trigger. Sparing the user until
it ends would keep keys flowing to one who stays banned (`TestSlowLateReplayEnforcesABanWhoseUnbanIsRevoked`), and P4 outranks a kept membership.

**Tests.** `TestSlowLateReplayEnforcesNoLiftedBan` and `TestSlowLateReplayHidesNoRemoteUserWhomThisServerUnbanned`. No test on real processes has a graph that is this slow.

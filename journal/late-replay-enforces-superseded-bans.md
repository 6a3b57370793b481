# A late replay enforces bans and unbans that the same log reverses

**Found by** a model tester, on real processes. It is open.

**How it showed.** A mirror returned after `accept-loss`. Two users whose lost bans had been lifted were removed from their call. A banned user's `JoinRoom` was acknowledged for 0.05 s, with 2 MiB of log between the unban and the second ban.

**Cause.** `Engine.Replay` applies each room event at once, while the server answers requests.

**Not fixed.** No fix was attempted, for lack of time. [The deferral of access rules](late-replay-enforces-superseded-rules.md) does not cover the control graph. A room could refuse entries and defer removals until the replay ends.

**Test.** The expected failure [`late-replay-enforces-superseded-bans`](../test/known-issues/late-replay-enforces-superseded-bans).

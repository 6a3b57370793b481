# After a disk loss, a server listed a leaver whose home server had lost the leave too

**Found by** a model acting as tester, in seed 14 of `TestMultiDiskSchedules`, which had a waiver for it (K23). It was not shown on real processes.

**How it showed.** A member left while a third server was away. Its home server and the other holder of the leave were rolled back, and the latter listed the member again for 5 s (P3).

**Cause.** A forwarded renewal from before a server's start [is refused](lost-leave-of-a-peer.md), but only if the origin has sent no later one. The home server's partial renewals counted, although they except that very entry.

**Fix.** With evidence of its own loss, a server judges each unresumed entry by its own last renewal, and refuses it. The forwarder then hides the unresumed entries that have had no renewal for 5 s, so the two agree.

| Option | Why not |
| --- | --- |
| Refuse after every start | Two plain reboots would hide each member whose resume takes over 6 s (P6). So [that case remains](../../../test/known-issues/two-snapshots-return-a-leaver) |
| Only omit the entry, without a refusal | The two would disagree for up to 16 s if the home server starts later |

**Cost.** After a disk loss of one server beside a restart of another, a member of the latter that has not resumed 6 s after the first start is hidden as `ENTRY_EXPIRED` until it does.
A forwarder of release 0.4 ignores that refusal, and lists the member until the grace period ends.

**Tests.** `TestWipedServerListsNoLeaverWhoseHomeServerLostTheLeave`, and seed 14, which may no longer return a member.

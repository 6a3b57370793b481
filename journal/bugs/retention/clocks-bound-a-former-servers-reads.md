Superseded in part by [unconfirmed-dates](../../decisions/roster/unconfirmed-dates.md): the comparison of dates.

# Wall clocks decided which stays a former server could read

**Found by** model testers and a model developer, as gaps in [three](restore-omits-stays-of-left-rooms.md) [earlier](banned-server-fetches-later-stays.md) [fixes](future-dated-stay-truncates-a-restore.md).

**How it showed.** A restored server silently lacked stays of a room that it had left, if the exit's clock was behind, the exit was concurrent with them, or many future-dated stays preceded them (D3).
So it did, on real processes, if their origin's only mirror had a fast clock, which raised `confirmed_at_ms`.
A banned server fetched a cut-off server's later stays if the ban's clock was ahead (R10).

**Cause.** Control events name no call events, so peers ordered the two by date.

**Fix.** Each server stores a *read limit* for each peer and room: its positions in the call streams when that peer was last both linked and in the room. The peer could have fetched all of that, and it got
each of its events from some server in that state. The server that kicks or bans it uses its present positions. A server that recovers lost events in a room discards its limits there, since they may be too low.

| Rejected | Why |
| --- | --- |
| The positions when a peer learns of the exit | A cut-off peer has recorded later stays by then. |
| Positions in the exit event | They exceed its 8 KiB and its reserved quota, and show attendance to the leaver. With concurrent exits, no event is known to be the last. |
| Positions in the leaver's mirrored log | They are lost if its mirrors are down, and a peer cannot verify one whose event is erased. |

**Cost.** One row for each room and peer, which earlier releases ignore. A server that was unreachable before its own user left gets no stays from that time.
A cut link counts as up for 3 s, and events that were sent on it stay readable.

**Not covered.** A peer [without a limit](../../../test/known-issues/exit-without-a-read-limit) still compares dates. Serving nothing would lose every earlier exit's stays under correct clocks too.
In that comparison, an unban let a banned server's future-dated leave count up to the unban's date. The ban now caps it.

No rule can decide that case once every limit is gone. Take a stay on `b` that precedes a kick on `a`, whose clock is an hour behind. Then take the same kick under a right clock, and a stay an hour later on a `b` that is cut off. Both runs
can sign the same bytes, since the kick names no call event and the stay has the same control parents. D3 requires the stay in the first, and R10 forbids it in the second. Release 0.2 recorded nothing more, so the server withholds it and says so.
A restored peer [gets a lower bound from its mirrors](restored-peer-withholds-earlier-stays.md). That helps neither an upgraded peer nor a new one.

**Revoked servers.** A model developer found that the limits lost a stay, under correct clocks, if only a since revoked server had sent it to the former server. In a room that a revoked server
was ever in, a peer now also serves what the dates allow beyond the limit. There, a ban whose clock was ahead reveals a cut-off server's later stays again.

**Refusal.** That omission was silent. Such a peer now names the streams that it ends only for a date. While a restored server lacks their next events, its exports and that room's history fail with the peer and the room.
A stay that truly followed the exit, on a cut-off server, causes that too, and so can a hostile peer until it is revoked. It ends when another peer supplies the events, or a user joins the room again.

**Tests.** `TestExportFailsWhilePeersWithholdStaysByDate`, `internal/core/replication_former_servers_test.go`, `test/recovery_test.go` and `TestUnbanDoesNotExtendTheReadFilter`.

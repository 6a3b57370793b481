# One state machine decides whether a room is complete enough

**Problem.** Release 0.3 had eight separate waits for a room's events, and each request selected its own subset. Four faults came from
that, and from reading a timeout as "nothing is missing":

| Fault | Cause |
| --- | --- |
| After a second short pause, a request missed what other servers did during it | One wait served the whole server, so a second one would have starved requests, and none began |
| After a pause, a new `WatchRosters` stream added the leavers of a peer that was starting | Streams did not wait, and a linked peer had the 2 s of an unreachable one |
| A lock whose reversal came 8 s later, or after a restart, ended a device for good | The timeout made the refusal final, and the wait was only in memory |
| A series of failovers held `EndCall` for 22 s while a peer was down | Each leader awaited that peer again |

**Decision.** Package `core/roomsync` has the pending reasons of a room, their deadlines, and one table of what each blocks. Its verdict is to proceed, to
wait, or to fail with a retryable error. A deadline never causes a final refusal, or adds a member, while events are known to be missing.

- *Each request has its own barrier.* A participant must have sent a summary or renewal dated after the request's arrival, or after the last outage if
  that is earlier. A later outage cannot move that, so no list of outages is kept.
- *A peer's timeout counts only the time for which this server ran.* It is 2 s without a link and 6 s with one, and the store has it.
- *An unfinished backlog with a restriction is durable.* It lasts until its sender has named the rest, or renewed behind its last restriction, and any server has supplied that rest. Until then a dropped or kicked device gets
  `LEASE_EXPIRED`, and its rejoin `UNAVAILABLE`.

**Options that failed.** The first two were built. The others were refuted by reading the code and the known tests.

- *Write the silences whenever they change.* With fsyncs of 2.5 s, those writes kept a new leader's commits busy, and `TestSlowDisksElectALeaderAndKeepTheCall` failed in 10 of 30 runs
  instead of none. They now stop for 10 s after a slow commit.
- *Store a marker for every backlog.* Its deletion is one more mirrored record after each failover of a peer, and the same test still failed in 4 of 60 runs. Only a backlog with a restriction has one now.
- *Store when the peer fell silent, and count from that reading.* The server's own downtime then counts as the peer's silence. After two crashes, a healthy peer
  with a new ban is not awaited. So the store has durations. A run discards them if they are over 10 s old, or if the machine has rebooted, since the elapsed clock omits that downtime.
- *Take only named events as "known to be missing".* In both tests of the reversed lock nothing is named: the unlock waits in the link's queue, and the only
  evidence is that the sender's renewals are old.

**Cost in availability.**

- After a start, a failover or a pause, joins, roster reads and changes that may grant access wait for the peers. That is up to 1 s after a short pause, 2 s for a peer that has just become
  unreachable, and 6 s for one that is starting. Bans, kicks, locks, leaves and resumes do not wait for it.
- If a server with a moderator dies within a backlog, users whom the fetched part excludes get `UNAVAILABLE` instead of `FORBIDDEN` until it returns or is revoked.
- After a load or an outage, joins fail as `UNAVAILABLE` while the fetch of such a server's control events lasts beyond 8 s.
- A peer that returns during an outage of under 10 s, after it had timed out, is not awaited until its first message.
- While a peer is silent, the server writes one row every 3 s.

**What stays final.** A restriction whose reversal no reachable server has, or has named. That equals a restriction that stands. And once a link is lost
or a peer has timed out, joins that the present state allows are admitted, as in any cut.

**Tests.** The table tests and two random tests of `core/roomsync`. In the simulation, without the change, `TestRepeatedPauseSchedules` failed on 11 of 24 seeds and
`TestLongBacklogSchedules` on 6 of 24. A first version of the latter let the guest join before the unlock was written. The rules then drop that join for good, so it failed with the change too.

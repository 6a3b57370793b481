# Review of the speed work, the SFU gateway and sealed messages

A model that wrote none of this code tried to refute it, mostly by reading. Each regression test failed without its fix.

## Faults

| Fault | Evidence | Fix |
| --- | --- | --- |
| Nodes exchanged only their own keep-alives. In a long series of failovers, a voter that could not reach one node hid that node's live members, also on other servers (P6) | 12 of 12 simulated runs | If a node does not answer, a voter fetches one other voter's whole table in that round. The cost stays linear in the nodes' count, and is unmeasured on a large server |
| The lapse report for one dead server held all 32 relayed paths for up to 15 s, so none reached a server behind a relay (P2) | 40 servers | Each report has one more path of its own |
| The gateway checked only the query for `publish`, and passed a multipart body on to LiveKit, which reads parameters from it too | LiveKit accepted the upgrade | It refuses a request with a body |

The limit of a silent device at a peer of release 0.3 is [an open issue](../failures/lapsed-leases.md#beside-release-03) again. The arguments for a blocked device and for an update under a snapshot hold.

**A wrong turn.** The first fix shared its fetch through `sync.OnceFunc`, whose mutex stops the simulation's virtual time.

## Not refuted

| Subject | Why it holds |
| --- | --- |
| Deferred insertion of a batch | Each read, write, sync and checkpoint inserts it first. The row cache reads past it, but has its rows pinned. A leader's view closes only after its run |
| Preloaded read limits and users' rooms | Nothing writes to an unadopted room, and replication caches each later limit |
| `is_unsolicited` | Every keep-alive gets an unmarked answer. A device redials only where it would in a quiet call |
| Expiry of forwarded renewals, deferred resumes | The forwarder repeats a renewal every 2 s. A deferred resume extends its lease before it waits |
| Comparison of changed streams | A new link has a whole summary. Offers beyond 256 are dropped unasked, but an origin that wrote in 600 runs used 64 streams, so five would have to lose their pushes at once |
| The added step in `TestFederationMovesToRoomVersion4BesideThePreviousRelease` | It removes no assertion, only an overlap of two restarts that the catch-up allowance covers |
| A leaver's 5.5 s | They begin at the removal, which follows its last frame |
| LiveKit's key indexes | No key above step 9 is exported, and a key whose decryption ends is overwritten |
| Sealed messages | Keys are for one direction of one pair, a private key never outlives its sequence counter, and the nonce separates the three uses. Both edges check a moderator |
| Tickets | One algorithm, type and audience. The room's URL gets a ticket only for itself, and a membership's user must match |

## Changed tests

These keep their assertions: the key ring's retention scenario and transcripts, which now pin both sides of 5.5 s; the hold of 5,005 ms; the wait for a previous speaker's role; and the test servers that answer probes apart from writes.
The simulation no longer delays an fsync that rotates a log or meets a large write. That narrows its slow disks, but those cases deadlocked before.

## Doubts

- A holder of a bucket key, helped by a server, can give a receiver a wrong key, which the sender's own record then replaces. LiveKit's slots compare only the key index, so they keep the wrong one for that generation.
- A server of over 130,000 leases looks for lapses only every 2 s, and then fetches whole tables. That leaves P2 under 3 s for the report.

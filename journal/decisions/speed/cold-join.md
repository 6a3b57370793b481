# The round trips of a cold join

[A later entry](../keys/joiner-cpu-time.md) vectorises the agreements after all.

## Problem

The hall's p99 is a server's first join, or a join that meets a long round of writes. Both were traced in the simulation, where CPU time is free, with 25 linked servers,
a round trip of 40 to 50 ms, and fsyncs of 1 ms. Times below are in server round trips from the `Join`.

| Step of a server's first join | Before | With an introduction |
| --- | --- | --- |
| The creator's server has the request | 0.5 | 0.5 |
| The newcomer has the graph, and commits the entry | 1 | 1 |
| The other servers have that entry | 1.5 | 1.5 |
| The newcomer has their entries | 2 | 1.5 |
| The joiner has every key | 2 | 2 |
| Every member has the joiner's key | 2.5 | 2 |
| The same for two servers that enter together | 3.5 | 2.5 |

The last row was unexpected. Neither server is in the graph that the other fetches, and 6 of 24 first joins met that case.

## Introductions

The server that admits a newcomer tells the others, which answer as if they had been asked. Each checks the user against its own state, so an introduction grants nothing that a request would not.
For the hall's first 167 joins, the slowest fell from 178 to 130 ms. The 20th slowest, which is the p99 of 2,000, fell from 127 to 106 ms.

The newcomer's own request crosses the entries, so they come twice. Skipping the second answer would be wrong whenever the first overtakes the room's creation. A server with over 256
entries therefore ignores introductions; by calculation, verifying them twice costs more than the half round trip.

**Forwarding all entries with the bootstrap** was rejected without building it. A forwarded renewal confirms nobody for keys, so the joiner could agree keys sooner and still not send its own.

## Rounds

Urgent rounds were 32 ms apart in a call of 2,000, and a join waited for the slowest of 25 servers. An [earlier entry](join-latency.md#not-changed) rejected rounds by a server's own devices, because
the largest server sets the p99. Its interval is only 8 ms, though. The real obstacle is a storm, in which 25 servers would each write at the rate that was meant for the whole call.

So only entries, which begin a round trip, get the short interval, and only while a call gains under two members in each long one. The joiner's key has half a round trip of slack, and goes with the next round.
For 300 joins at 33 a second into a call of 1,700 with a fifth of senders, simulated:

| Rounds | p50, ms | p99, ms | Device writes a second, at the end |
| --- | --- | --- | --- |
| By the call's size | 81 | 93 | 25,000 |
| Short for entries | 61 | 68 | 29,500 |

## Together, on processes

A call of 150 fills on 12 linked servers in 8 s, on three cores. These are the p99 in ms of three seeds, run in turns. The third run of 0.3 had a generator lag of 22 ms at p99, and so no figure.
The later version also has the other changes of its release.

| Release 0.3 | Cold | From a lobby |
| --- | --- | --- |
| 144, 149 | 128, 122, 130 | 76, 77, 75 |

## Not changed

- **The wait after loading an idle room** is one round trip, in which the server learns of bans that it missed. It hits only the first joiner of an empty call, who needs no keys. A [lobby](../interfaces/lobby.md) hides it.
- **A room ID in the upgrade request** would hide a bootstrap behind one device round trip. A bootstrap needs an authenticated user, and a browser could send its token only in the URL or
  the subprotocol, which proxies log. The device's five round trips remain without a lobby.
- **Agreeing keys in parts, in Go.** In a hall the bundle is ready before the members' keys arrive, so no figure would move. Parts must also be whole origins, because a report covers an origin, and only the poll
  that draws a generation can enrol buckets. The TypeScript SDK serves the senders of waiting frames first. Slow start on a phone's uplink was not measured.
- **Vectorised X25519.** Agreements are 42% of a load generator's CPU time in a filling hall, but half of them are single ones, which no vector helps. Generators used 3.3 of 8 cores on separate machines.

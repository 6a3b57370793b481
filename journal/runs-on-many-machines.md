# Runs of the large server and large calls on many machines

One machine of 32 cores cannot judge `peak` or `big-city`: its generator lags by seconds. Each run below answers a question that such a
machine has left open. The machines are virtual, have 8 cores, and are joined by tunnels that use those cores. Their processors differ by
up to a factor of 2.

## Where do the server cores of `peak` go?

A tenth of `peak`'s meetings on one machine costs 1.3 cores, and 40 idle servers 1.0. Neither shows the halls' share, nor which joins set
the p99 when 40 servers are linked. So the first run profiles every server of the whole scenario, before the changes to keys and joins.

That run has no figure. Its start left only 13 s for the rooms, so nine load hosts never began, and a quarter of the meetings and one hall were
missing. The rest took 10.5 cores: 26% system calls, 20% the scheduler's wake-ups, 6% the event loop and 4% garbage collection. By layer, the
devices' reads and answers took 22%, and the links 20%. The hall's p99 of 1.8 s came from load machines whose hosts took over half of their CPU time.

## Does `big-city` survive its failovers?

One machine holds the devices of its largest server, but not also two halls on 25 servers, nor the packets of a real network. The question is
what remains once a takeover is lazy, keys bypass the leader, and devices notice a silent node.

# Runs of the large server and large calls on many machines

One machine of 32 cores cannot judge `peak` or `big-city`: its generator lags by seconds. Each run below answers a question that such a
machine has left open. The machines are virtual, have 8 cores, and are joined by tunnels that use those cores. Their processors differ by
up to a factor of 2.

## Where do the server cores of `peak` go?

A tenth of `peak`'s meetings on one machine costs 1.3 cores, and 40 idle servers 1.0. Neither shows the halls' share, nor which joins set
the p99 when 40 servers are linked. So the first run profiles every server of the whole scenario, before the changes to keys and joins.

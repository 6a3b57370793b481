# The recovery of a large server

## The questions

One machine of 32 cores cannot hold the 200,000 devices of `city-cut` and `city-restarts`, nor the ten nodes of `site-loss` with their devices. A scaled run has other bottlenecks:
its nodes share their cores with the generator, and its packets cost nothing.

1. Where does the time go when 47,000 devices rejoin, when all five nodes restart, and when a leader adopts 15,000 rooms, now that keep-alives pass the joins?
2. Do the changes that were made on one machine carry over, beside release 0.4 on the same machines?

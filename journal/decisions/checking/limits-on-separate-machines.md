# The limits on separate machines

## The questions

One machine of 32 cores cannot hold 200,000 devices, and a scaled run has other bottlenecks.

1. Do `peak-faults`, and `peak` with the federation split into halves for 70 s, keep every promise?
2. Does the call of 20,000 in `address-faults` survive its faults, once the checker keeps up?
3. Are `city-cut` and `city-restarts` free of violations on two new seeds each, under the checker without its excuses?

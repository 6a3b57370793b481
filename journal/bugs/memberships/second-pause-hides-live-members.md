# A second long pause hid live members from the devices

**Found by** a model acting as tester, on real processes, in the review of [the fix for a series of pauses](pauses-keep-a-silent-member-on-devices.md).

**How it showed.** A server was paused for 50 s, ran for 50 ms, and was paused for 10 s. Its eight live devices then dropped each other with `ENTRY_EXPIRED` until each had resumed (P6). The build before that fix dropped none.

**Cause.** The members became absent in the short run, and the second pause alone made that absence 9 s long.

**Fix.** One stall adds at most 4 s to an absence. After the second pause, a device has the rest of P6's 5 s to resume.

**Cost.** In the simulation, with 0.5 s between the pauses, the devices drop a silent member at the same time as before for pauses of 2 to 20 s. With pauses of 30 s they keep it for one more pause, which is 0.5 s of running time.
A live device that has not resumed after a third or fourth long pause is still hidden until it has: the server cannot tell it from a silent one (P2).

**Test.** `TestSecondLongPauseHidesNoLiveMember`.

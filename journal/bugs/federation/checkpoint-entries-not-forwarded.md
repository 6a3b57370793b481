# Members from a checkpoint could not be passed on

**Found by** a model tester, on three real servers. b got a member by a checkpoint, and the origin died before b had the history below it. c then entered through b. For 35 s b showed the member, and c did not.

**Cause.** A forwarded renewal applies once the receiver has the forwarder's events, but a server can serve a stream only up to its first gap.

**Fix.** If a peer asks for that origin's renewals, the origin has been silent for 5 s, and no other server offers its history, the server lets those members expire at once. They return with the origin's next renewal.

**Rejected.** Passing the entries on would be a checkpoint from a third server, which could hide a leave with it, or set a position that the origin can never match.

**Cost.** In that case an unreachable server's members leave the roster after 5 to 7 s instead of 35 s.

**Test.** `TestServersAgreeOnADeadOriginWhoseHistoryNobodyHas` in `internal/core`.

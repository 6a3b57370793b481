# A restored peer withheld stays that a former server had read

**Found by** a model developer, as a gap in [the read limits](clocks-bound-a-former-servers-reads.md).

**How it showed.** On real processes, a stay was dated 8 hours ahead, and a server was then kicked. Its only peer lost its disk, and later so did that server. Its exports failed from then on (D3).

**Cause.** The read limit was only on the peer's disk.

**Fix.** At an exit, a server logs the streams of the limit that have advanced since it last did so. Without a limit, it serves those events first, and then what the dates allow.

**Rejected, by reasoning.** Restoring the limit itself. The log may lack a later return of that server, and a limit that is too low omits stays silently. So an exit whose clock was ahead
[still reveals later stays](../../../test/known-issues/exit-without-a-read-limit) through a restored peer.

**Cost.** For each exit of a server, each peer stores and logs about 50 bytes for each call stream that has advanced, and keeps them for good. Earlier releases ignore the rows and the field.

**Test.** `TestRestoredPeerServesTheEarlierStaysOfALeftRoomDespiteAWrongClock`.

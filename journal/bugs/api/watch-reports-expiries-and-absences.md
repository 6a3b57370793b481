# `WatchRosters` reported live members as expired, and a silent one as absent

**Reported by** a model acting as tester, whose checker flagged both. Neither of the first two is a bug.

**Live members expired,** in two runs. In the one whose record was kept, a ban of the watching server's user was acknowledged at 48.795 s, and that server reported the call's four other members as `ENTRY_EXPIRED` at 48.80 s.
The room had no moderator of that server. A repetition of the other run had one such report, at the kick of the watching server's user. A server whose last user leaves a room stops following it,
and [the manual](../../../docs/api.md#connecting-an-sfu) states this report. The checker took a server to stay in a room for good.

**A member stayed in `absent_members`.** Its last keep-alive was at 65 s, and its server crashed at 79 s, before the lease fired. Seven more crashes followed until 109 s, and the server was never ready for 5 s between them.
It was ready again at 114 s, and reported the leave at 120 s. P6 keeps a membership whose device can reach the server within 5 s of its return, so the server could not end it in those runs.
No server's stream added the member after the first of those crashes, so P2 held. Reporting a leave earlier would make an SFU disconnect a live device that has yet to resume.

**A later report was a bug.** After a disk loss with 2,000 devices, a stream opened 8 s after the start, named about 640 members as absent, and at 9.1 s reported about 530 of them as `ENTRY_EXPIRED`, although they resumed within 5 s.
The devices' rosters hide an absent member after 9 s, and the stream passed that removal on although it had never listed the member. It now omits such an expiry (`TestWatchReportsNoExpiryOfAnAbsentMemberThatItNeverListed`).

That stream had also opened before the grace period ended. I first took its 8 s for the timeout of a lost join. It was 35 s after the only renewal that the peers had got, since they shared no room.
They returned that date, so the server took all its entries for expired, and `GetRoster` omitted the unresumed members instead of waiting. A peer now returns a renewal only while it has an entry of that server
(`TestOldRenewalOfAnIdlePeerExpiresNoMember`). One of release 0.3 still returns any.

A stream that opened while the room was loading also gave `ENTRY_EXPIRED` for the leave of an own member that no roster had shown. It now reads the stored leave (`TestWatchReportsTheLeaveOfAnOwnMemberOfALoadingRoom`).

**A stream that began too late.** In a run of `peak-faults`, a wiped server with 11,500 devices began its streams 10.7 s after its start, against P3's 10 s: 1,822 violations. They waited for the grace period, which its resumes had extended.
They now wait for its first 9 s only, and name the rest as absent (`TestWatchBeginsInTimeWhileResumesExtendTheGracePeriodOfARestore`). The resumes were slow because the packet budget had fallen to 5,760 a second at the start; that is untraced.

# A ban in an idle room never reached the banned user's server

**Found by** a model tester, on real servers without a fault. After 100 s without use, a ban of a server's last member was acknowledged, and that server went on serving the user.

**Cause.** The ban was pushed only if this server was already pushing to the peer. A room that the request had just loaded pushed to nobody, and the ban then released the link. The peer answered its next
request from the stored copy, and asked its peers only afterwards.

**Fix.** Each side has one, which matters beside a server of the previous release. With the banned user's server on that release, all five rooms of the script pass. With the banning server on it, four do: a
room that stays loaded on the other server learns of the ban only at its next load or link.

- A server that sees another stop being a participant awaits its watermarks, and sends it the control events that they lack (`replication/former.go`).
- After a load, requests, joins and other servers' bootstraps wait until the participants have stated their watermarks, and their control events have arrived (`replication/catch_up.go`).

**Cost.** The first request in an idle room with other servers takes a round trip more, a handshake if there is no link, and up to one tick. It takes 2 s if one of them is down, and is then answered from the local copy, as
in any partition. A server that leaves a room exchanges summaries with each participant.

**Leads.**

- *A stale `FORBIDDEN` during a bootstrap* was real: an idle room judged the guest before it had heard its peers. It now waits (`TestIdleRoomJudgesAnInviteeAfterHearingItsPeers`). A participant that is cut off from
  the inviter's server still refuses, as it does for its own users. Asking further servers after a refusal would let a server that lacks a lock overrule one that has it.
- *An answer of over 2 MiB* was real for a former server, which could not fetch the rest. It may now fetch control streams (`TestFormerServerFetchesTheRestOfATruncatedAnswer`).

**Tests.** `TestBanInAnIdleRoomReachesTheBannedUsersServer` and `TestFirstRequestInAnIdleRoomWaitsForItsPeers` in `internal/core`.

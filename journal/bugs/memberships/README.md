# Bugs: joins, leases, leaves and their order

- [Two steps of a device's clock ended its reload as `REPLACED`](clock-steps-refuse-a-reload.md)
- [The later of two concurrent removals forbade no rejoin](concurrent-removals-spare-a-rejoin.md)
- [A delayed first join undid a kick, and restarted an ended call](delayed-first-join.md)
- [A delayed join undid the hang-up of a later one](delayed-join-undoes-a-later-hang-up.md)
- [A reload's delayed rejoin undid another tab's join and hang-up](delayed-reload-undoes-a-hang-up.md)
- [An earlier leave of the room refused the rejoin of a lost membership](earlier-leave-refuses-a-rejoin.md)
- [An end of the call from before a user's first join ended his rejoin](earlier-removal-ends-a-rejoin.md)
- [A false rejoin skipped the token's expiry](false-rejoin-skips-token-expiry.md)
- [A heal spared a delayed first join after a second end, or a restart](heal-spares-a-delayed-join.md)
- [A device's earlier join replaced its later one](join-order-after-restart.md)
- [A rejoin survived a kick that a peer returned late](late-kick-spares-a-rejoin.md)
- [A late repetition refused the rejoin of a later membership](late-repeated-end-refuses-a-rejoin.md)
- [An online device got `LEASE_EXPIRED`](lease-expired-for-an-online-device.md)
- [A leave behind a join got a final refusal](leave-refused-behind-a-join.md)
- [A lobby could join a call after its token had expired](lobby-joins-after-token-expiry.md)
- [After the loss of a join, its rejoin was wrongly admitted or refused](lost-join-misorders-a-rejoin.md)
- [A server that had lost a peer's leave listed the member again](lost-leave-of-a-peer.md)
- [Two lost memberships, and one return, that stay](memberships-that-cannot-be-kept.md)
- [A node that missed a suspension let an expired token rejoin](missed-denial-keeps-a-rejoin.md)
- [One device's health checks kept every silent device after a restart](probe-keeps-other-silent-devices.md)
- [Connections above an account's limit keep a silent device after a restart](refused-lobby-keeps-a-silent-device.md)
- [A rejoin undid the end of a call after its Expiry was lost](rejoin-after-a-lost-expiry.md)
- [An expired device rejoins after a suspension that was lifted](rejoin-after-a-reinstatement.md)
- [One invariant for automatic rejoins](rejoin-invariant.md)
- [An automatic rejoin undid the end of a call, or a removal](rejoin-undoes-removal.md)
- [A reload during a reload's join lost a removal](reload-chain-loses-removal.md)
- [A reload restarted a call that was ended during it](reload-restarts-ended-call.md)
- [A device whose lease had fired could not be removed](removal-misses-an-expired-device.md)
- [`RemoveFromCall` accepted a user who had left the room](removal-of-a-departed-user.md)
- [The repetition of an end of a call ended later rejoins](repeated-end-call-ejects-a-rejoin.md)
- [A repeated room join forbade a device's automatic rejoin](repeated-join-refuses-rejoin.md)
- [A delayed join undid a ban that arrived together with its unban](replaced-kick-admits-delayed-join.md)
- [A lost removal that a device reported was undone by the automatic rejoin](reported-removal-undone-by-a-rejoin.md)
- [A restart with a wrong clock misdated an earlier removal](restart-misdates-an-earlier-removal.md)
- [A revoked end of a call ended later rejoins](revoked-call-end-ends-rejoins.md)
- [A server whose first join arrived already revoked was never told](revoked-first-join-not-told.md)
- [Rosters differed for 30 s after a revocation and a restart](revoked-members-after-restart.md)
- [`EndCall` counted the expired members of a revoked server](revoked-members-counted.md)
- [A kicked membership returned briefly when its user joined again at once](room-rejoin-revives-a-kicked-membership.md)
- [A membership returned after its user had left the room and joined it again](room-rejoin-revives-a-membership.md)
- [A second removal admitted a delayed first join](second-removal-admits-a-delayed-join.md)
- [A second removal undid that of another device](second-removal-readmits-device.md)
- [A series of pauses or restarts kept a silent device, and expired live ones](silent-device-in-a-fault-loop.md)
- [A join from a slow lobby was refused as `REPLACED`](slow-lobby-join-is-replaced.md)
- [A reloaded page did not say that a moderator had removed its user](slow-reload-hides-a-removal.md)
- [A corrected clock misordered a delayed join for 30 s](stale-clock-offset-misorders-a-join.md)
- [A suspended user still wrote events](suspended-user-wrote-leaves.md)
- [A clock error of 4 s let a delayed join undo the end of a call](wrong-clock-misorders-a-delayed-join.md)
- [A server that entered a room after a crash disagreed on the roster](entering-server-lacks-members.md)
- [A joiner that moved to another node lacked a cut-off server's members for over 10 s](moved-joiner-lacks-cut-off-members.md)
- [A crash loop with a storm of resumes in each run kept silent devices](storms-keep-a-silent-device.md)
- [Servers disagreed on the members of a peer that renewed only its other rooms](renewals-omit-a-loading-room.md)
- [After a disk loss, a server listed a leaver whose home server had lost the leave too](wiped-peer-lists-a-lost-leaver.md)
- [A series of pauses kept a silent member on the devices of its server](pauses-keep-a-silent-member-on-devices.md)
- [A second long pause hid live members from the devices](second-pause-hides-live-members.md)

# Bugs: bans, kicks, locks, roles and the end of a call

- [An admission worked again after the event that ended it was revoked](revoked-ending-returns-an-admission.md)
- [An admitted account could not be kicked, leave, moderate or own the room](admitted-account-is-no-member.md)
- [An admitted guest was refused after its server had left the room](admitted-guest-refused-after-an-exit.md)
- [A restart during an interrupted fetch made a new invite ineffective](adopted-marker-refuses-a-new-invite.md)
- [A banned moderator lifted a guest's ban and a silence](banned-moderator-lifts-a-restriction.md)
- [A concurrently banned moderator's promotion stays](banned-moderators-promotion-stays.md)
- [After a short pause, `EndCall` never returned](call-end-hangs-after-a-pause.md)
- [After a failover or a short pause, the end of a call missed an earlier joiner](call-end-misses-a-join-of-an-outage.md)
- [A declined, answered or erased invitation or ring was listed again](closed-notice-returns.md)
- [An acknowledged ban or demotion was dropped because somebody else joined](core-ban-dropped-by-join.md)
- [An invite could not be declined](core-decline-invite.md)
- [`EndCall` just after an entry ended only some memberships](core-end-call-after-entry.md)
- [A ban in an idle room never reached the banned user's server](core-idle-ban-not-sent.md)
- [An acknowledged lock or end of a call lost to the event that it replaced](core-lock-reverted.md)
- [Declining an invitation ejected an attendee](decline-ejects-an-attendee.md)
- [A kicked moderator's acts outlived its revoked return](dropped-join-keeps-moderation.md)
- [A silence that overtook a revoked promotion never applied](early-silence-never-applies.md)
- [An invitation outlasted its withdrawal or revocation](ended-invite-stays-listed.md)
- [A server that entered a room lacked the stage](entering-server-lacks-grants.md)
- [An erasure lifted a guest's ban and a silence](erasure-lifts-a-restriction.md)
- [`WatchEvents` omitted guests' bans and silences](event-stream-omits-restrictions.md)
- [A membership returned after a final reason](final-reason-is-withdrawn.md)
- [A former server's first decline was refused in a room of version 2](former-server-cannot-decline.md)
- [One grant used up a room's stamps](grant-exhausts-the-stamps.md)
- [One moderator's grants blocked the stage for a day](grants-block-the-stage.md)
- [A lock, an unlock or the end of a call was undone in a busy room](history-setting-reverted.md)
- [A kick and its target's join in one batch ended no membership](kick-and-join-in-one-batch.md)
- [A kick that is revoked during a catch-up hides nobody for good](kick-revoked-during-a-catch-up.md)
- [A kick undoes its target's earlier invite in a fork](kick-undoes-an-earlier-invite.md)
- [Changing `guest_rule` to `knock` ejected the guests in the call](knock-rule-ejects-guests.md)
- [A silence ended without the level to end it](levels-end-a-silence.md)
- [A device that a lifted ban had removed was told of a kick](lifted-ban-reported-as-a-kick.md)
- [A lifted ban of a guest was enforced again](lifted-guest-ban-is-replayed.md)
- [A ban was lost if one cut spanned its sender's promotion and demotion](lost-ban-of-a-temporary-moderator.md)
- [A lost kick was not repeated if an invite had followed it](lost-kick-not-repeated-before-invite.md)
- [An update that returned after a disk loss undid a later one](lost-update-undoes-a-later-one.md)
- [A new restriction was taken for a repetition, and succeeded without an effect](new-restriction-taken-for-a-repetition.md)
- [A repeated restriction missed what another server had changed behind a cut](repetition-misses-an-unseen-change.md)
- [A restart repeated an old kick, and ejected a member who had been invited back](old-kick-repeated-after-invite.md)
- [An interrupted fetch admitted another server's banned user](partial-fetch-admits-a-banned-guest.md)
- [A server of release 0.4 that entered a call never listed an unbanned guest](previous-release-hides-an-unbanned-guest.md)
- [A server of release 0.4 disagreed on a silence that a demotion had restored](previous-release-keeps-a-lifting.md)
- [A promotion returned the floor and the link that a demotion had ended](promotion-returns-a-floor-and-a-link.md)
- [A concurrent promotion undoes a ban from before the fork](promotion-undoes-an-old-ban.md)
- [A refused request made an attendee a member](refused-request-makes-a-member.md)
- [A removal after a revoked one missed an expired device](removal-reuses-a-revoked-marker.md)
- [An acknowledged level lost to a concurrent promotion if it equalled the local value](repeated-demotion-loses.md)
- [The repetition of an end of a call refused a later join](repeated-end-call-refuses-a-pending-join.md)
- [Servers repeated revoked events, and forgot to repeat a lock](repetition-from-transient-state.md)
- [A repetition overrode a later acknowledged decision](repetition-overrides-later-decision.md)
- [Two servers' repetitions undid each other without end](repetitions-undo-each-other.md)
- [A fork undoes the ban of a moderator who then resigned](resignation-undoes-a-ban.md)
- [A restore lifted a guest's ban and a silence](restore-lifts-a-restriction.md)
- [A lock that was already reversed ended a joiner's membership during a heal](reversed-lock-ejects-during-heal.md)
- [A removed guest joined again without a knock](reversed-setting-returns-an-admission.md)
- [A part of a fetched backlog admitted a banned user](reversed-unban-admits-during-a-fetch.md)
- [A user whose ban awaited its repetition was served as a member](reverted-ban-target-moderates.md)
- [A lock had no effect during a join storm, or while its server was down](reverted-lock-admits-users.md)
- [An unban that a merge had undone was not repeated](reverted-unban-is-not-repeated.md)
- [A lock dropped an invited user's join, and two promotions a valid ban](revocation-ignores-concurrent-grants.md)
- [A ring was reported as delivered and never shown](ring-hidden-after-a-decline.md)
- [A guest joined just after its refusal](second-decision-overwrites-a-refusal.md)
- [A second end of the call returned a member to a third server's roster](second-end-call-returns-a-member.md)
- [After an outage of all servers, they disagreed on a timed floor](servers-disagree-on-a-timed-floor.md)
- [The next speaker was a silenced user](silenced-hand-gets-the-floor.md)
- [Two restarts made an earlier end of the call refuse a rejoin](two-restarts-revive-an-earlier-call-end.md)
- [A timed floor outlasted its duration on a server that had just entered](unconfirmed-entry-stops-the-floor-timer.md)
- [The server believed what a Join claimed](unverified-join-claims.md)
- [A device that was updated after its server's lock ended at the next start](update-after-a-lock-ends-at-a-restart.md)
- [An update failed for good during a removal that was then undone](update-fails-during-a-provisional-removal.md)
- [A wrong wall clock returned or deleted links and admissions](wall-clock-decides-links-and-admissions.md)
- [A second withdrawal returned an earlier invitation](second-withdrawal-returns-an-invitation.md)
- [A server of release 0.4 returned a floor that had ended on the others](previous-release-returns-a-floor.md)
- [An admitted account could not leave before its server had the room](admitted-account-cannot-leave-before-entering.md)
- [A lock compared stored departures with the wrong wall clock](lock-trusts-another-clock.md)
- [An earlier floor from a fast clock outlasted a silence](earlier-floor-outlasts-a-silence.md)
- [A repeated restriction succeeded although a cut-off server had lifted it](repetition-succeeds-despite-a-lifting.md)
- [A repeated removal was refused because it had taken effect](repetition-is-refused-for-its-own-effect.md)
- [After an outage, a ring was reported as delivered and never shown](ring-lost-after-an-outage.md)
- [After an outage, the chair's list lacked a raised hand](hand-list-stale-after-an-outage.md)
- [The repair of a restriction ended a later floor](repair-ends-a-later-floor.md)

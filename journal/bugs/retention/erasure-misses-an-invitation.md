# An erasure missed an undelivered invitation, and was confirmed before another was deleted

**Found by** a model, and kept as a known issue with a test.

**How it showed.** An invitation that a cut had delayed was listed after its user's erasure. And an inviter's server confirmed an erasure while it still stored an invitation, if its purge ended before its next page of notices was acknowledged.

**Cause.** The user's server took every notice that it did not have for a later one. The inviter's server learns only from an acknowledgement which notices an erasure covers, and its confirmation did not wait for that.

**Fix.** A notice has a lower bound of its age, by its announcer's elapsed clock. The user's server closes one that is older than the erasure.
An announcer that stores a notice for the user confirms only once all its changes are acknowledged. It already stores whether they are, so that holds through a restart.

**Cost.** About 10 bytes for each invitation, and up to a round trip for a confirmation. An undelivered invitation is still listed if its announcer ran release 0.4,
or if a downtime that nobody has measured hides the order. Closing those would lose invitations that follow the erasure.

**Second fix.** The date was in the notice, which a replay derives anew, so a disk loss of the inviter's server lost it. It is now beside the invite's event, as for a removal, and the log keeps it.
A lead: an erasure that is the last write before an unmeasured reboot counts as following it, and so could close an invitation from that downtime. In four scenarios for it, a peer measured the downtime or no server could invite.

**Tests.** `TestErasureCoversAnUndeliveredInvitationThatWasRestored`, `TestErasureCoversOnlyTheEarlierOfTwoUndeliveredInvitations` and `TestAnnouncerConfirmsAnErasureAfterItHasDeletedTheInvitation`.

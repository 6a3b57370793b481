# Bugs: the web pages

- [Faults of the pages in a first meeting](page-faults-of-a-first-meeting.md)
- [Faults of the manual](manual-faults.md)
- [In Firefox, a tab that left the page and went back forgot its write epoch](back-button-forgets-write-epoch.md)
- [A page from the back-forward cache forgets a later page's write epoch](cached-page-forgets-write-epoch.md)
- [A duplicated tab's delayed join undid the end of the call](copied-tab-joins-an-ended-call.md)
- [A member's dialog showed the values from its first appearance](member-dialog-shows-old-values.md)
- [Cancel did not cancel a confirmed ban](page-cancel-after-confirmation.md)
- [Texts of the call page were untrue](page-false-texts.md)
- [The federation view showed missing knowledge as fact](page-federation-view-false-state.md)
- [The call page hung up when its tab opened a download](page-hangs-up-without-unloading.md)
- [Pasted text was cut, and a second Send was ignored](page-input-dropped.md)
- [An invitation that could admit nobody was accepted](page-invite-admits-nobody.md)
- [A message before a hang-up was dropped](page-last-message-dropped.md)
- [A page that was open when its server got more nodes could not reach them](page-loaded-before-growth.md)
- [After a reload, a page's abandoned request undid a later lock](page-reload-forgets-write-epoch.md)
- [A reload undid a removal, and a second reload left the call](page-reload-undoes-removal.md)
- [The call page's requests stayed on a dead node](page-requests-stay-on-dead-node.md)
- [The roster could not be reached in a short window](page-roster-unreachable.md)
- [The call page showed a replayed message after a hang-up](page-shows-a-replayed-message.md)
- [Withdraw ejected a participant](page-withdraw-ejects-participant.md)
- [In Chromium, video resumed 2.5 s late after its sender had been a listener](video-resumes-without-a-key-frame.md)
- [The page's policy blocked the probes of other nodes](web-known-page-csp-failover.md)
- [A page that waited for a closed call never joined](waiting-page-never-joins.md)
- [The microphone failed after the loss of a node, and outlasted Hang up](microphone-after-a-lost-node.md)
- [A withdrawn invitation left its user a moderator](withdrawn-invitee-stays-a-moderator.md)
- [After an upgrade, a page that was already open had no sound or video with LiveKit](upgrade-breaks-page-media.md)
- [On a device whose clock was a day fast, a reload lost the guest](wrong-clock-loses-a-guest.md)
- [A hand that was raised and lowered during a read stayed in the chair's list](lowered-hand-stays-listed.md)

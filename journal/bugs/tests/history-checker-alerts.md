# Alerts of a tester's history checker

**Found by** model testers, in six recorded runs of real servers. The histories were gone, so a model developer ran five of the schedules again and traced one alert of each kind. None showed a new bug.

| Alert | Cause | Verdict |
| --- | --- | --- |
| A live member expires (P6) | The observing server's last user had just been kicked from the room. All members then [leave with `ENTRY_EXPIRED`](../../../docs/api.md#connecting-an-sfu) there. It recurred in one of its three schedules, and each listed original is in a room where servers have no permanent moderator | The checker records a server's entry, but not its exit |
| A member of an unreachable server stays for 60 s (P2) | The origin was back for 17 s while the observer was paused. The observer then got that renewal forwarded, as P3 requires | The checker ignores a path whose two hops exist at different times |
| A device lists a silent member after 60 s (P2) | Their common server was back from a long outage, and [keeps absent members for 9 s](../nodes/bare-majority-keeps-a-silent-device.md) on its own devices. Its API named the member only as absent | The checker allows 5 s where the promises allow 10 s |
| A server serves no rosters, with missing members, late joins and muted senders | It had started from a copy of its disk, and waited for mirrors that were down | An excused case. The checker excuses only an empty database |
| An update is undone on a device | Not traced, since it did not recur. Its server was wiped while both mirrors were down, and the run preceded [the repetition of lost updates](../moderation/lost-update-undoes-a-later-one.md) | Probably an event that was lost with all its copies |

## Later runs

A model developer repeated three more schedules on real servers. They showed two bugs: [a leaver that is listed before a report](../keys/leaver-listed-before-a-report.md), and [a late key](../keys/erased-key-after-a-held-resume.md). The other alerts break no promise.

| Alert | Cause | Verdict |
| --- | --- | --- |
| A kick or a removal is lost, and its target returns to the rosters of the moderator's server | That server was cut off from everyone, and was rolled back before the heal. Its receipts had `is_mirrored` false. A reduced schedule lost 8 of 8 on the newer build and on 5710495 alike | P1's exception, and no regression. The seed fixes the faults, but not the load |
| A device lists a silent member after 60 s (P2) | Their server had lacked a majority for 40 s. The devices dropped the member 9.4 to 9.8 s after its return | Within the allowance, as above |
| A server serves no rosters for 16 s, with late joins and muted senders | It had started from a copy of its disk while a mirror was down, and was ready 2.3 s after that mirror's start | Excused, as above |
| An update is undone on a device | In the traced case it had `is_mirrored` false, and was rolled back. The device's next update replaced it 0.2 s later | P1's exception |

# One direct entry excused all later joins of a guest

**Found by** a model that reviewed the changed tests.

**How it showed.** Since [direct guests stay under `knock`](../moderation/knock-rule-ejects-guests.md), the town hall schedules accepted every later join of such a guest, also after its removal or `guest_rule refused`.

**Cause.** The check remembered the entry, and not what ends an admission.

**Fix.** It records each removal, ban, kick, end of the call and refusal of guests. One that began after the guest's last direct entry ends the excuse, as soon as the guest's server must have it. The schedules draw the same actions as before.

**Tests.** `TestAdmissionIsLostTenSecondsAfterALaterEnding`, and `TestTownHallEndsDirectAdmissions`. With a planted fault, by which nothing ends an automatic admission, the latter's three cases fail, and they pass with the loose check.
That fault also fails 4 of the first 260 seeds of `TestTownHallSchedules`, and none of the first 60, hence the scripted test. The unchanged product passed those 4, and seeds 1 to 100 of all three town hall schedules.

# GetRoster omitted live members after a restart

**Found by** the developers, as a known limit. A model tester showed it on real servers, after a disk loss with resumes that took over 10 s.

**Cause.** A member that has not resumed may have left, so the API lists it only if another server of the room shows it. Otherwise a read waited for 3 s after the start, and then omitted it.

**Fix.** `GetRoster` fails with `UNAVAILABLE` until those members have resumed or have their leaves. After a disk loss, `WatchRosters` waits as long. Otherwise it keeps the 3 s, since it
names them as absent, and lists them if the grace period exceeds 10 s.

**Wrong guess.** Naming them as absent does not suffice after a disk loss: the stream still lacked 453 live members when the catch-up allowance ended.

**Cost.** If a device is missing after a restart, the roster of a room on one server cannot be read for the whole grace period, usually 9 s. After a disk loss, a watch of all rooms waits as long.

**Test.** `TestRosterReadOmitsNoMemberThatHasYetToResume`.

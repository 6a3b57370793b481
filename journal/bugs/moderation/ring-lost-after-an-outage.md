# After an outage, a ring was reported as delivered and never shown

**Found by** a model acting as tester.

**How it showed.** A user closed its application while its server was down for 40 s. No roster of the API had it when the server returned. A ring in the next 9 s had `is_delivered`, and no device rang.

**Cause.** The server keeps such a membership while it waits for resumes, and closed each ring of a user with any stored entry.

**Fix.** Only an entry that the API lists suppresses a ring. A ring stops when such an entry is published, as after its resume.

**Cost.** One lookup in a map for each published change of a local entry. It was not timed.

**Test.** `TestUnlistedUserIsRungUntilItsDeviceResumes`.

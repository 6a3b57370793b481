# An interrupted fetch admitted another server's banned user

**Found by** a model tester, on real processes.

**How it showed.** A server had [fetched an unban but not the later ban](reversed-unban-admits-during-a-fetch.md), and refused its own user. Another server's user entered the room through it, and decrypted the call.

**Cause.** The server tracked only its own users, and told no peer that events were missing. So any server that copied the fetched part took it for the whole, after a bootstrap for another user or as a participant too.

**Fix.** It tracks every user, and answers a bootstrap for one as it does a local join. Its summaries name the moderators' servers whose events it lacks, and tell a bootstrapping server which users that affects.

**Cost.** A participant can name such events falsely. That delays the users whom a backlog or its own answer to a bootstrap admits, and the room's history, while the named server is unreachable.
Release 0.2 ignores the markers, so once it is in the room it admits the user.

**Test.** `TestInterruptedFetchAdmitsNobodyOnAnotherServer` in `internal/core`.

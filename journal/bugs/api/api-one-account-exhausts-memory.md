# One account took a server to 670 MiB

**Found by** a model tester, on a real server.

**Symptom.** 250 connections of one account each sent 2 MB of a frame, and never its end.

**Cause.** The limits on a partial frame, and on unread answers, were for one connection. Nothing bounded their sum.

**Fix.** A frame above 32 KiB takes its size from 8 MiB of its account, and waits in its socket until that is free. A connection without a
membership is closed at 64 KiB of unread answers. There is no bound for the whole server, with which a few accounts could block everybody's keys.

**Cost.** An account sends at most four fragmented large frames at a time to one node.

**Tests.** `TestLargeFramesOfOneAccountWaitForEachOther` in `internal/gateway`, and `TestConnectionWithoutAMembershipKeepsFewUnreadAnswers`
in `internal/edge`.

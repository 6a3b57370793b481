# After a restart, resumes waited at their edges, although they cost the event loop little

**Found by** a model acting as tester, with `city-restarts` on separate machines (seed 20111): 2,515 violations of P5, 10 to 15 s after all nodes of a server with 47,000 devices had restarted.

**How it showed.** The server was ready after 5.0 s with 27,693 devices absent, and the last had its roster after 13.6 s. Their calls rotated without them. In the leader's profile from 0.8 to 6.8 s, the event loop ran for 3.7 s, of which all edges' inputs took 0.5.

**Cause.** The request window shrinks by the ratio of 200 ms to a request's latency. During a start that latency is a finalisation of all rooms, or the batch with every roster, behind which a follower's acknowledgements wait.
So it fell, however little the requests cost. No log had the window's size: this is inferred from the profile and from the leader's warning that requests had waited for 1 s, and the simulation reproduces the collapse.

**Fix.** Resumes get [a window from their measured cost](../../decisions/speed/resume-window.md).

**Cost.** A leave can wait behind 200 ms of each edge's resumes, and 1 s in all. The event loop reads the clock once more for each resume.

**Test.** `TestResumesPassALeaderThatAnswersLate`, `TestCheapResumesPassACoreThatAcknowledgesLate`.

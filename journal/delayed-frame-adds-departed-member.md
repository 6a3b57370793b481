# A device added a departed member from a delayed frame

**Found by** the developers, when `TestBusyHourAboveThePacketLimitKeepsEveryPromise` failed once. Its crash case then failed for 2 of 30 seeds.

**How it showed.** A device added a member 5.3 to 6 s after its leave (P3), each time 6.3 s after the server's restart.

**Cause.** Five losses of one packet delay it by 6.2 s. The server had written a true roster, and both SDKs applied it however old it was, unless a second connection had replaced the silent one.

**Fix.** Both SDKs buffer a frame that lists a member and is over 4 s old, and those after it, until a recent one arrives. They then omit the members that these frames remove. All 30 seeds passed.

| Rejected | Why |
| --- | --- |
| Close the connection | The age is an upper bound, so each device whose `Hello` waits 4 s on an overloaded server would redial for ever. |
| Buffer frames of every size | Two tests of slow links failed: the roster waited for the keys behind it. |

**Cost.** One more keep-alive, and up to a round trip, after such a frame.

**Not covered.** A frame is [applied at once](../test/known-issues/large-late-frame-adds-a-leaver) if it could have taken its time at 16 kbit/s, which for 6.2 s means over 12 KB. A second delay of over 4 s, the end of the membership or an error ends the wait too.
The SDKs of release 0.2 do not wait.

**Tests.** `TestLateFrameAddsNoMemberThatHasLeft` and `web/test/unit/late-frames.test.ts`.

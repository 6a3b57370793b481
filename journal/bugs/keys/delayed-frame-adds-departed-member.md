Superseded in part by [held-additions](../../decisions/interfaces/held-additions.md): the SDKs' part.

# A device added a departed member from a delayed frame

**Found by** the developers, when `TestBusyHourAboveThePacketLimitKeepsEveryPromise` failed once. Its crash case then failed for 2 of 30 seeds.

**How it showed.** A device added a member 5.3 to 6 s after its leave (P3), each time 6.3 s after the server's restart.

**Cause.** Five losses of one packet delay it by 6.2 s. The server had written a true roster, and both SDKs applied it however old it was, unless a second connection had replaced the silent one.

**Fix.** Both SDKs buffer a frame that lists a member and is over 4 s old, and those after it, until a recent one arrives. They then omit the members that these frames remove. All 30 seeds passed.

| Rejected | Why |
| --- | --- |
| Close the connection | The age is an upper bound, so each device whose `Hello` waits 4 s on an overloaded server would redial for ever. |
| Apply the frame to the keys, and hide its members from the roster | A server could then give keys to a member that no roster shows, by dating its frames early. |

**Cost.** One more keep-alive. Keys and removals behind such a frame wait with it, until the link has delivered its backlog.

## Three faults of that fix

| Found by | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| A model tester | Two devices with a constant downlink delay of 4.3 s could not decrypt each other for 4.1 s after a join and a removal (P5) | Each addition began a wait, which doubled the delay | A frame does not wait if it was written after an earlier late frame arrived, with no recent one between them |
| A model tester | A device added a member 7.1 s after its leave, if its server restarted during the stall | The stopping server's `Error` ended the wait | An error passes the buffer alone. `MembershipEnded` omits the buffered additions |
| A model developer | A frame of over 12 KB was applied at once | A slow link would explain its age | The size no longer counts. A snapshot with only the device's own entry does not wait |

**Not covered.** A second stall, or one on a slow link, needed [another fix](one-stall-on-a-slow-link-adds-a-leaver.md). Under a standing delay of over 5 s, a device can only add members
that may have left, or add none. An addition just as a standing delay begins still waits once. The SDKs of release 0.2 do not wait.

**Tests.** `TestLateFrameAddsNoMemberThatHasLeft`, `TestOnlyAStandingDelayLetsALateFrameAddAMember` and `web/test/unit/late-frames.test.ts`.

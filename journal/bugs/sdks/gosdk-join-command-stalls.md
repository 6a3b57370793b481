# `rollcall join` stalled for 1 s for each active sender

**Found by** a model tester, who started the command in a call of 40 senders.

**Symptom.** It printed no message for 41 s, and lost a third of the lines.

**Cause.** The command receives frames from before its join, whose keys never arrive. It waited 1 s for the first such frame of each sender,
on the only goroutine that read from the forwarder, so the waits added up.

**Fix.** It goes on reading. Frames wait in a queue for each sender, until 1 s after their arrival. Connecting to the forwarder later would have
left the same stall after a rejoin.

**Cost.** Up to 32 MiB of waiting frames.

**Test.** `TestFrameWithoutAKeyDelaysOnlyItsOwnSender` in `internal/cli`.

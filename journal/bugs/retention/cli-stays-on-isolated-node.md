# Every command failed while the first node of `--server` was cut off

**Found by** a model tester, on real processes, in 15 of 15 commands.

**How it showed.** With `--server A,B,C`, and only A cut off from the majority, `room ban` exited 1 on every retry (P8).

**Cause.** The SDK moves the next request off a node that answers 503. Each command is a new process, and began with A again.

**Fix.** With several URLs, a command begins with the first node whose `/readyz` answers 200. Without one it keeps the order, so `status` and `accept-loss` still reach an unready server.
Repeating the request on another node was rejected, because a 503 does not say whether it ran.

**Cost.** One more connection for each command, and 2 s for each silent node before the ready one.

**Test.** `TestCommandGoesToAReadyNode`.

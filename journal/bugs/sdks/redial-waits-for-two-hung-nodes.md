# After a reset, a Go device waited 11 s for two hung nodes

**Found by** a model, as a lead from a server of five nodes.

**How it showed.** A device whose connection was reset dialled two paused nodes in a row, and was unlisted for 1 s. On real processes, with two of seven nodes paused and a third killed,
two of 600 senders were still muted after 10 s (P8).

**Cause.** The kernel of a paused node accepts connections, and a dial with a connection runs alone for 5.5 s. The shorter wait of 1.5 s for a second lost node applied only to
the first dial, and never after a reset. A dial that failed at once used it up too.

**Fix.** The SDK counts the dials that hang, and waits 1.5 s for each further node of a minority. After a reset the first still gets 5.5 s. An early dial cancels no
handshake that is younger than 5.5 s, since that may only be distant. The real run then had no violation. The TypeScript SDK starts a dial every 0.9 s in any case.

**Cost.** If the handshakes of a storm take over 5.5 s, each device of a server of five nodes makes one more dial, and two more with seven.

**Tests.** `TestRedialAfterAResetPassesAHungMinorityInTime` fails without the fix. `TestEarlyRedialCancelsNoHandshakeInProgress` guards the distant node.

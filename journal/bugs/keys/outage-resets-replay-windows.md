# A sender's return reset its replay windows

**Found by** a model tester, on real processes, with both SDKs.

**How it showed.** A sender's server was down for 50 s, and the sender resumed. Devices on other servers then decrypted 80 of 80 of its earlier frames a second time.

**Cause.** A receiver erases a departed sender's keys after 10 s, and erased its replay windows and `dropped_generation` with them. A sender whose entry has only expired returns with the same keys.

**Fix.** Both rings keep that state, which has no secret, and restore it at a return, whatever removed the sender. A rotation by the sender was rejected: it cannot always know that a receiver removed it.

**Cost.** Memory for the windows of the last 20,000 departed senders, or up to twice as many in Go, which keeps only those whose frames it has decrypted.

**Tests.** The scenario `replay-after-a-return`, whose transcript both SDKs run. The tester's script passes.

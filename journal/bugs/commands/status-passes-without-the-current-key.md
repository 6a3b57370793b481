# `status` passed on a server that lacked its current key

**Found by** a model tester.

**How it showed.** The directory named a key that a single server's key file lacked, or revoked the server. No peer accepted it, and `doctor` failed, but `status` exited 0.

**Cause.** Only a server of several nodes checked its key.

**Fix.** The health check `signing_key` shares that test, and also fails for a revoked server. Readiness is unchanged, so local calls go on.

**Cost.** While no loaded key is current, each check reads the key file.

**Test.** `TestStatusFailsWhileTheKeyFileLacksTheCurrentKey` in `test/`.

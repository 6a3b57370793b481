# A restore under an old release undid an erasure

**Found by** a model tester.

**How it showed.** A server confirmed an erasure, restored an older backup under version 0.1, and upgraded again. It kept the stays for good.

**Cause.** Version 0.1 stores a replayed record and ignores its erasure, and the origin never asked a server that had confirmed.

**Fix.** The origin repeats all its erasures on each new link. A server that has done one only confirms it. This also covers a restore whose mirrors lack the
erasure, which a scan of the server's own log would not.

**Cost.** About 50 bytes each way for each erasure on each new link. Until that link comes up, the origin still shows the old confirmation.

**Test.** `TestServerThatForgotAConfirmedErasureErasesAgain`.

# The write epoch's metadata failed the CORS preflight

**Found by** a model tester, in Chromium and Firefox.

**How it showed.** A browser blocked a gRPC-Web request from another origin that had the documented metadata `rollcall-write-epoch` (A1).

**Cause.** The header was not among the allowed ones.

**Fix.** It is now, at no cost.

**Test.** `TestPreflightNeedsNoToken`.

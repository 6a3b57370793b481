# One failed request kept a browser from redeeming any guest link

**Found by** a model that tested the call page while a server was down.

**How it showed.** After a redemption had failed with status 503, each later one failed with "the token is missing", although the server was healthy. The page called the link invalid.

**Cause.** The SDK supersedes a browser's abandoned writes before its next one, with that one's token. A redemption has none, so the server answered 401, and the write stayed listed for 24 hours.

**Fix.** A redemption supersedes nothing. The guest's first request with a token does.

**Test.** The end of the pages' `unsaved.test.ts`, which failed without the fix.

# The call page hung up when its tab opened a download

**Found by** a model tester, in Chromium.

**How it showed.** The page stayed, left the call, and said "You hung up."

**Cause.** It hung up on `beforeunload`, which also fires for a navigation that never commits.

**Fix.** It hangs up on `pagehide`. Firefox has closed the WebSocket by then, so there it still hangs up on `beforeunload`. If it is running 2 s later, it returns as after a reload, which undoes no moderation.

**Cost.** In Firefox a download takes the user out of the call for 2 s, and a slower navigation returns them until it commits.

**Test.** "a navigation that does not unload the page keeps the user in the call", in both browsers.

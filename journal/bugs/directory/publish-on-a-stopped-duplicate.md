# `directory publish` on a stopped duplicate had no effect

**Found by** a model tester.

**How it showed.** As a lead, from the code. The command exited 0, and said that the server passes the file on. The process had no links.

**Cause.** The request needs no ready server, since a new address may be what the server waits for. A duplicate never serves again.

**Fix.** A stopped duplicate refuses it, with the cause that it gives to every other request.

**Cost.** None.

**Test.** `TestOldCopyOfAMovedServerStopsServing` in `test/`.

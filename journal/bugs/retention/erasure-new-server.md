# An erasure never reached a server that was added later

**Found by** a model tester.

**How it showed.** A new server fetched a room's history from one that had not erased yet. It kept the stays, and `user erase --status` exited 0.

**Cause.** The servers to ask were listed once, from the directory of that moment.

**Fix.** Each new directory extends every erasure of this server, and the status counts an active server that has not been asked as unconfirmed.

**Cost.** Adding a server makes it scan its store once, and keeps a link to it until it confirms.

**Test.** `TestServerThatIsAddedAfterAnErasureIsAskedToo`.

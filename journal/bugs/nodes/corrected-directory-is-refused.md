# After a mistaken rotation, nodes refused the corrected directory

**Found by** a model acting as tester.

**How it showed.** The authority named the wrong server in `rotate-key`, which stopped that server of three nodes. It had no links, so the correction did not spread to it, and its own `directory publish` failed.
Only installing the file and restarting the nodes helped.

**Cause.** `PublishDirectory` confirmed the leadership through the run, and no run lasts without the current key.

**Fix.** A node without that key installs the file, and answers `UNAVAILABLE` with a request to repeat the command. A success still needs a majority of the voters to have the file.
The first attempt waited for the next run instead. That failed, because the leader gives up its term when the key returns.

**Cost.** The correction must be published on the stopped server, since it has no links.

**Test.** `TestNodesAcceptTheCorrectionOfAMistakenRotation`.

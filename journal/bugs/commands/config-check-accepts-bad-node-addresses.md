# `config check` accepted unusable addresses of nodes

**Found by** a model acting as tester.

**How it showed.** It called a file valid with `'10.0.0.2 :8449'` in `nodes.addresses`, or with a `nodes.device_url` that is no URL and no other key of that table. By the code, the latter made `--as` with `--server` panic.

**Cause.** No check looked at a host, and a table without an address was not checked.

**Fix.** The entries of a list are trimmed like other strings, a host with a space is refused, and `nodes.device_url` is always checked.

**Cost.** A single node whose file has an invalid `nodes.device_url` no longer starts.

**Test.** `TestMistakesInTheNodesTable`.

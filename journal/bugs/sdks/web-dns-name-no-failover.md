# Behind one DNS name, browsers never left a lost node

**Found by** a model tester, with three nodes under one name and no `nodes.device_url`, which the manual offered as a setup.

**How it showed.** After a pause of their node, Chromium and Firefox were still reconnecting a minute later. Firefox was after a power loss too.

**Cause.** The Go SDK orders a name's addresses itself. A script can only choose among URLs, and its runtime tries another address only if the TCP connection fails, which it does not to a paused node.

**Not fixed.** Another node needs another URL. Its IP address is not in the certificate, and a node cannot invent a name that resolves to it. `nodes.device_url` is that name, so the
manual now requires it, or a load balancer, for TypeScript devices. Whether longer dials would move Firefox after a power loss was not tried.

**Test.** `test/known-issues/browser-behind-one-name`.

# The call page's redials of a dead forwarder blocked its resume

**Found by** a model tester, with a forwarder at the server's IP address that had been down for a minute.

**How it showed.** After a network outage of 10 s, Firefox needed up to 11 s more to reconnect, and lost its membership (P6). Chromium needed up to 4.7 s.

**Cause.** The page redialled the forwarder 1 s after each failure. Firefox delays a WebSocket to an endpoint that has failed, and connects one to an IP address at a time, so the device's waited behind it.
Chromium delays all WebSockets of a page after many failures.

**Fix.** While the call joins or reconnects, the page cancels its redial and starts none. Redials also back off to 30 s. A probe over HTTP was rejected: it needs a wider Content-Security-Policy,
and cannot tell a proxy's error page from a forwarder.

**Cost.** The page's frames return up to 30 s after the forwarder, or at the call's next reconnection. A page that has lost both connections receives no frames until its server is back.

**Tests.** `web/test/unit/media-worker.test.ts` covers the worker. With the tester's script, which covers the page too, both browsers reconnected within 1.1 s.

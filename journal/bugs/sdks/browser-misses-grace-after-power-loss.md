# After its server's power loss, a browser reconnected too late

**Found by** a model tester, with the call page in Chromium and Firefox, and a server that answered no packet for 42 s.

**How it showed.** The page connected 12 to 15 s after the server's return, and lost its membership (P6).

**Cause.** From about 22 s after the fault, a redial opened its WebSocket only once its probe was answered, or once in 29 s. But the probes sent no packet. They waited on a pooled connection,
or behind six connection attempts, all in TCP's backoff. An abort closes none of them.

**Fix.** While the probes to a URL time out, a WebSocket starts every 4.5 s without one, since closing that does end its connection attempt. Each lasts 9.4 s, so one is always
connecting, even when Chromium delays them by 5 s. A probe that is answered or refused ends this.

[An earlier fix](web-probe-reuses-hung-connection.md) had rejected this because of that delay, and its test allowed 10 WebSockets in a minute of hung probes. That bound avoided a real delay, but conflicts with P6. The test now bounds
the wait for the next SYN, the rate of WebSockets, and their number once probes are refused.

**Cost.**

- After about a minute of such an outage, Chromium delays each WebSocket by up to 5 s, for a few minutes. A machine that then refuses dials remains [an open bug](chromium-redials-rarely-after-refusals.md).
- These WebSockets use the plain name, not the resume mark's subdomain.
- A page's API requests still wait for the browser's pooled connections.

**Tests.** "keeps sending SYNs" and "no longer hang" in `web/test/unit/failover.test.ts`. With the tester's script, both browsers connected within 2.4 s after outages of 42 and 150 s.

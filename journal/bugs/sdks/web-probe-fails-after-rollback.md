Superseded by [the end of support for releases 0.1 and 0.2](../../decisions/roster/room-version-2-migration.md).

# Browsers lost their memberships when their server returned to release 0.2

**Found by** a model tester, with a page on another origin than the server, in Chromium and Firefox.

**How it showed.** The page called the ready server unreachable for over 20 s, and then rejoined.

**Cause.** The SDK [probes with `cors`](web-proxy-502-delays-reconnect.md) once a `Welcome` has allowed it. Release 0.2 has no CORS header on `/healthz`, so every probe failed, and no
new `Welcome` could correct that.

**Fix.** A failed `cors` probe is followed by a request to the API without a token, whose refusal has that header in every release.

**Rejected.** Dialing whenever a `no-cors` probe is answered: a proxy's error page answers it too, and Firefox delays WebSockets after each failure.

**Cost.** Two requests for each failed probe instead of one. A server of release 0.2 counts an `UNAUTHENTICATED` refusal for each such redial.

**Test.** `web/test/unit/probe.test.ts`.

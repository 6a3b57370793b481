import assert from "node:assert/strict";
import { test } from "node:test";
import { probeServer } from "../../src/probe.js";

test("a probe in mode cors finds a server whose health check has no CORS header, but no proxy's error page", async (context) => {
  for (const apiStatus of [401, 502, undefined]) {
    const requests: string[] = [];
    context.mock.method(globalThis, "fetch", (url: string, { method }: RequestInit) => {
      requests.push(`${method} ${url}`);
      // A browser reports a response without the header as a network error.
      if (url.includes("/healthz") || !apiStatus) return Promise.reject(new TypeError("Failed to fetch"));
      return Promise.resolve(new Response(null, { status: apiStatus }));
    });
    const probe = probeServer("https://a.example/prefix/healthz?mark", new AbortController().signal, "cors");
    await (apiStatus === 401 ? probe : assert.rejects(probe, /https:\/\/a.example is unreachable/));
    assert.deepEqual(requests, [
      "HEAD https://a.example/prefix/healthz?mark",
      "POST https://a.example/prefix/rollcall.v1.RoomService/GetRoom?mark",
    ]);
  }
});

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { createServices } from "../../src/index.js";

test("a request and a stream survive a pause of their process", async (context) => {
  const responses: ServerResponse[] = [];
  const server = createServer((request, response) => {
    if (request.url === "/healthz") response.end();
    else responses.push(response);
  }).listen(0, "127.0.0.1");
  context.after(() => server.close().closeAllConnections());
  await once(server, "listening");
  const serverUrl = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  const { rooms, admin } = createServices({ serverUrl, fallbackUrls: [`${serverUrl}/fallback`], token: "token" });
  const results = Promise.allSettled([rooms.getRoster({}), admin.watchRosters({})[Symbol.asyncIterator]().next()]);
  while (responses.length < 2) await once(server, "request");

  // This blocks the event loop. The longest timeout with fallback URLs is 8 s.
  Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 9_000);
  await sleep(200); // The expired timers run before any response arrives.
  for (const response of responses) {
    const contentType = response.req.headers["content-type"] ?? "";
    const message = contentType.includes("json") ? "{}" : "";
    const prefix = contentType.includes("connect") ? `\0\0\0\0${String.fromCharCode(message.length)}` : "";
    const suffix = prefix && "\x02\0\0\0\x02{}";
    response.writeHead(200, { "Content-Type": contentType }).end(prefix + message + suffix);
  }
  const failures = (await results).flatMap((result) => (result.status === "rejected" ? [String(result.reason)] : []));
  assert.deepEqual(failures, []);
});

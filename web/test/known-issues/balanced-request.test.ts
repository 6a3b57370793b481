// An expected failure: see test/known-issues/balancer-keeps-a-request-on-a-hung-node.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import { createServices } from "../../src/index.js";

test("a read over HTTP/1.1 leaves a hung node behind a load balancer within 10 s", async (context) => {
  // The balancer's first connection goes to a hung node, and every later one to a healthy node.
  let hungSocket: unknown;
  const balancer = createServer(({ socket }, response) => {
    if (socket !== (hungSocket ??= socket)) response.writeHead(200, { "Content-Type": "application/proto" }).end();
  }).listen(0, "127.0.0.1");
  context.after(() => balancer.close().closeAllConnections());
  await once(balancer, "listening");
  const { rooms } = createServices({
    serverUrl: `http://127.0.0.1:${(balancer.address() as AddressInfo).port}`,
    token: "token",
  });
  const signal = AbortSignal.timeout(10_000);
  await rooms.getRoster({}, { signal }).catch(() => undefined);
  assert.ok(!signal.aborted, "the request still waits for the hung node after 10 s");
  await rooms.getRoster({});
});

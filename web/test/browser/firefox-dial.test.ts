// P8: over a long round trip, a failover has no time for a WebSocket that needs two connections in a row.

import assert from "node:assert/strict";
import { once } from "node:events";
import { type AddressInfo, connect, createServer } from "node:net";
import { test, type TestContext } from "node:test";
import { launch } from "puppeteer-core";
import { findExecutable } from "../support/browser.js";
import { Cluster } from "../support/cluster.js";
import { serveScript } from "../support/site.js";
import { waitUntil } from "../support/wait.js";

/** Starts a TCP relay to `targetUrl`, which delays the server's bytes by its current `delayMs`. */
async function startRelay(context: TestContext, targetUrl: string) {
  const { hostname, port } = new URL(targetUrl);
  const relay = { url: "", connectionCount: 0, delayMs: 0 };
  const listener = createServer((socket) => {
    relay.connectionCount++;
    const upstream = socket.pipe(connect(Number(port), hostname));
    upstream.on("data", (chunk) => setTimeout(() => socket.write(chunk), relay.delayMs));
    upstream.on("error", () => socket.destroy()).on("close", () => socket.destroy());
    socket.on("error", () => upstream.destroy()).on("close", () => upstream.destroy());
  });
  await once(listener.listen(0, "127.0.0.1"), "listening");
  context.after(() => listener.close());
  relay.url = `https://127.0.0.1:${(listener.address() as AddressInfo).port}`;
  return relay;
}

test("a distant Firefox in a call opens its first WebSocket to the next node with one connection", async (context) => {
  const cluster = await Cluster.start({ hasTls: true, serverCount: 1 });
  context.after(() => cluster.stop());
  const { url, token } = cluster.getServer(0);
  const [activeRelay, nextRelay] = await Promise.all([startRelay(context, url), startRelay(context, url)]);
  const site = await serveScript(new URL("../../src/index.ts", import.meta.url));
  context.after(() => site.close());
  const executablePath = findExecutable("FIREFOX", "firefox-esr", "firefox");
  const browser = await launch({ browser: "firefox", executablePath, acceptInsecureCerts: true, timeout: 120_000 });
  context.after(() => browser.close());
  const page = await browser.newPage();
  await page.goto(site.url);

  const options = { serverUrl: activeRelay.url, fallbackUrls: [nextRelay.url], token, deviceId: "firefox" };
  await page.evaluate(`import("/main.js").then(async ({ Client }) => {
    window.call = await new Client(${JSON.stringify(options)}).join("${cluster.description.room_id}");
  })`);
  activeRelay.delayMs = 600;
  await waitUntil("a completed request of the SDK to the next node", 60_000, () =>
    page.evaluate(`performance.getEntriesByName("${nextRelay.url}/healthz").length`),
  );

  // The SDK's own failover also probes and redials on timers, so its connection count depends on the machine's load.
  nextRelay.connectionCount = 0;
  const eventType = await page.evaluate(`new Promise((resolve) => {
    const socket = new WebSocket("${nextRelay.url.replace("https", "wss")}/v1/device", "rollcall.v1.proto");
    socket.onopen = socket.onclose = (event) => resolve(event.type);
  })`);
  assert.equal(eventType, "open");
  assert.equal(nextRelay.connectionCount, 1, `the first WebSocket took ${nextRelay.connectionCount} connections`);
});

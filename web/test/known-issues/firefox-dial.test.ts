// An expected failure: see test/known-issues/distant-firefox-fails-over-late.

import assert from "node:assert/strict";
import { once } from "node:events";
import { type AddressInfo, connect, createServer } from "node:net";
import { pipeline } from "node:stream";
import { test } from "node:test";
import { launch } from "puppeteer-core";
import { findExecutable } from "../support/browser.js";
import { Cluster } from "../support/cluster.js";

test("Firefox opens its first WebSocket to a node with one connection", async (context) => {
  const cluster = await Cluster.start({ hasTls: true, serverCount: 1 });
  context.after(() => cluster.stop());
  const { hostname, port } = new URL(cluster.getServer(0).url);
  let connectionCount = 0;
  const relay = createServer((socket) => {
    connectionCount++;
    pipeline(socket, connect(Number(port), hostname), socket, () => undefined);
  });
  await once(relay.listen(0, "127.0.0.1"), "listening");
  context.after(() => relay.close());
  const executablePath = findExecutable("FIREFOX", "firefox-esr", "firefox");
  const browser = await launch({ browser: "firefox", executablePath, acceptInsecureCerts: true });
  context.after(() => browser.close());
  const page = await browser.newPage();
  const url = `wss://127.0.0.1:${(relay.address() as AddressInfo).port}/v1/device`;
  const eventType = await page.evaluate(`new Promise((resolve) => {
    const socket = new WebSocket("${url}", "rollcall.v1.proto");
    socket.onopen = socket.onclose = (event) => resolve(event.type);
  })`);
  assert.equal(eventType, "open");
  assert.equal(connectionCount, 1, `the first WebSocket took ${connectionCount} connections`);
});

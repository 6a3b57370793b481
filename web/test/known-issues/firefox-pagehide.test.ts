// See test/known-issues/firefox-loses-a-leave-on-pagehide.

import assert from "node:assert/strict";
import { test } from "node:test";
import { createServices } from "@rollcall/client";
import { launch } from "puppeteer-core";
import { findExecutable } from "../support/browser.js";
import { Cluster } from "../support/cluster.js";
import { serveScript } from "../support/site.js";
import { waitUntil } from "../support/wait.js";

test("a leave on pagehide takes Firefox off the roster", async (context) => {
  const cluster = await Cluster.start({ serverCount: 1 });
  context.after(() => cluster.stop());
  const [{ url: serverUrl, token }, roomId] = [cluster.getServer(0), cluster.description.room_id];
  const site = await serveScript(new URL("../../src/index.ts", import.meta.url));
  context.after(() => site.close());
  const executablePath = findExecutable("FIREFOX", "firefox-esr", "firefox");
  const browser = await launch({ browser: "firefox", executablePath, timeout: 120_000 });
  context.after(() => browser.close());
  const page = await browser.newPage();
  await page.goto(site.url);
  await page.evaluate(`import("/main.js").then(async ({ Client }) => {
    const call = await new Client(${JSON.stringify({ serverUrl, token, deviceId: "firefox" })}).join("${roomId}");
    addEventListener("pagehide", () => call.leave());
  })`);
  const { rooms } = createServices({ serverUrl, token });
  const countMembers = async () => (await rooms.getRoster({ roomId })).entries.length;
  assert.equal(await countMembers(), 1);
  await page.goto(`${serverUrl}/healthz`);
  await waitUntil("an empty roster after the navigation", 10_000, async () => (await countMembers()) === 0);
});

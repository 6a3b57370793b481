// A write that waits in the network undoes nothing that a later page of its origin does.

import assert from "node:assert/strict";
import { after, describe, test, type TestContext } from "node:test";
import { createServices, JoinRule } from "@rollcall/client";
import { type Browser, launch, type Page } from "puppeteer-core";
import { findExecutable } from "../support/browser.js";
import { Cluster } from "../support/cluster.js";
import { ReverseProxy } from "../support/proxy.js";
import { serveScript } from "../support/site.js";
import { waitUntil } from "../support/wait.js";

const cluster = await Cluster.start({ serverCount: 1 });
after(() => cluster.stop());
const { url, token } = cluster.getServer(0);
const { rooms } = createServices({ serverUrl: url, token });

/** Returns a site of a new origin, whose pages reach the server through a proxy, and a locked room. */
async function startSite(context: TestContext, browser: Browser) {
  const [site, proxy] = [
    await serveScript(new URL("../../src/index.ts", import.meta.url)),
    await ReverseProxy.start(url),
  ];
  const pages: Page[] = [];
  context.after(async () => {
    for (const page of pages) if (!page.isClosed()) await page.close();
    site.close();
    proxy.stop();
  });
  site.files.set("other.js", "");
  const { roomId } = await rooms.createRoom({ joinRule: JoinRule.INVITE });
  const options = JSON.stringify({ serverUrl: proxy.mapUrl(url), token, deviceId: "browser" });
  const runScript = (page: Page, script: string) =>
    page.evaluate(`import("/main.js").then(async (sdk) => {
      const [roomId, { rooms }] = ["${roomId}", sdk.createServices(${options})];
      const client = new sdk.Client(${options});
      ${script};
    })`);
  const openPage = async () => {
    const page = await browser.newPage();
    pages.push(page);
    await page.goto(site.url);
    return page;
  };
  /** Starts the write `call` in `page`, and returns a function that lets it reach the server, and returns its status. */
  const startDelayedWrite = async (page: Page, call: string) => {
    let [delayedPath, release] = ["", (): void => undefined];
    proxy.delayRequest = (path) => {
      if (!path.includes("request=") || !proxy.statuses.has(path)) return undefined; // The preflight has the same path.
      [delayedPath, proxy.delayRequest] = [path, undefined];
      proxy.statuses.delete(path);
      return new Promise((resolve) => (release = resolve));
    };
    await runScript(page, `rooms.${call}.catch(() => undefined)`);
    const path = await waitUntil("the write", 10_000, () => delayedPath);
    return () => {
      release();
      return waitUntil("the write's answer", 10_000, () => proxy.statuses.get(path));
    };
  };
  return { siteUrl: site.url, runScript, openPage, startDelayedWrite };
}

const unlockRoom = `setJoinRule({ roomId, joinRule: ${JoinRule.PUBLIC} })`;
const lockRoom = `await rooms.setJoinRule({ roomId, joinRule: ${JoinRule.INVITE} })`;

for (const [name, launchOptions] of Object.entries({
  Chromium: { executablePath: findExecutable("CHROMIUM", "chromium"), args: ["--no-sandbox"] },
  Firefox: { browser: "firefox" as const, executablePath: findExecutable("FIREFOX", "firefox-esr", "firefox") },
})) {
  describe(name, async () => {
    const browser = await launch({ ...launchOptions, timeout: 120_000 });
    after(() => browser.close());

    test("a reloaded page supersedes the pending write of its predecessor", async (context) => {
      const { runScript, openPage, startDelayedWrite } = await startSite(context, browser);
      const page = await openPage();
      const releaseWrite = await startDelayedWrite(page, unlockRoom);
      await page.reload();
      await runScript(page, lockRoom);
      assert.equal(await releaseWrite(), 503);
      assert.equal(await page.evaluate("localStorage.length"), 0);
    });

    test("a page from the back-forward cache supersedes the write of a later page", async (context) => {
      const { siteUrl, runScript, openPage, startDelayedWrite } = await startSite(context, browser);
      const page = await openPage();
      await runScript(page, "window.isCached = true");
      await page.goto(`${siteUrl}other.js`);
      const releaseWrite = await startDelayedWrite(page, unlockRoom);
      await page.evaluate("setTimeout(() => history.back())");
      await waitUntil("the cached page", 10_000, () => page.evaluate("window.isCached").catch(() => false));
      await runScript(page, lockRoom);
      assert.equal(await releaseWrite(), 503);
    });

    test("a join supersedes the writes of two closed tabs, but not that of an open one", async (context) => {
      const { runScript, openPage, startDelayedWrite } = await startSite(context, browser);
      const pages = [await openPage(), await openPage(), await openPage()];
      const releases = [];
      for (const page of pages) releases.push(await startDelayedWrite(page, "endCall({ roomId })"));
      for (const page of pages.slice(1)) await page.close();
      await runScript(await openPage(), "await client.join(roomId)");
      const statuses = [];
      for (const releaseWrite of releases) statuses.push(await releaseWrite());
      assert.deepEqual(statuses, [200, 503, 503]);
    });

    test("a copy of a tab's storage supersedes no later write of that tab", async (context) => {
      const { siteUrl, runScript, openPage, startDelayedWrite } = await startSite(context, browser);
      const [source, copy] = [await openPage(), await openPage()];
      await runScript(source, lockRoom);
      for (const page of [source, copy]) await page.goto(`${siteUrl}other.js`);
      await copy.evaluate(
        `Object.assign(sessionStorage, ${String(await source.evaluate("JSON.stringify(sessionStorage)"))})`,
      );
      const releaseWrite = await startDelayedWrite(source, unlockRoom);
      await runScript(copy, lockRoom);
      await copy.reload();
      await runScript(copy, "await client.join(roomId)");
      assert.equal(await releaseWrite(), 200);
    });
  });
}

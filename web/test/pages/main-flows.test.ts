// The main flows in Firefox and Chromium, over HTTPS and behind a path prefix. Puppeteer drives these tests, because
// Playwright needs a patched Firefox.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { createServices } from "@rollcall/client";
import { type Browser, launch, type Page } from "puppeteer-core";
import { findExecutable } from "../support/browser.js";
import { Cluster } from "../support/cluster.js";
import { ReverseProxy } from "../support/proxy.js";
import { changeLink } from "../support/test-room.js";
import { waitUntil } from "../support/wait.js";

const timeoutMs = 15_000;

interface Deployment {
  readonly cluster: Cluster;
  readonly callLinks: string[];
  readonly federationLink: string;
  readonly proxies: ReverseProxy[];
}

function launchBrowser(name: "Firefox" | "Chromium"): Promise<Browser> {
  // The cluster has a certificate authority of its own.
  const common = { acceptInsecureCerts: true, defaultViewport: { width: 1200, height: 720 } };
  if (name === "Firefox") {
    return launch({
      ...common,
      browser: "firefox",
      executablePath: findExecutable("FIREFOX", "firefox-esr", "firefox"),
    });
  }
  const args = process.getuid?.() === 0 ? ["--no-sandbox"] : [];
  return launch({ ...common, args, executablePath: findExecutable("CHROMIUM", "chromium") });
}

async function startDeployment(context: TestContext, hasTls: boolean): Promise<Deployment> {
  const cluster = await Cluster.start({ hasTls });
  const { servers, media_url } = cluster.description;
  const targets = hasTls ? [] : [...servers.map((server) => server.url), media_url];
  const proxies = await Promise.all(targets.map((url) => ReverseProxy.start(url, "/civic/rollcall")));
  context.after(() => {
    for (const proxy of proxies) proxy.stop();
    return cluster.stop();
  });
  const mapUrl = (index: number, url: string) => proxies[index]?.mapUrl(url) ?? url;
  const media = mapUrl(servers.length, new URL("/v1/media", media_url).href);
  return {
    cluster,
    proxies,
    callLinks: servers.map((server, index) => changeLink(mapUrl(index, server.call_page_url), { media })),
    federationLink: mapUrl(0, cluster.getServer(0).federation_view_url),
  };
}

async function waitForText(page: Page, selector: string, expected: RegExp): Promise<string> {
  const readText = () => page.$eval(selector, (element) => (element as HTMLElement).innerText).catch(() => "");
  let text = "";
  const isMatch = async () => expected.test((text = await readText()));
  await waitUntil(`${selector} matches`, timeoutMs, isMatch).catch(() => assert.match(text, expected));
  return text;
}

async function pressButton(page: Page, selector: string): Promise<void> {
  await page.waitForSelector(selector, { visible: true, timeout: timeoutMs });
  await page.bringToFront();
  await page.focus(selector);
  await page.keyboard.press("Enter");
}

async function submitText(page: Page, selector: string, text: string): Promise<void> {
  await page.waitForSelector(selector, { visible: true, timeout: timeoutMs });
  await page.type(selector, `${text}\n`);
}

async function runMainFlows(browser: Browser, { cluster, callLinks, federationLink }: Deployment): Promise<void> {
  const pageErrors: unknown[] = [];
  const openPage = async (link = "") => {
    const page = await (await browser.createBrowserContext()).newPage();
    page.on("pageerror", (error) => pageErrors.push(error));
    await page.goto(link);
    return page;
  };
  const [alice, bob] = [await openPage(callLinks[0]), await openPage(callLinks[1])];
  await submitText(alice, "#display-name", "Alice");
  await submitText(bob, "#display-name", "Bob");
  const go = await cluster.startGoDevices(1, 1, 250);
  const exchangeMessages = async (text: string) => {
    for (const page of [alice, bob]) await waitForText(page, "#roster-summary", /^3 in the call · you decrypt 2$/);
    await submitText(bob, "#message", text);
    await waitForText(alice, "#messages", new RegExp(`${text}$`));
    await waitForText(bob, "#messages", new RegExp(`${text}$`));
    await waitUntil("the Go device reads it", timeoutMs, () => go.observations.some((seen) => seen.text === text));
  };
  await exchangeMessages("grüße");

  const safetyCodes = new Set<string>();
  for (const page of [alice, bob]) {
    await pressButton(page, "#show-safety-code");
    safetyCodes.add(await waitForText(page, "#safety-code", /^(\d{5} ){5}\d{5}$/));
    await page.keyboard.press("Escape");
  }
  assert.equal(safetyCodes.size, 1);

  const federationView = await openPage(federationLink);
  await waitForText(federationView, "#calls", /Agrees on \d servers/);

  // The pin holds only if Bob's identity key survives the reload.
  await pressButton(alice, ".server:nth-child(2) .member");
  await pressButton(alice, "#pin");
  await bob.type("#message", "a draft ");
  await bob.reload();
  await waitForText(bob, "#call-status", /^Connected$/);
  assert.equal(await bob.$eval("#message", (input) => (input as HTMLInputElement).value), "a draft ");
  await bob.$eval("#message", (input) => ((input as HTMLInputElement).value = ""));
  await exchangeMessages("after the reload");
  await waitForText(alice, ".server:nth-child(2) .member", /Pinned/);

  await bob.click("#hang-up", { count: 2, delay: 100 });
  await waitForText(bob, "#notice", /2 of 2 senders no longer decrypt/);
  await sleep(500);
  await bob.click("#rejoin");
  await exchangeMessages("after the hang-up");

  const carol = await openPage(callLinks[2]);
  await submitText(carol, "#display-name", "Carol");
  await waitForText(alice, "#roster-summary", /^4 in the call · you decrypt 3$/);
  await carol.goto("about:blank");
  const removal = await waitUntil("carol leaves", timeoutMs, () =>
    go.observations.find((seen) => seen.type === "removed" && seen.userId.startsWith("@carol:")),
  );
  assert.match(removal.text, /HANG_UP/);

  await pressButton(alice, ".server:nth-child(2) .member");
  await pressButton(alice, "#ban-user");
  await submitText(alice, "#reason", "Off topic");
  await waitForText(bob, "#notice", /banned you from this room.*Off topic/);
  await pressButton(alice, "#show-moderation");
  await pressButton(alice, "#departures button");
  await pressButton(alice, "#confirm");
  await waitForText(alice, "#bans", /@carol:/);
  await pressButton(alice, "#bans li:nth-child(2) button");
  await waitForText(alice, "#bans", /^(?![^]*@carol:)/);
  await pressButton(alice, "#bans button");
  await waitForText(alice, "#bans", /Nobody/);
  await pressButton(alice, "#end-call");
  await pressButton(alice, "#confirm");
  await waitForText(alice, "#call-status", /Call ended/);
  assert.deepEqual(pageErrors, []);
}

for (const name of ["Firefox", "Chromium"] as const) {
  test(`a navigation that does not unload the page keeps the user in the call in ${name}`, async (context) => {
    const browser = await launchBrowser(name);
    context.after(() => browser.close());
    const { cluster, callLinks } = await startDeployment(context, false);
    // Status 204 ends a navigation as a download does.
    const site = createServer(({ url }, response) => {
      if (url === "/slow") setTimeout(() => response.end("another page"), 4_000);
      else response.writeHead(204).end();
    }).listen(0, "127.0.0.1");
    context.after(() => site.close().closeAllConnections());
    await once(site, "listening");
    const page = await browser.newPage();
    const startNavigation = (path: string) =>
      Promise.all([
        once(site, "request"),
        page.evaluate(`location.href = "http://127.0.0.1:${(site.address() as AddressInfo).port}${path}"`),
      ]);
    const go = await cluster.startGoDevices(1, 1, 250);
    const listRemovals = () => go.observations.filter((seen) => seen.type === "removed");
    await page.goto(callLinks[0] ?? "");
    await submitText(page, "#display-name", "Alice");
    await waitForText(page, "#roster-summary", /^2 in the call · you decrypt 1$/);

    await startNavigation("/");
    await sleep(1_000);
    await waitForText(page, "#call-status", /^Connected$/);
    const removalCount = name === "Firefox" ? 1 : 0;
    await waitUntil("the expected removals", timeoutMs, () => listRemovals().length === removalCount);

    await startNavigation("/slow");
    await waitUntil("the page unloads", timeoutMs, () => page.url().endsWith("/slow"));
    await waitUntil("every membership has ended", timeoutMs, () => {
      const added = go.observations.filter((seen) => seen.type === "added" && seen.userId.startsWith("@alice:"));
      return added.length === listRemovals().length;
    });
    for (const removal of listRemovals()) assert.match(removal.text, /HANG_UP/);
  });

  test(`a page that is kicked during its reload shows the reason in ${name}`, async (context) => {
    const browser = await launchBrowser(name);
    context.after(() => browser.close());
    const { cluster, callLinks, proxies } = await startDeployment(context, false);
    const { rooms } = createServices({ serverUrl: cluster.getServer(0).url, token: cluster.getServer(0).token });
    const [page, proxy] = [await browser.newPage(), proxies[1]];
    assert.ok(proxy);
    await page.goto(callLinks[1] ?? "");
    await submitText(page, "#display-name", "Bob");
    await waitForText(page, "#call-status", /^Connected$/);

    // The driver cannot evaluate scripts during a navigation, so the old document reports each status in a request.
    const statuses: string[] = [];
    let isDocumentRequested = false;
    proxy.delayResponse = async (path) => {
      if (path.startsWith("/status-")) statuses.push(path.slice("/status-".length));
      if (path !== "/") return;
      isDocumentRequested = true;
      await waitUntil("the old document shows the removal", 2 * timeoutMs, () => statuses.includes("Removed"));
    };
    await page.evaluate(`{
      const badge = document.getElementById("call-status");
      new MutationObserver(() => fetch("status-" + badge.textContent)).observe(badge, { childList: true });
      setTimeout(() => location.reload());
    }`);
    await waitUntil("the reload starts", timeoutMs, () => isDocumentRequested);
    if (name === "Firefox") await waitUntil("the old document rejoins", timeoutMs, () => statuses.includes("Joining"));
    const userId = `@bob:${cluster.getServer(1).name}`;
    await rooms.kickUser({ roomId: cluster.description.room_id, userId, reason: "Off topic" });

    await waitForText(page, "#join-form:not([hidden])", /Join/);
    await waitForText(page, "#notice", /removed you from this room.*Off topic/);
  });

  for (const hasTls of [true, false]) {
    test(`the main flows pass in ${name} ${hasTls ? "over HTTPS" : "behind a path prefix"}`, async (context) => {
      const browser = await launchBrowser(name);
      context.after(() => browser.close());
      const deployment = await startDeployment(context, hasTls);
      await runMainFlows(browser, deployment);
      assert.deepEqual(
        deployment.proxies.flatMap((proxy) => proxy.refusedPaths),
        [],
      );
    });
  }
}

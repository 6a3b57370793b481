// The federation view must never show old or missing knowledge as health.

import assert from "node:assert/strict";
import { test } from "node:test";
import { createServices, PeerPath } from "@rollcall/client";
import type { Page } from "playwright-core";
import { checkLayout, waitForStatus } from "../support/browser.js";
import { startPageSuite } from "../support/page-suite.js";
import { waitUntil } from "../support/wait.js";

// Each server mirrors to the next three, so server 0 has no link to server 4.
const { cluster, createRoom } = await startPageSuite(8);
const server = cluster.getServer(0);

function findPeer(page: Page, serverIndex: number) {
  return page.locator("#peers tr", { hasText: cluster.getServer(serverIndex).name });
}

function countGreenBadges(page: Page, selector: string): Promise<number> {
  return page.locator(`${selector} .badge:visible`).evaluateAll(
    (badges) =>
      badges.filter((badge) => {
        const [red = 0, green = 0, blue = 0] = getComputedStyle(badge).color.match(/\d+/g)?.map(Number) ?? [];
        return green > red && green > blue;
      }).length,
  );
}

test("the view needs the admin token", async (context) => {
  const room = await createRoom(context);
  const page = await room.openLink(`${server.url}/federation.html#token=${server.token}`);
  await page.getByText("The server refused the token").waitFor();
  assert.equal(await page.getByRole("table").count(), 0);
  await checkLayout(page, "sign-in");
  await page.getByLabel("Admin token").fill(server.admin_token);
  await page.keyboard.press("Enter");
  await findPeer(page, 1).getByText("Direct").waitFor();
  assert.equal(await page.getByRole("alert").count(), 0);
  await page.reload();
  await findPeer(page, 1).getByText("Direct").waitFor();
});

// This precedes the next test, because a server that has lost a peer dials the idle ones in search of a relay.
test("an idle peer shows whether it is reachable", async (context) => {
  // So does a server that starts 1 s before its mirrors, and it keeps those links for a minute.
  const { admin } = createServices({ serverUrl: server.url, token: server.admin_token });
  await waitUntil("server 4 is idle", 90_000, async () => {
    const { peers } = await admin.getStatus({});
    return peers.some((peer) => peer.serverName === cluster.getServer(4).name && peer.path === PeerPath.IDLE);
  });
  const page = await (await createRoom(context)).openLink(server.federation_view_url);
  await findPeer(page, 4).getByText("Idle, reachable").waitFor();
  cluster.killServer(4);
  await findPeer(page, 4).getByText("Idle, unreachable").waitFor({ timeout: 20_000 });
  await findPeer(page, 4).getByText("connection refused").waitFor();
});

test("a peer that fails shows as down while its name is selected", async (context) => {
  const room = await createRoom(context);
  for (const [index, user] of ["alice", "bob", "carol"].entries()) await room.addMember(index, user);
  const page = await room.openLink(server.federation_view_url);
  const row = findPeer(page, 2);
  await page.getByText("Agrees on 3 servers").waitFor();
  assert.match(await row.innerText(), /Direct\s+[\d.]+ ms\s+[\d.]+ m?s\s+1$/);
  await page.getByText("not checked").waitFor({ state: "hidden" });
  await checkLayout(page, "federation");

  await row.getByText("server2.test").selectText();
  cluster.killServer(2);
  await row.getByText("Down").waitFor();
  await row.getByText("stale").waitFor();
  await page.getByText("No answer from server2.test").waitFor();
  assert.equal(await page.evaluate(() => getSelection()?.toString()), "server2.test");
  await checkLayout(page, "federation-failure");
});

test("data that the server no longer confirms lose their colour, and say since when", async (context) => {
  const room = await createRoom(context);
  await Promise.all([room.addMember(0, "alice"), room.addMember(1, "bob")]);
  const page = await room.openLink(server.federation_view_url);
  const waitForGreen = (selector: string, isExpected: boolean) =>
    waitUntil(`${selector} is green: ${String(isExpected)}`, 15_000, async () => {
      return (await countGreenBadges(page, selector)) > 0 === isExpected;
    });
  await waitForGreen("#calls", true);

  await page.route("**/ListCalls", (route) => route.abort());
  await waitForGreen("#calls", false);
  await waitForGreen("#peers", true);
  await page.unrouteAll();
  await waitForGreen("#calls", true);

  // A hidden page does not poll, and is seen again before its next answer.
  await page.evaluate('Object.defineProperty(document, "hidden", { value: true, configurable: true })');
  await waitForGreen("body", false);
  await page.evaluate("delete document.hidden");
  await waitForGreen("#peers", true);

  cluster.killServer(0);
  await waitForStatus(page, "No answer", 10_000);
  await waitForGreen("body", false);
  await page
    .getByRole("alert")
    .getByText(/Out of date since \d/)
    .waitFor();
  await checkLayout(page, "federation-stale");
});

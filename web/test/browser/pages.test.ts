// The pages' own features. With SCREENSHOT_DIRECTORY set, it saves each view at both widths.

import assert from "node:assert/strict";
import { join } from "node:path";
import { after, test } from "node:test";
import type { Page } from "playwright-core";
import {
  countBadges,
  findMember,
  joinCall,
  launchBrowser,
  openPage,
  pageProblems,
  sendMessage,
  waitForStatus,
} from "../support/browser.js";
import { Cluster } from "../support/cluster.js";
import { waitUntil } from "../support/wait.js";

const [cluster, browser] = await Promise.all([Cluster.start(), launchBrowser()]);
const viewports = { phone: { width: 360, height: 760 }, desktop: { width: 1200, height: 720 } };
const pages = new Map<string, Page>();

after(async () => {
  await browser.close();
  await cluster.stop();
});

async function addMember(serverIndex: number, user: string, name: string): Promise<Page> {
  const page = await openPage(browser, await cluster.createCallLink(serverIndex, user));
  await joinCall(page, name);
  pages.set(user, page);
  return page;
}

function getPage(user: string): Page {
  const page = pages.get(user);
  assert.ok(page, `${user} has no page`);
  return page;
}

function pressButton(page: Page, name: string): Promise<void> {
  return page.getByRole("button", { name, exact: true }).press("Enter");
}

async function checkLayout(page: Page, name: string): Promise<void> {
  for (const [size, viewport] of Object.entries(viewports)) {
    await page.setViewportSize(viewport);
    const width = await page.evaluate(() => document.documentElement.scrollWidth);
    assert.ok(width <= viewport.width, `${name} is ${width} px wide at ${size} width`);
    const directory = process.env.SCREENSHOT_DIRECTORY;
    if (directory) await page.screenshot({ path: join(directory, `${name}-${size}.png`), fullPage: true });
  }
}

test("a link leads to the call, and leaves no token in the address bar", async () => {
  const page = await openPage(browser, cluster.getServer(0).call_page_url);
  await page.getByLabel("Your name").waitFor();
  assert.equal(page.url(), `${cluster.getServer(0).url}/`);
  await checkLayout(page, "join");
  await page.reload();
  await joinCall(page, "Alice Moreau");
  pages.set("alice", page);

  const pageWithoutLink = await openPage(browser, cluster.getServer(0).url);
  await pageWithoutLink.getByText("a call link is needed").waitFor();
});

test("the roster is grouped by server, and can be searched", async () => {
  const alice = getPage("alice");
  const bob = await addMember(1, "bob", "Bob Okafor");
  const carol = await addMember(2, "carol", "Carol Lindqvist");
  await addMember(0, "dev", "Dev Raman");
  await addMember(1, "emi", "Emi Tanaka");
  await addMember(2, "farid", "Farid Haddad");
  await waitUntil("alice decrypts everyone", 10_000, async () => (await countBadges(alice, "Decrypts")) === 5);
  const conversation = [
    [alice, "Good evening. Can all three districts hear me?"],
    [bob, "Loud and clear in the harbour district."],
    [carol, "Here too. Shall we start with the library budget?"],
  ] as const;
  for (const [page, text] of conversation) {
    await sendMessage(page, text);
    await alice.getByText(text).waitFor();
  }
  await checkLayout(alice, "call");
  const group = alice.getByRole("group").filter({ hasText: "server1.test" });
  assert.deepEqual(await group.locator("bdi").allTextContents(), ["Bob Okafor", "Emi Tanaka"]);
  await alice.getByRole("searchbox").fill("LINDQ");
  await waitUntil("one match", 5_000, async () => (await alice.locator(".member").count()) === 1);
  await alice.getByRole("searchbox").clear();
});

test("names and messages stay text", async () => {
  const alice = getPage("alice");
  const markup = '<img src=x onerror="throw 1"><b>WWWWWWWWWWWWWWWWWWWWWWWWWWW</b>';
  await sendMessage(await addMember(1, "mallory", markup), markup);
  await alice.getByRole("log").locator("p", { hasText: markup }).waitFor();
  await findMember(alice, markup).press("Enter");
  await alice.getByRole("heading", { name: markup }).waitFor();
  assert.equal(await alice.locator("main img, main b, dialog img, dialog b").count(), 0);
  await alice.getByRole("button", { name: "Pin identity" }).waitFor();
  await checkLayout(alice, "member");
  await alice.keyboard.press("Escape");
});

test("a muted page sends nothing", async () => {
  const [alice, bob] = [getPage("alice"), getPage("bob")];
  await pressButton(bob, "Mute");
  await waitForStatus(bob, "Muted", 5_000);
  await findMember(alice, "@bob:").getByText("Silent").waitFor();
  await pressButton(bob, "Unmute");
  await findMember(alice, "@bob:").getByText("Decrypts").waitFor();
  await pressButton(bob, "Safety code");
  await bob.getByText(/^(\d{5} ){5}\d{5}$/).waitFor();
  await checkLayout(bob, "safety-code");
  await bob.keyboard.press("Escape");
});

test("a pin and an identity survive a reload", async () => {
  const [bob, carol] = [getPage("bob"), getPage("carol")];
  await findMember(bob, "@carol:").press("Enter");
  await pressButton(bob, "Pin identity");
  await Promise.all([bob.reload(), carol.reload()]);
  await Promise.all([joinCall(bob, "Bob Okafor"), joinCall(carol, "Carol Lindqvist")]);
  await findMember(bob, "@carol:").getByText("Decrypts").waitFor();
  await findMember(bob, "@carol:").press("Enter");
  await bob.getByRole("button", { name: "Unpin identity" }).waitFor();
  assert.equal(await bob.getByRole("button", { name: "Ban" }).count(), 0);
  await bob.keyboard.press("Escape");
});

test("a moderator removes a device, which may join again, and locks the room", async () => {
  const [alice, emi] = [getPage("alice"), getPage("emi")];
  await findMember(alice, "@emi:").press("Enter");
  await pressButton(alice, "Remove from call");
  await emi.getByText("A moderator removed you from the call.").waitFor();
  await emi.getByText("6 of 6 senders no longer decrypt").waitFor();
  await checkLayout(emi, "removed");
  await pressButton(emi, "Join again");
  await findMember(alice, "@emi:").getByText("Decrypts").waitFor();

  await pressButton(alice, "Moderate");
  await pressButton(alice, "Lock room");
  await alice.getByRole("dialog").waitFor({ state: "hidden" });
  const outsider = await openPage(browser, await cluster.createCallLink(0, "outsider"));
  await pressButton(outsider, "Join");
  await waitForStatus(outsider, "Not in the call", 10_000);
});

test("the federation view needs the admin token, and shows a peer that fails", async () => {
  const server = cluster.getServer(0);
  const refused = await openPage(browser, `${server.url}/federation.html#token=${server.token}`);
  await refused.getByText("The server refused the token").waitFor();
  assert.equal(await refused.getByRole("table").count(), 0);
  await checkLayout(refused, "sign-in");

  const page = await openPage(browser, server.federation_view_url);
  await page.getByText("Agrees on 3 servers").waitFor();
  const peerRow = page.locator("#peers tr", { hasText: "server2.test" });
  assert.match(await peerRow.innerText(), /Direct\s+[\d.]+ ms\s+[\d.]+ m?s\s+1$/);
  await checkLayout(page, "federation");
  cluster.killServer(2);
  await peerRow.getByText("Down").waitFor();
  await peerRow.getByText("stale").waitFor();
  await page.getByText("No answer from server2.test").waitFor();
  await checkLayout(page, "federation-failure");
  await waitForStatus(getPage("carol"), "Muted for safety", 15_000);
  await checkLayout(getPage("carol"), "muted");
});

test("a moderator ends the call, and no page has had an error or loaded from another host", async () => {
  await pressButton(getPage("alice"), "Moderate");
  await pressButton(getPage("alice"), "End call for everyone");
  await getPage("bob").getByText("A moderator ended the call for everyone.").waitFor();
  assert.deepEqual(pageProblems, []);
});

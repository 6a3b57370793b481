// A call of several pages, from the link to the loss of a server.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import type { Page } from "playwright-core";
import {
  checkLayout,
  countBadges,
  findMember,
  joinCall,
  launchBrowser,
  openPage,
  pageProblems,
  pressButton,
  sendMessage,
  waitForStatus,
} from "../support/browser.js";
import { Cluster } from "../support/cluster.js";
import { waitUntil } from "../support/wait.js";

const [cluster, browser] = await Promise.all([Cluster.start(), launchBrowser()]);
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

test("a link leads to the call, and leaves no token in the address bar", async () => {
  const page = await openPage(browser, cluster.getServer(0).call_page_url);
  await page.getByLabel("Your name").waitFor();
  assert.equal(page.url(), `${cluster.getServer(0).url}/`);
  await checkLayout(page, "join");
  await page.reload();
  await joinCall(page, "Alice Moreau");
  pages.set("alice", page);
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
  await findMember(alice, "@bob:").press("Enter");
  await pressButton(alice, "Pin identity");
  await alice.getByRole("textbox", { name: "Message" }).focus();
  await findMember(alice, "@bob:").getByText("Pinned").waitFor();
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

test("a moderator removes a device, which may join again", async () => {
  const [alice, emi] = [getPage("alice"), getPage("emi")];
  await findMember(alice, "@emi:").press("Enter");
  await pressButton(alice, "Remove from call");
  await pressButton(alice, "Remove");
  await emi.getByText("A moderator removed you from the call, or you hung up this device from another.").waitFor();
  await emi.getByText("6 of 6 senders no longer decrypt").waitFor();
  await checkLayout(emi, "removed");
  await pressButton(emi, "Join again");
  await findMember(alice, "@emi:").getByText("Decrypts").waitFor();
});

test("a page whose server is down mutes itself, and no page has had an error or loaded from another host", async () => {
  cluster.killServer(2);
  await waitForStatus(getPage("carol"), "Muted for safety", 15_000);
  await checkLayout(getPage("carol"), "muted");
  assert.deepEqual(pageProblems, []);
});

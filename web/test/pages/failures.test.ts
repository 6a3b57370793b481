// What the call page says when its link, its server or its forwarder fails.

import assert from "node:assert/strict";
import { once } from "node:events";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { JoinRule } from "@rollcall/client";
import type { Page } from "playwright-core";
import { WebSocketServer } from "ws";
import {
  checkLayout,
  findButton,
  findMember,
  joinCall,
  pressButton,
  sendMessage,
  waitForStatus,
} from "../support/browser.js";
import { startPageSuite } from "../support/page-suite.js";
import { ReverseProxy } from "../support/proxy.js";
import { changeLink } from "../support/test-room.js";

const { cluster, createRoom } = await startPageSuite();

/** Expects a notice without the server's own message, and without a button that cannot succeed. */
async function checkFinalNotice(page: Page, expected: RegExp): Promise<void> {
  await page.getByRole("alert").getByText(expected).waitFor();
  assert.doesNotMatch(await page.locator("body").innerText(), /JWT|token|signature|URL|expected/);
  assert.equal(await page.getByRole("button", { name: /^Join/ }).count(), 0);
}

test("a bad link says what is wrong and what to do, before the user enters a name", async (context) => {
  const room = await createRoom(context);
  const link = await room.createLink(0, "bob");
  const token = await cluster.issueToken(0, "bob");
  const [damaged, refused] = [/incomplete or damaged. Copy the whole link/, /does not accept your link. Check that/];
  const cases = [
    ["no fragment", cluster.getServer(0).url, /open the call link that its organiser sent/],
    ["a cut link", link.slice(0, link.indexOf("&token")), damaged],
    ["a cut room ID", changeLink(link, { room: room.roomId.slice(0, 20) }), damaged],
    ["an ellipsis in the token", changeLink(link, { token: `${token.slice(0, 30)}…` }), damaged],
    ["an HTTP media URL", changeLink(link, { media: "http://127.0.0.1/" }), damaged],
    ["a cut token", changeLink(link, { token: token.slice(0, 30) }), refused],
    ["another server's token", changeLink(link, { token: await cluster.issueToken(1, "bob") }), refused],
  ] as const;
  for (const [name, badLink, expected] of cases) {
    await context.test(name, async () => checkFinalNotice(await room.openLink(badLink), expected));
  }
  const page = await room.openLink(changeLink(link, { token: "x" }));
  // `press` does not wait for its element to be visible.
  await checkFinalNotice(page, refused);
  await page.getByText("Technical details").press("Enter");
  await page.getByText(/not a JWT/).waitFor();
  await checkLayout(page, "bad-link");
});

test("a link to a room that does not exist says so", async (context) => {
  const room = await createRoom(context);
  const page = await room.openLink(await room.createLink(0, "bob", { room: `!${"A".repeat(43)}:server0.test` }));
  await pressButton(page, "Join");
  await checkFinalNotice(page, /does not exist. Ask the organiser/);
});

test("a locked room says to ask for an invitation, after which Join again works", async (context) => {
  const room = await createRoom(context, JoinRule.INVITE);
  const page = await room.openLink(await room.createLink(0, "bob"));
  await pressButton(page, "Join");
  await page.getByText("This room is locked. Ask a moderator to invite you").waitFor();
  await checkLayout(page, "locked");
  await room.service.inviteUser({ roomId: room.roomId, userId: "@bob:server0.test" });
  await pressButton(page, "Join again");
  await waitForStatus(page, "Connected", 10_000);
});

test("a hung forwarder shows in the status and on each message that it swallowed", async (context) => {
  const room = await createRoom(context);
  const proxy = await ReverseProxy.start(cluster.description.media_url);
  context.after(() => proxy.stop());
  const media = proxy.mapUrl(cluster.description.media_url);
  const alice = await room.addMember(0, "alice");
  const [bob, muted] = await Promise.all(
    ["bob", "muted"].map(async (user) => {
      const page = await room.openLink(await room.createLink(1, user, { media }));
      await joinCall(page, user);
      return page;
    }),
  );
  assert.ok(bob && muted);
  await pressButton(muted, "Mute");
  await sendMessage(bob, "delivered");
  await alice.getByText("delivered").waitFor();
  await bob.locator(".message", { hasText: /delivered$/ }).waitFor();

  proxy.isHung = true;
  await sendMessage(bob, "swallowed");
  const swallowed = bob.locator(".message", { hasText: "swallowed" });
  await swallowed.getByText("Sending…").waitFor();
  await swallowed.getByText("Not confirmed").waitFor();
  for (const page of [bob, muted]) await waitForStatus(page, "No media", 5_000);
  await sendMessage(bob, "kept");
  await bob.getByText("Not sent: the media server does not answer").waitFor();
  assert.equal(await bob.getByRole("textbox", { name: "Message" }).inputValue(), "kept");
  await checkLayout(bob, "no-media");

  proxy.isHung = false;
  await waitForStatus(bob, "Connected", 15_000);
  await pressButton(bob, "Send");
  await alice.getByText("kept").waitFor();
});

test("a forwarder that announces no pings gets none, and stays connected", async (context) => {
  const room = await createRoom(context);
  const server = new WebSocketServer({ host: "127.0.0.1", port: 0 });
  const messageSizes: number[] = [];
  server.on("connection", (socket) => socket.on("message", (message: Buffer) => messageSizes.push(message.length)));
  await once(server, "listening");
  const media = `ws://127.0.0.1:${(server.address() as AddressInfo).port}`;
  context.after(() => server.close());
  const page = await room.openLink(await room.createLink(0, "bob", { media }));
  await joinCall(page, "bob");
  await sendMessage(page, "hello");
  await sleep(6_000);
  await page.locator(".message", { hasText: /hello$/ }).waitFor({ timeout: 1_000 });
  assert.ok(messageSizes.length > 0 && messageSizes.every((size) => size > 32));
  await waitForStatus(page, "Connected", 1_000);
});

test("after End call the page claims no frames, and after a hang-up only while they arrive", async (context) => {
  const room = await createRoom(context);
  const [alice, bob, carol] = await Promise.all(["alice", "bob", "carol"].map((user) => room.addMember(0, user)));
  assert.ok(alice && bob && carol);
  for (const page of [bob, carol]) await findMember(page, "@alice:").getByText("Decrypts").waitFor();
  await pressButton(carol, "Hang up");
  await carol.getByText("Frames still arrive").waitFor();
  await room.service.endCall({ roomId: room.roomId });
  await bob.getByText("A moderator ended the call for everyone.").waitFor();
  assert.doesNotMatch(await bob.locator("body").innerText(), /Frames|Decrypts|Removed/);
  await checkLayout(bob, "ended");
  await carol.getByText("Frames still arrive").waitFor({ state: "hidden" });
});

// This test is last, because it moves a server's clock past the tokens' lifetime.
test("a token that expires mid-call ends the call with advice, and a new link works", async (context) => {
  const room = await createRoom(context);
  const link = await room.createLink(2, "bob");
  const page = await room.openLink(link);
  await joinCall(page, "bob");
  await cluster.restartServer(2, { ROLLCALL_DEBUG_WALL_CLOCK_OFFSET: "25h" });
  await checkFinalNotice(page, /Your link has expired. Ask the organiser for a new one/);
  await waitForStatus(page, "Not in the call", 1_000);
  await findButton(page, "Hang up").waitFor({ state: "hidden" });
  await checkLayout(page, "expired");
  await checkFinalNotice(await room.openLink(link), /Your link has expired/);

  await page.goto(changeLink(link, { token: await cluster.issueToken(2, "bob", "48h") }));
  await joinCall(page, "bob");
});

// The call page drops no input without saying so.

import assert from "node:assert/strict";
import { once } from "node:events";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { WebSocket, WebSocketServer } from "ws";
import { findButton, findMember, joinCall, pressButton, sendMessage, waitForStatus } from "../support/browser.js";
import { startPageSuite } from "../support/page-suite.js";

const { cluster, createRoom } = await startPageSuite();

test("a message that arrives after its sender's hang-up is shown", async (context) => {
  const room = await createRoom(context);
  const relay = new WebSocketServer({ host: "127.0.0.1", port: 0 });
  let delayedMessages: (() => void)[] | undefined;
  relay.on("connection", (socket, request) => {
    // Without pings, the page does not take the delay for a failure of the forwarder.
    const upstream = new WebSocket(new URL(String(request.url).replace("&ping=", ""), cluster.description.media_url));
    upstream.on("error", () => socket.close());
    socket.on("close", () => upstream.close());
    upstream.on("message", (message: Buffer) => {
      if (delayedMessages) delayedMessages.push(() => socket.send(message));
      else socket.send(message);
    });
  });
  await once(relay, "listening");
  context.after(() => relay.close());
  const media = `ws://127.0.0.1:${(relay.address() as AddressInfo).port}`;
  const alice = await room.openLink(await room.createLink(0, "alice", { media }));
  await joinCall(alice, "alice");
  const bob = await room.addMember(1, "bob");
  await findMember(alice, "@bob:").getByText("Decrypts").waitFor();

  delayedMessages = [];
  await sendMessage(bob, "goodbye");
  await bob.locator(".message", { hasText: /goodbye$/ }).waitFor();
  await pressButton(bob, "Hang up");
  await findMember(alice, "@bob:").waitFor({ state: "hidden" });
  for (const deliver of delayedMessages) deliver();
  delayedMessages = undefined;
  await alice.locator(".message", { hasText: /@bob:.*goodbye/ }).waitFor();
});

test("a hang-up waits for the message that is being encrypted", async (context) => {
  const room = await createRoom(context);
  const [alice, bob] = [await room.addMember(0, "alice"), await room.addMember(1, "bob")];
  await findMember(alice, "@bob:").getByText("Decrypts").waitFor();
  await bob.getByRole("textbox", { name: "Message" }).fill("goodbye");
  await bob.evaluate(() => ["send", "hang-up"].forEach((id) => document.getElementById(id)?.click()));
  await waitForStatus(bob, "Left", 10_000);
  await alice.getByText("goodbye").waitFor();
});

test("text over a limit is kept and refused, and text at the limit arrives whole", async (context) => {
  const room = await createRoom(context);
  const alice = await room.addMember(0, "alice");
  const bob = await room.openLink(await room.createLink(1, "bob"));
  const checkRefusal = async (id: string, text: string) => {
    await bob.locator(id).focus();
    await bob.keyboard.insertText(text);
    await bob.keyboard.press("Enter");
    assert.equal(await bob.locator(id).inputValue(), text);
    assert.match(
      await bob.locator(`${id}:invalid`).evaluate((input: HTMLElement) => input.title),
      /At most [\d,]+ characters/,
    );
  };
  await checkRefusal("#display-name", "n".repeat(65));
  await joinCall(bob, "bob");
  await findMember(alice, "@bob:").getByText("Decrypts").waitFor();
  await checkRefusal("#message", "m".repeat(2_001));
  const longest = "😀".repeat(2_000);
  await sendMessage(bob, longest);
  await alice.locator(".message p").waitFor();
  assert.deepEqual(await alice.locator(".message p").allInnerTexts(), [longest]);
});

test("two quick clicks on Send send two messages", async (context) => {
  const room = await createRoom(context);
  const [alice, bob] = [await room.addMember(0, "alice"), await room.addMember(1, "bob")];
  await findMember(alice, "@bob:").getByText("Decrypts").waitFor();
  const box = await findButton(bob, "Send").boundingBox();
  assert.ok(box);
  await bob.mouse.move(box.x + box.width / 2, box.y + box.height / 2);
  for (const clickCount of [1, 2]) {
    await bob.getByRole("textbox", { name: "Message" }).fill(`message ${clickCount}`);
    await bob.mouse.down({ clickCount });
    await bob.mouse.up({ clickCount });
    await sleep(50);
  }
  for (const text of ["message 1", "message 2"]) await alice.getByText(text).waitFor();
});

test("the roster and the message box can be reached in a short window", async (context) => {
  const room = await createRoom(context);
  const alice = await room.addMember(0, "alice");
  await room.addMember(1, "bob");
  for (const width of [667, 740, 360]) {
    await alice.setViewportSize({ width, height: 375 });
    await sleep(600); // The page ignores a quick second click at the same position.
    await findMember(alice, "@bob:").click();
    await pressButton(alice, "Close");
    await alice.getByRole("textbox", { name: "Message" }).click();
  }
});

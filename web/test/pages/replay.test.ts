// A forwarder cannot make the call page show a message twice.

import assert from "node:assert/strict";
import { once } from "node:events";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import { WebSocket, WebSocketServer } from "ws";
import { findMember, joinCall, pressButton, sendMessage, waitForStatus } from "../support/browser.js";
import { startPageSuite } from "../support/page-suite.js";

const { cluster, createRoom } = await startPageSuite();

test("a message that is replayed after a hang-up is not shown again", async (context) => {
  const room = await createRoom(context);
  const relay = new WebSocketServer({ host: "127.0.0.1", port: 0 });
  const deliveries: (() => void)[] = [];
  let isWithholding = false;
  relay.on("connection", (socket, request) => {
    // Without pings, the page does not take the delay for a failure of the forwarder.
    const upstream = new WebSocket(new URL(String(request.url).replace("&ping=", ""), cluster.description.media_url));
    upstream.on("error", () => socket.close());
    socket.on("close", () => upstream.close());
    upstream.on("message", (message: Buffer) => {
      deliveries.push(() => socket.send(message));
      if (!isWithholding) socket.send(message);
    });
  });
  await once(relay, "listening");
  context.after(() => relay.close());
  const media = `ws://127.0.0.1:${(relay.address() as AddressInfo).port}`;
  const alice = await room.openLink(await room.createLink(0, "alice", { media }));
  await joinCall(alice, "alice");
  const bob = await room.addMember(1, "bob");
  await findMember(alice, "@bob:").getByText("Decrypts").waitFor();
  await sendMessage(bob, "first");
  await alice.locator(".message", { hasText: /first$/ }).waitFor();

  isWithholding = true;
  await sendMessage(bob, "second");
  await bob.locator(".message", { hasText: /second$/ }).waitFor();
  await pressButton(alice, "Hang up");
  await waitForStatus(alice, "Left", 10_000);
  for (const deliver of deliveries) deliver();
  await alice.locator(".message", { hasText: /second$/ }).waitFor();
  assert.equal(await alice.locator(".message", { hasText: /first$/ }).count(), 1);
});

// The pages' texts describe what has really happened.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import { findMember, joinCall, pressButton, waitForStatus } from "../support/browser.js";
import { startPageSuite } from "../support/page-suite.js";
import { ReverseProxy } from "../support/proxy.js";

const { cluster, createRoom } = await startPageSuite();

test("the count of decrypted members omits one whose frames have stopped", async (context) => {
  const room = await createRoom(context);
  const [alice, bob] = [await room.addMember(0, "alice"), await room.addMember(1, "bob")];
  await alice.getByText("you decrypt 1").waitFor();
  await pressButton(bob, "Mute");
  await findMember(alice, "@bob:").getByText("Silent").waitFor();
  assert.match(await alice.locator("#roster-summary").innerText(), /you decrypt 0$/);
});

test("a disconnected page does not present its roster as current", async (context) => {
  const room = await createRoom(context);
  const proxy = await ReverseProxy.start(cluster.getServer(0).url);
  context.after(() => proxy.stop());
  const page = await room.openLink(proxy.mapUrl(await room.createLink(0, "bob")));
  await joinCall(page, "bob");
  await page.getByRole("banner").getByText("Public").waitFor();
  proxy.isHung = true;
  await page.getByText("1 when last connected").waitFor();
  await page.getByRole("banner").getByText("Public").waitFor({ state: "hidden", timeout: 2_000 });
  proxy.isHung = false;
  await page.getByText("1 in the call").waitFor();
});

test("the confirmation of a removal says how long the device can still read", async (context) => {
  const room = await createRoom(context);
  const alice = await room.addMember(0, "alice");
  await room.addMember(1, "bob");
  for (const action of ["Remove from call", "Ban"]) {
    await findMember(alice, "@bob:").press("Enter");
    await pressButton(alice, action);
    assert.match(await alice.getByRole("alertdialog").innerText(), /read messages for up to 15 s/);
    await pressButton(alice, "Cancel");
  }
});

test("a link that is cut within its media URL is named as a possible cause", async (context) => {
  const room = await createRoom(context);
  const media = cluster.description.media_url.replace(/^(ws:\/\/[^/]+).*/, "$1/v1/me");
  const page = await room.openLink(await room.createLink(0, "bob", { media }));
  await pressButton(page, "Join");
  await page.getByText(/Check that you copied the whole link/).waitFor();
});

test("a link that is cut before its media URL is named as a possible cause", async (context) => {
  const room = await createRoom(context);
  const link = await room.createLink(0, "bob");
  const page = await room.openLink(link.slice(0, link.indexOf("&media")));
  await pressButton(page, "Join");
  await page.getByText(/Neither your link nor the room names a media server.*copied the whole link/).waitFor();
  await room.service.setRoomSetting({ roomId: room.roomId, name: "sfu_url", value: cluster.description.media_url });
  await waitForStatus(page, "Connected", 10_000);
});

test("the federation view does not show a server with a failed health check as ready", async (context) => {
  const provider = createServer((_, response) => response.writeHead(500).end());
  await once(provider.listen(0, "127.0.0.1"), "listening");
  context.after(() => provider.close());
  const issuer = `http://127.0.0.1:${(provider.address() as AddressInfo).port}`;
  await cluster.restartServer(1, { ROLLCALL_OIDC_ISSUER: issuer, ROLLCALL_OIDC_AUDIENCE: "rollcall" });
  const page = await (await createRoom(context)).openLink(cluster.getServer(1).federation_view_url);
  await waitForStatus(page, "Check failed", 10_000);
  await page.getByRole("alert").getByText("The check identity_provider failed").waitFor();
});

// This test is last, because it kills a server.
test("a room that cannot be looked up during an outage is not blamed on the user's connection", async (context) => {
  const room = await createRoom(context);
  cluster.killServer(2);
  const page = await room.openLink(await room.createLink(0, "bob", { room: `!${"A".repeat(43)}:server2.test` }));
  await pressButton(page, "Join");
  await page.getByText(/Your server answers, but cannot admit you yet.*check the link/).waitFor({ timeout: 30_000 });
});

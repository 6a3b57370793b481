// The pages of a server of three nodes, while nodes fail.

import assert from "node:assert/strict";
import { after, test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { timestampFromMs } from "@bufbuild/protobuf/wkt";
import { createServices, JoinRule } from "@rollcall/client";
import { joinCall, launchBrowser, pressButton, waitForStatus } from "../support/browser.js";
import { Cluster } from "../support/cluster.js";
import { findRow, pressVisible, shareGuestLink, timeoutMs, Visitors } from "../support/hall.js";
import { waitUntil } from "../support/wait.js";

const browser = await launchBrowser();
after(() => browser.close());

/** Starts a server for one test, and opens a blank page. */
async function startNodes(context: TestContext) {
  const cluster = await Cluster.start({ serverCount: 1, nodeCount: 3 });
  const page = await browser.newPage();
  page.setDefaultTimeout(15_000);
  context.after(async () => {
    await page.close();
    await cluster.stop();
  });
  const server = cluster.getServer(0);
  const nodes = [server, ...(server.other_nodes ?? [])];
  const leader = await waitUntil("a node leads three voters", 30_000, async () => {
    const { admin } = createServices({ serverUrl: server.url, token: server.admin_token });
    const voters = (await admin.getStatus({})).nodes.filter((node) => node.isVoter && node.isReachable);
    if (voters.length < 3) return undefined;
    for (const node of nodes) {
      const metrics = await fetch(`${node.url}/metrics`, {
        headers: { Authorization: `Bearer ${server.admin_token}` },
      });
      if (/^rollcall_node_leader 1$/m.test(await metrics.text())) return node;
    }
    return undefined;
  });
  const [follower, otherFollower] = nodes.filter((node) => node !== leader);
  assert.ok(follower && otherFollower);
  const { rooms } = createServices({ serverUrl: leader.url, token: server.token });
  return { cluster, server, roomId: cluster.description.room_id, rooms, page, leader, follower, otherFollower };
}

test("after the loss of its node, the call page survives a network outage", async (context) => {
  const { server, roomId, rooms, page, follower } = await startNodes(context);
  let isOnline = true;
  const sockets: { close(): Promise<void> }[] = [];
  await page.route("**/healthz", (route) => (isOnline ? route.continue() : route.abort()));
  await page.routeWebSocket(/\/v1\/device/, (socket) => {
    if (isOnline) sockets.push(socket, socket.connectToServer());
    else void socket.close();
  });
  await page.goto(server.call_page_url.replace(server.url, follower.url));
  await joinCall(page, "Alice");
  const listMembershipIds = async () => (await rooms.getRoster({ roomId })).entries.map((entry) => entry.membershipId);
  const expectedIds = await listMembershipIds();
  const socketCount = sockets.length;
  process.kill(follower.pid, "SIGKILL");
  await waitUntil("the page dials another node", 10_000, () => sockets.length > socketCount);
  await waitForStatus(page, "Connected", 10_000);

  isOnline = false;
  await Promise.all(sockets.map((socket) => socket.close()));
  await sleep(4_000);
  isOnline = true;
  await waitForStatus(page, "Connected", 8_000);
  assert.deepEqual(await listMembershipIds(), expectedIds);
});

test("after the loss of its node, the call page follows the room and moderates it", async (context) => {
  const { server, roomId, rooms, page, follower } = await startNodes(context);
  await page.goto(server.call_page_url.replace(server.url, follower.url));
  await joinCall(page, "Alice");
  await page.getByRole("banner").getByText("Public").waitFor();
  process.kill(follower.pid, "SIGKILL");
  await rooms.setJoinRule({ roomId, joinRule: JoinRule.INVITE });
  await page.getByRole("banner").getByText("Locked").waitFor({ timeout: 25_000 });
  await pressButton(page, "Moderate");
  await pressButton(page, "Unlock room");
  await pressButton(page, "Make public");
  await page.getByRole("banner").getByText("Public").waitFor();
  assert.equal((await rooms.getRoom({ roomId })).joinRule, JoinRule.PUBLIC);
});

test("after the loss of their node, the waiting room and its guest move to another", async (context) => {
  const { cluster, server, follower, otherFollower } = await startNodes(context);
  const visitors = new Visitors(cluster, browser);
  context.after(() => visitors.closePages());
  const firstChair = await visitors.createHall("Budget hearing");
  await pressVisible(firstChair, "Open the call");
  const link = await shareGuestLink(firstChair);
  const { room } = Object.fromEntries(new URLSearchParams(new URL(link).hash.slice(1)));
  const chair = await visitors.openLink(
    `${follower.url}/#${new URLSearchParams({ token: server.token, room: room ?? "" })}`,
  );
  await joinCall(chair, "Alice");
  const guest = await visitors.enterAsGuest(link.replace(server.url, follower.url), "Ana");
  await waitForStatus(guest, "Waiting", timeoutMs);
  await findRow(chair, "Waiting room", "Ana").waitFor();

  process.kill(follower.pid, "SIGKILL");
  await visitors.enterAsGuest(link.replace(server.url, otherFollower.url), "Ben");
  await findRow(chair, "Waiting room", "Ben").waitFor();
  await pressVisible(findRow(chair, "Waiting room", "Ana"), "Admit");
  await waitForStatus(guest, "Listening", timeoutMs);
});

test("after the loss of its node, My rooms is rung, and answers on another", async (context) => {
  const { cluster, roomId, rooms, server, page, follower } = await startNodes(context);
  const discovery = page.waitForEvent("websocket").then((socket) => socket.waitForEvent("close"));
  await page.goto(`${follower.url}/#token=${await cluster.issueToken(0, "farid")}`);
  await page.getByText("You are in no room").waitFor();
  await discovery;
  process.kill(follower.pid, "SIGKILL");
  const ringUntil = timestampFromMs(Date.now() + 60_000);
  await rooms.inviteUser({ roomId, userId: `@farid:${server.name}`, ringUntil });
  await pressVisible(page, "Answer");
  await pressVisible(page, "Join");
  await page.getByText("1 in the call").waitFor();
});

test("the federation view outlasts its node, and shows a new leader, a warning, and what it cannot know", async (context) => {
  const { server, page, leader, otherFollower } = await startNodes(context);
  await page.goto(server.federation_view_url.replace(server.url, leader.url));
  const nodes = page.locator("#nodes");
  await nodes.getByText("Leader").waitFor();
  process.kill(leader.pid, "SIGKILL");
  const deadRow = nodes.locator("tr", { hasText: "Unreachable" });
  await deadRow.waitFor();
  await nodes.getByText("Leader").waitFor();
  assert.doesNotMatch(await deadRow.innerText(), /commit/);
  await page.getByText(/The check nodes warns: .* is unreachable/).waitFor();

  process.kill(otherFollower.pid, "SIGKILL");
  await waitForStatus(page, "Not ready", 20_000);
  await page.locator("#mirrors").getByText("Unknown while the server is not ready").waitFor();
  await page.locator("#peers").getByText("Unknown while the server is not ready").waitFor();
  assert.doesNotMatch(await page.locator("body").innerText(), /No mirror|no other server|0 of 0|0 commits/);
});

// The call page in a hall whose media goes through a real LiveKit.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { checkLayout, launchBrowser, pageProblems, waitForStatus } from "../support/browser.js";
import { Cluster } from "../support/cluster.js";
import { fakeDeviceArguments, findRow, pressVisible, shareGuestLink, timeoutMs, Visitors } from "../support/hall.js";
import { LiveKitSfu, loopbackMediaArguments } from "../support/livekit.js";
import { waitUntil } from "../support/wait.js";

async function waitUntilSeen(viewer: Page, name: string): Promise<void> {
  const video = findRow(viewer, "Stage", name).locator("video");
  const countFrames = () =>
    video.evaluate((element: HTMLVideoElement) => element.getVideoPlaybackQuality().totalVideoFrames);
  await waitUntil(`the video of ${name}`, timeoutMs, async () => (await countFrames()) >= 3);
}

function hasLoadedLiveKit(page: Page): Promise<boolean> {
  return page.evaluate(() =>
    performance.getEntriesByType("resource").some(({ name }) => name.includes("/livekit-client-")),
  );
}

test("a guest with the floor is heard and seen through LiveKit, which the page loads on demand", async (context) => {
  const cluster = await Cluster.start();
  context.after(() => cluster.stop());
  const browser = await launchBrowser([...loopbackMediaArguments, ...fakeDeviceArguments]);
  context.after(() => browser.close());
  const sfu = await LiveKitSfu.start(cluster);
  context.after(() => sfu.stop());
  const visitors = new Visitors(cluster, browser);
  const chair = await visitors.createHall("Budget hearing", sfu.url);
  await pressVisible(chair, "Open the call");
  const guest = await visitors.enterAsGuest(await shareGuestLink(chair), "Ana");
  await waitForStatus(guest, "Waiting", timeoutMs);
  assert.equal(await hasLoadedLiveKit(guest), false);
  await pressVisible(chair, "Admit");
  await pressVisible(chair, "Camera");
  await waitUntilSeen(guest, "Alice Moreau");
  assert.equal(await hasLoadedLiveKit(guest), true);

  await pressVisible(guest, "Raise hand");
  await pressVisible(chair, "Next speaker");
  for (const source of ["Microphone", "Camera"]) await pressVisible(guest, source);
  await waitUntilSeen(chair, "Ana");
  await findRow(chair, "Stage", "Ana").getByText("Speaking").waitFor();
  for (const [name, page] of Object.entries({ chair, guest })) await checkLayout(page, `livekit-${name}`);
  await pressVisible(findRow(chair, "Stage", "Ana"), "Take the floor");
  for (const page of [chair, guest]) await findRow(page, "Stage", "Ana").waitFor({ state: "detached" });
  assert.deepEqual(
    pageProblems.filter((problem) => !problem.startsWith(`request to ${sfu.url}/`)),
    [],
  );
});

test("a page that outlives its server's release reloads for LiveKit, and returns to its call", async (context) => {
  const cluster = await Cluster.start({ serverCount: 1 });
  context.after(() => cluster.stop());
  const browser = await launchBrowser([...loopbackMediaArguments, ...fakeDeviceArguments]);
  context.after(() => browser.close());
  const sfu = await LiveKitSfu.start(cluster);
  context.after(() => sfu.stop());
  const visitors = new Visitors(cluster, browser);
  const chair = await visitors.createHall("Budget hearing", sfu.url);
  await pressVisible(chair, "Open the call");
  const guest = await visitors.enterAsGuest(await shareGuestLink(chair), "Ana");
  await waitForStatus(guest, "Waiting", timeoutMs);
  let reloadCount = 0;
  guest.on("request", (request) => (reloadCount += Number(request.isNavigationRequest())));
  await guest.route("**/livekit-client-*", (route) =>
    reloadCount > 0 ? route.continue() : route.fulfill({ status: 404 }),
  );
  await pressVisible(chair, "Admit");
  await pressVisible(chair, "Camera");
  await waitUntilSeen(guest, "Alice Moreau");
  assert.equal(reloadCount, 1);

  // This is how a page of release 0.4 asks for LiveKit.
  await Promise.all([guest.waitForEvent("load"), guest.evaluate(`void import("./call-sfu.js")`)]);
  await waitUntilSeen(guest, "Alice Moreau");
});

test("a guest whose node is lost in the waiting room sees the chair through LiveKit", async (context) => {
  const cluster = await Cluster.start({ serverCount: 1, nodeCount: 3 });
  context.after(() => cluster.stop());
  const browser = await launchBrowser([...loopbackMediaArguments, ...fakeDeviceArguments]);
  context.after(() => browser.close());
  const sfu = await LiveKitSfu.start(cluster);
  context.after(() => sfu.stop());
  const [server, visitors] = [cluster.getServer(0), new Visitors(cluster, browser)];
  const lostNode = server.other_nodes?.[0];
  assert.ok(lostNode);
  const chair = await visitors.createHall("Budget hearing", sfu.url);
  await pressVisible(chair, "Open the call");
  const guest = await visitors.openLink((await shareGuestLink(chair)).replace(server.url, lostNode.url));
  const workerStart = guest.waitForEvent("worker", (worker) => worker.url().endsWith("transform-worker.js"));
  await guest.getByLabel("Your name").fill("Ana");
  await pressVisible(guest, "Join");
  await waitForStatus(guest, "Waiting", timeoutMs);
  await workerStart;
  process.kill(lostNode.pid, "SIGKILL");
  await pressVisible(chair, "Admit");
  await pressVisible(chair, "Camera");
  await waitUntilSeen(guest, "Alice Moreau");
});

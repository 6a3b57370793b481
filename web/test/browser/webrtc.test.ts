// WebRTC media between Chromium pages through the transform worker, over a relay that loses 2% of the packets.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Page } from "playwright-core";
import { launchBrowser, openPage, pageProblems } from "../support/browser.js";
import { Cluster } from "../support/cluster.js";
import { LossyRelay } from "../support/lossy-relay.js";
import { serveScript } from "../support/site.js";
import { waitUntil } from "../support/wait.js";
import type { TrackCounts } from "./webrtc-page.js";

const mimeTypes = ["audio/opus", "video/VP8", "video/VP9", "video/H264"];
const starvedTimeoutMs = 300_000;
const [cluster, site, browser] = await Promise.all([
  Cluster.start(),
  serveScript(new URL("webrtc-page.ts", import.meta.url)),
  launchBrowser([
    "--allow-loopback-in-peer-connection",
    "--force-webrtc-ip-handling-policy=default",
    "--disable-features=WebRtcHideLocalIpsWithMdns",
    "--autoplay-policy=no-user-gesture-required",
    "--use-fake-device-for-media-stream",
  ]),
]);
const relays: LossyRelay[] = [];
after(async () => {
  await browser.close();
  for (const closable of [site, ...relays]) closable.close();
  await cluster.stop();
});

type Peer = Window["peer"];

interface Device {
  readonly page: Page;
  readonly id: string;
}

function callPeer<Name extends keyof Peer>(page: Page, name: Name, ...input: Parameters<Peer[Name]>) {
  return page.evaluate<Awaited<ReturnType<Peer[Name]>>>(`peer.${name}(...${JSON.stringify(input)})`);
}

let deviceCount = 0;

async function joinDevice(): Promise<Device> {
  const serverIndex = deviceCount++ % 3;
  // With this permission, Chromium gathers candidates on every interface, loopback included.
  const page = await openPage(browser, site.url, { permissions: ["microphone"] });
  const token = await cluster.issueToken(serverIndex, `user${deviceCount}`);
  const id = await callPeer(page, "joinCall", cluster.getServer(serverIndex).url, token, cluster.description.room_id);
  return { page, id };
}

/** Sends one track for each of `types` from `source` to `target`. */
async function connectDevices(
  source: Device,
  target: Device,
  { types = mimeTypes, encrypts = true, decrypts = true } = {},
) {
  const relay = await LossyRelay.start();
  const name = String(relays.push(relay));
  const offer = relay.rewriteDescription(0, await callPeer(source.page, "createOffer", name, types, encrypts));
  const answer = await callPeer(target.page, "createAnswer", name, offer, decrypts ? source.id : "");
  await callPeer(source.page, "acceptAnswer", name, relay.rewriteDescription(1, answer));
  const readCounts = ({ page }: Device) => callPeer(page, "readCounts", name);
  return { name, relay, readSent: () => readCounts(source), readReceived: () => readCounts(target) };
}

type Link = Awaited<ReturnType<typeof connectDevices>>;

const readFrameCounts = async (link: Link) => (await link.readReceived()).map(({ frameCount }) => frameCount);
const readErrors = ({ page }: Device) => callPeer(page, "getErrors");
const closeDevices = (...devices: Device[]) =>
  Promise.all(devices.map(({ page }) => callPeer(page, "leaveCall").then(() => page.close())));

/** Returns how much media has left the sender, as the relay and the receiver count it. A padded packet can carry some. */
async function readMediaVolume(link: Link) {
  const payloadSize = (await link.readReceived()).reduce((sum, counts) => sum + counts.payloadSize, 0);
  return { packetCount: link.relay.framePacketCount, payloadSize };
}

/**
 * Requires 10 more frames on each track within 10 s. A busy machine can slow an encoder to under a frame a second, so a
 * video track has until its sender has encoded 20.
 */
async function waitForFrames(link: Link, trackCount = mimeTypes.length): Promise<void> {
  // The page of a sender that has only audio may be blocked.
  const readEncodedCounts = async () =>
    (trackCount > 1 ? await link.readSent() : []).map(({ frameCount }) => frameCount);
  const [start, encodedStart, startMs] = [await readFrameCounts(link), await readEncodedCounts(), Date.now()];
  await waitUntil("10 more frames on each track", starvedTimeoutMs, async () => {
    const isOverdue = Date.now() - startMs > 10_000;
    const [encoded, counts] = [isOverdue ? await readEncodedCounts() : [], await readFrameCounts(link)];
    const lateIndexes = [...Array(trackCount).keys()].filter(
      (index) => (counts[index] ?? 0) < (start[index] ?? 0) + 10,
    );
    for (const index of isOverdue ? lateIndexes : []) {
      const isStarved = index > 0 && (encoded[index] ?? 0) < (encodedStart[index] ?? 0) + 20;
      assert.ok(isStarved, `track ${index} has not decoded 10 more frames within 10 s`);
    }
    return lateIndexes.length === 0;
  });
}

/** Returns each track's counts, and the share of its frames that were decoded. */
async function measureDecoding(link: Link): Promise<(TrackCounts & { share: number })[]> {
  const [sent, received] = await Promise.all([link.readSent(), link.readReceived()]);
  return received.map((counts, index) => ({
    ...counts,
    share: counts.frameCount / (counts.dueCount || (sent[index]?.frameCount ?? NaN)),
  }));
}

test("every codec decodes through a join and a leave, and the leaver is locked out", async (context) => {
  const [source, stayer, leaver] = [await joinDevice(), await joinDevice(), await joinDevice()];
  const [encrypted, plain, leaving] = await Promise.all([
    connectDevices(source, stayer),
    connectDevices(source, stayer, { encrypts: false, decrypts: false }),
    connectDevices(source, leaver),
  ]);
  await waitForFrames(leaving);
  await sleep(3_000);
  const joiner = await joinDevice();
  const joining = await connectDevices(source, joiner);
  await waitForFrames(joining);

  // The leaver keeps its keys and its connection.
  await callPeer(leaver.page, "leaveCall");
  await sleep(15_000);
  const [lockedOutCounts, packetCount] = [await readFrameCounts(leaving), leaving.relay.mediaPacketCount];
  await sleep(5_000);
  await waitUntil(
    "200 more packets to the leaver",
    starvedTimeoutMs,
    () => leaving.relay.mediaPacketCount > packetCount + 200,
  );
  assert.deepEqual(await readFrameCounts(leaving), lockedOutCounts);

  await callPeer(source.page, "closeConnection", joining.name);
  await callPeer(source.page, "closeConnection", leaving.name);
  await waitUntil(
    "200 frames on each plain track",
    starvedTimeoutMs,
    async () => Math.min(...(await readFrameCounts(plain))) > 200,
  );
  const [actual, expected] = await Promise.all([measureDecoding(encrypted), measureDecoding(plain)]);
  context.diagnostic(`lost ${encrypted.relay.droppedCount} of ${encrypted.relay.mediaPacketCount} packets`);
  assert.ok(encrypted.relay.droppedCount > 0.018 * encrypted.relay.mediaPacketCount);
  for (const [index, mimeType] of mimeTypes.entries()) {
    const [withKeys, without] = [actual[index], expected[index]];
    const description = `${mimeType}: encrypted ${JSON.stringify(withKeys)}, plain ${JSON.stringify(without)}`;
    context.diagnostic(description);
    assert.ok(withKeys && without && without.frameCount > 200, description);
    assert.ok(withKeys.share >= 0.98 * without.share, description);
    assert.ok(withKeys.keyFrameCount <= without.keyFrameCount + 3, description);
    assert.ok(Math.abs(withKeys.level - without.level) <= 0.1 * without.level, description);
  }
  assert.deepEqual([await readErrors(source), await readErrors(stayer)], [[], []]);
  await closeDevices(source, stayer, joiner, leaver);
});

test("the worker stops at the end of its key's validity while the page is stalled, and resumes after a rejoin", async () => {
  const [source, target, stalledTarget] = [await joinDevice(), await joinDevice(), await joinDevice()];
  // An oscillator runs without the page's thread, and a canvas does not.
  const link = await connectDevices(source, target, { types: ["audio/opus"] });
  const stalledLink = await connectDevices(source, stalledTarget, { types: ["audio/opus"] });
  await Promise.all([waitForFrames(link, 1), waitForFrames(stalledLink, 1)]);
  // That is longer than the lease.
  const stalls = [source, stalledTarget].map(({ page }) => callPeer(page, "blockThread", 23_000));
  await sleep(2_000);
  await waitForFrames(link, 1);
  await sleep(12_500);
  const volume = await readMediaVolume(link);
  assert.ok(volume.packetCount > 0 && volume.payloadSize > 0);
  await sleep(1_000);
  assert.deepEqual(await readMediaVolume(link), volume);
  await Promise.all(stalls);

  for (const { page, id } of [source, stalledTarget]) {
    await waitUntil("a rejoin", 10_000, async () => ((await callPeer(page, "getMembershipId")) ?? id) !== id);
  }
  await Promise.all([waitForFrames(link, 1), waitForFrames(stalledLink, 1)]);
  await closeDevices(source, target, stalledTarget);
});

test("a reused receiver decodes another sender only after setSender", async () => {
  const [source, target] = [await joinDevice(), await joinDevice()];
  const link = await connectDevices(source, target);
  await waitForFrames(link);
  const token = await cluster.issueToken(0, "second-sender");
  const secondId = await callPeer(
    source.page,
    "joinCall",
    cluster.getServer(0).url,
    token,
    cluster.description.room_id,
  );
  await callPeer(source.page, "reattachSenders");
  await sleep(1_500);
  const frameCounts = await readFrameCounts(link);
  await sleep(1_000);
  assert.deepEqual(await readFrameCounts(link), frameCounts);
  await callPeer(target.page, "setSender", secondId);
  await waitForFrames(link);
  await closeDevices(source, target);
});

test("a sender that was a listener resumes with a key frame that no receiver has to request", async () => {
  const [source, target] = [await joinDevice(), await joinDevice()];
  const link = await connectDevices(source, target);
  await waitForFrames(link);
  const countKeyFrames = () => callPeer(source.page, "countUnrequestedKeyFrames");
  await callPeer(source.page, "updateEntry", false);
  await sleep(1_500);
  const start = await countKeyFrames();
  assert.equal(start.length, 3);
  // A receiver's request can coincide with such a key frame, so one attempt may not raise a count.
  await waitUntil("an unrequested key frame on each video track", 30_000, async () => {
    await callPeer(source.page, "updateEntry", true);
    await waitForFrames(link);
    const counts = await countKeyFrames();
    await callPeer(source.page, "updateEntry", false);
    await sleep(1_500);
    return counts.every((count, index) => count > (start[index] ?? Infinity));
  });
  assert.deepEqual(await readErrors(source), []);
  await closeDevices(source, target);
});

test("a connection on which Chromium can ignore a transform is refused", async () => {
  const device = await joinDevice();
  for (const side of ["sender", "receiver"] as const) {
    await assert.rejects(callPeer(device.page, "attachToDefaultConnection", side), /encodedInsertableStreams: true/);
  }
  await closeDevices(device);
});

test("an unsupported codec is refused by name, and none of its frames is sent", async () => {
  const [source, target] = [await joinDevice(), await joinDevice()];
  const link = await connectDevices(source, target, { types: ["video/AV1", "audio/PCMU"], decrypts: false });
  await waitUntil("30 encoded frames", 10_000, async () => ((await link.readSent())[0]?.frameCount ?? 0) > 30);
  assert.deepEqual((await readErrors(source)).toSorted(), [
    "cannot encrypt or decrypt audio/PCMU: expected Opus, VP8, VP9 or H.264",
    "cannot encrypt or decrypt video/AV1: expected Opus, VP8, VP9 or H.264",
  ]);
  assert.deepEqual(await readMediaVolume(link), { packetCount: 0, payloadSize: 0 });
  await closeDevices(source, target);
});

test("a receiver drops frames that are not encrypted", async () => {
  const [source, target] = [await joinDevice(), await joinDevice()];
  const link = await connectDevices(source, target, { encrypts: false });
  await waitUntil("300 packets", 10_000, () => link.relay.mediaPacketCount > 300);
  assert.deepEqual((await readFrameCounts(link)).filter(Boolean), []);
  await closeDevices(source, target);
  assert.deepEqual(pageProblems, []);
});

test("without its worker, a sender reports that and sends nothing in the clear", async () => {
  site.files.delete("transform-worker.js");
  const [source, target] = [await joinDevice(), await joinDevice()];
  const link = await connectDevices(source, target, { types: ["audio/opus", "video/VP8"], decrypts: false });
  await waitUntil("30 encoded frames", 10_000, async () => ((await link.readSent())[1]?.frameCount ?? 0) > 30);
  assert.deepEqual(new Set(await readErrors(source)), new Set(["transform-worker.js failed, so no frame passes"]));
  assert.deepEqual(await readMediaVolume(link), { packetCount: 0, payloadSize: 0 });
});

// Audio and video between Chromium pages on three servers, through a real LiveKit and its gateway.

import assert from "node:assert/strict";
import { once } from "node:events";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { createServices } from "@rollcall/client";
import type { Dialog, Page } from "playwright-core";
import { launchBrowser } from "../support/browser.js";
import { Cluster } from "../support/cluster.js";
import { LiveKitSfu, loopbackMediaArguments } from "../support/livekit.js";
import { ReverseProxy } from "../support/proxy.js";
import { serveScript } from "../support/site.js";
import { waitUntil } from "../support/wait.js";
import type { Encryption, Reception } from "./livekit-page.js";

const encryptions: Encryption[] = ["sframe", "keyProvider"];
const timeoutMs = 30_000;
const [cluster, site, browser] = await Promise.all([
  Cluster.start(),
  serveScript(new URL("livekit-page.ts", import.meta.url)),
  launchBrowser(loopbackMediaArguments),
]);
const closeables: { stop(): unknown }[] = [cluster];
after(async () => {
  await browser.close();
  site.close();
  for (const closeable of closeables.toReversed()) await closeable.stop();
});
const sfu = await LiveKitSfu.start(cluster);
closeables.push(sfu);
const services = createServices({ serverUrl: cluster.getServer(0).url, token: cluster.getServer(0).token });
const pageErrors: string[] = [];

type Device = Window["device"];

function callDevice<Name extends keyof Device>(page: Page, name: Name, ...input: Parameters<Device[Name]>) {
  return page.evaluate<Awaited<ReturnType<Device[Name]>>>(`device.${name}(...${JSON.stringify(input)})`);
}

const formatUserId = (serverIndex: number) => `@member:${cluster.getServer(serverIndex).name}`;
const createRoom = () => sfu.createRoom(...[0, 1, 2].map(formatUserId));

/** Joins as the user "member" of one server, with its camera and microphone on. */
async function joinDevice(
  roomId: string,
  encryption: Encryption,
  serverIndex: number,
  { isSender = true, serverUrl = cluster.getServer(serverIndex).url } = {},
) {
  const page = await browser.newPage({ permissions: ["camera", "microphone"] });
  page.on("pageerror", (error) => pageErrors.push(String(error.stack)));
  await page.goto(site.url);
  const token = await cluster.issueToken(serverIndex, "member");
  const [response] = await Promise.all([
    page.waitForResponse((response) => response.url() === `${sfu.url}/token` && response.ok()),
    callDevice(page, "joinCall", serverUrl, token, roomId, encryption, isSender),
  ]);
  await callDevice(page, "setDevices", { camera: true, microphone: true });
  return { page, access: (await response.json()) as { url: string; token: string } };
}

async function readReception(source: Page, target: Page): Promise<Reception> {
  return callDevice(target, "readReception", await callDevice(source, "getMembershipId"));
}

async function waitForMedia(source: Page, target: Page, { hasAudio = true } = {}): Promise<void> {
  let start = await readReception(source, target);
  await waitUntil("more decoded video and audio", timeoutMs, async () => {
    const reception = await readReception(source, target);
    if (reception.trackSids.join() !== start.trackSids.join()) start = reception;
    const isHeard = reception.audioFrameCount >= start.audioFrameCount + 10;
    return reception.videoFrameCount >= start.videoFrameCount + 3 && (isHeard || !hasAudio);
  });
}

async function waitForAllMedia(...pages: Page[]): Promise<void> {
  const pairs = pages.flatMap((source) => pages.flatMap((target) => (source === target ? [] : { source, target })));
  await Promise.all(pairs.map(({ source, target }) => waitForMedia(source, target)));
}

/** Blocks the page's thread without using the CPU, and returns the function that ends that. */
async function blockThread(page: Page): Promise<() => Promise<void>> {
  const opening = once(page as unknown as EventTarget, "dialog");
  await page.evaluate("setTimeout(alert)");
  const [dialog] = (await opening) as [Dialog];
  return () => dialog.dismiss();
}

async function closePages(...pages: Page[]): Promise<void> {
  await Promise.all(pages.map((page) => page.close()));
  assert.deepEqual(pageErrors.splice(0), []);
}

for (const encryption of encryptions) {
  test(`a meeting with ${encryption} encryption`, async (context) => {
    const roomId = await createRoom();
    await services.rooms.setRoomSetting({ roomId, name: "send_level", value: "0" });
    const proxy = await ReverseProxy.start(cluster.getServer(1).url);
    closeables.push(proxy);
    const [{ page: anna }, { page: bert }] = await Promise.all([
      joinDevice(roomId, encryption, 0),
      joinDevice(roomId, encryption, 1, { serverUrl: proxy.mapUrl(cluster.getServer(1).url) }),
    ]);
    await waitForAllMedia(anna, bert);
    // From this age on, a key is ratcheted for a joiner.
    await sleep(1_000);
    const readPair = async () => {
      const receptions = await Promise.all([readReception(anna, bert), readReception(bert, anna)]);
      return receptions.map(({ keyFrameRequestCount, trackSids }) => ({ keyFrameRequestCount, trackSids }));
    };
    const pairBeforeJoin = await readPair();
    const { page: carl, access } = await joinDevice(roomId, encryption, 2, { isSender: false });

    await context.test("a third joiner disturbs nobody", async () => {
      await Promise.all([waitForMedia(anna, carl), waitForMedia(bert, carl)]);
      await waitForAllMedia(anna, bert);
      // A video frame that is not decrypted makes its receiver request a key frame.
      assert.deepEqual(await readPair(), pairBeforeJoin);
    });

    await context.test("a device without a key publishes its tracks, and no byte of them", async () => {
      await waitUntil("both tracks", timeoutMs, async () => (await callDevice(carl, "listSources")).length === 2);
      await waitForMedia(anna, carl);
      assert.equal(await callDevice(carl, "readSentSize"), 0);
    });

    await context.test(
      "the online event replaces a dead connection, without any timeout of over a second",
      async () => {
        await callDevice(bert, "postponeLongTimers");
        proxy.hangOpenWebSockets();
        await callDevice(carl, "startSpeaking");
        await waitForMedia(carl, anna);
        // Carl's key can reach Bert only on a new connection.
        await bert.evaluate("dispatchEvent(new Event('online'))");
        await waitForMedia(carl, bert);
        await callDevice(bert, "releaseLongTimers");
        await waitForAllMedia(anna, bert, carl);
      },
    );

    await context.test("a silenced member is not decrypted, even while neither it nor the SFU knows", async () => {
      const request = { roomId, userId: formatUserId(1) };
      proxy.isHung = true;
      sfu.signalGateway("SIGSTOP");
      try {
        await services.stage.setSilenced({ ...request, isSilenced: true });
        await waitUntil("packets of which none is decoded", 10_000, async () => {
          const start = await readReception(bert, anna);
          await sleep(400);
          const end = await readReception(bert, anna);
          const isSilent =
            end.audioFrameCount === start.audioFrameCount && end.videoFrameCount === start.videoFrameCount;
          return isSilent && end.payloadSize > start.payloadSize;
        });
      } finally {
        sfu.signalGateway("SIGCONT");
      }
      await waitUntil("no track", timeoutMs, async () => (await readReception(bert, anna)).trackSids.length === 0);
      proxy.hangOpenWebSockets();
      proxy.isHung = false;
      await bert.evaluate("dispatchEvent(new Event('online'))");
      await services.stage.setSilenced({ ...request, isSilenced: false });
      await waitForAllMedia(anna, bert, carl);
    });

    await context.test("a member that stops speaking sends nothing, until it starts again", async () => {
      await callDevice(anna, "stopSpeaking");
      await waitUntil("no more bytes", timeoutMs, async () => {
        const sentSize = await callDevice(anna, "readSentSize");
        await sleep(300);
        return sentSize === (await callDevice(anna, "readSentSize"));
      });
      await callDevice(anna, "startSpeaking");
      await waitForMedia(anna, bert);
    });

    await context.test("a banned member is evicted within a second, and its token is refused", async () => {
      const id = await callDevice(carl, "getMembershipId");
      await callDevice(carl, "hideCallEnd");
      assert.ok((await sfu.listIdentities(roomId)).includes(id));
      const requestedAtMs = Date.now();
      await services.rooms.banUser({ roomId, userId: formatUserId(2) });
      await waitUntil("the eviction", 1_000, async () => !(await sfu.listIdentities(roomId)).includes(id));
      context.diagnostic(`evicted ${Date.now() - requestedAtMs} ms after the request`);
      await assert.rejects(callDevice(carl, "connectWithToken", access.url, access.token), /has (left|ended)/);
      assert.ok(!(await sfu.listIdentities(roomId)).includes(id));
      await waitForAllMedia(anna, bert);
    });

    await context.test("a hang-up disconnects from LiveKit", async () => {
      await callDevice(bert, "leaveCall");
      await waitUntil(
        "a disconnection",
        timeoutMs,
        async () => (await callDevice(bert, "getRoomState")) === "disconnected",
      );
      assert.deepEqual(await callDevice(bert, "listSources"), []);
      assert.deepEqual(await callDevice(anna, "getErrors"), []);
    });
    await closePages(anna, bert, carl);
  });
}

test("a room without an SFU is reported by name, and a later setting is followed", async () => {
  const roomId = await createRoom();
  await services.rooms.setRoomSetting({ roomId, name: "sfu_url", value: "" });
  const page = await browser.newPage({ permissions: ["microphone"] });
  await page.goto(site.url);
  const { url, token } = cluster.getServer(0);
  await assert.rejects(callDevice(page, "joinCall", url, token, roomId, "sframe", false), /sfu_url/);
  await services.rooms.setRoomSetting({ roomId, name: "sfu_url", value: sfu.url });
  await waitUntil("a connection", timeoutMs, async () => (await callDevice(page, "getRoomState")) === "connected");
  await closePages(page);
});

test("with the sender's server paused and its page blocked, a leaver decrypts nothing after 15 s; a rejoin is followed", async (context) => {
  const calls = await Promise.all(
    encryptions.map(async (encryption) => {
      const roomId = await createRoom();
      const joinPage = async (serverIndex: number) => (await joinDevice(roomId, encryption, serverIndex)).page;
      const [sender, leaver, rejoiner] = await Promise.all([joinPage(0), joinPage(1), joinPage(2)]);
      await callDevice(leaver, "setDevices", { camera: false, microphone: false });
      await Promise.all([waitForMedia(sender, leaver), waitForMedia(rejoiner, sender)]);
      await Promise.all([callDevice(leaver, "hideCallEnd"), callDevice(rejoiner, "muteThroughLiveKit")]);
      const [senderId, rejoinerId] = [
        await callDevice(sender, "getMembershipId"),
        await callDevice(rejoiner, "getMembershipId"),
      ];
      const readLeaver = () => callDevice(leaver, "readReception", senderId);
      return { encryption, roomId, sender, leaver, rejoiner, rejoinerId, readLeaver };
    }),
  );
  const unblockRejoiners = await Promise.all(calls.map(({ rejoiner }) => blockThread(rejoiner)));
  const unblockSenders = await Promise.all(calls.map(({ sender }) => blockThread(sender)));
  // The gateway follows this server too, so nobody is evicted.
  const { pid } = cluster.getServer(0);
  process.kill(pid, "SIGSTOP");
  try {
    await Promise.all(
      calls.map(async ({ encryption, leaver, readLeaver }) => {
        await callDevice(leaver, "leaveCall");
        const [deadline, atLeave] = [sleep(15_000), await readLeaver()];
        await deadline;
        const atDeadline = await readLeaver();
        context.diagnostic(
          `${encryption}: ${atDeadline.videoFrameCount - atLeave.videoFrameCount} video frames after the leave`,
        );
        assert.ok(
          atDeadline.videoFrameCount > atLeave.videoFrameCount,
          `${encryption}: the leaver never kept decrypting`,
        );
        await sleep(1_500);
        const later = await readLeaver();
        assert.equal(later.trackSids.length, 2, `${encryption}: the leaver is no longer subscribed`);
        assert.equal(later.videoFrameCount, atDeadline.videoFrameCount, encryption);
        assert.equal(later.audioFrameCount, atDeadline.audioFrameCount, encryption);
      }),
    );
  } finally {
    process.kill(pid, "SIGCONT");
  }
  await Promise.all(unblockSenders.map((unblock) => unblock()));

  const { rooms } = createServices({
    serverUrl: cluster.getServer(2).url,
    token: await cluster.issueToken(2, "member"),
  });
  await Promise.all(
    calls.map(async ({ roomId, sender, rejoiner, rejoinerId }, index) => {
      await waitUntil("the end of the lease", timeoutMs, async () => {
        const { entries } = await rooms.getRoster({ roomId });
        return !entries.some(({ userId }) => userId === formatUserId(2));
      });
      await unblockRejoiners[index]?.();
      await waitUntil(
        "a rejoin",
        timeoutMs,
        async () => !["", rejoinerId].includes(await callDevice(rejoiner, "getMembershipId")),
      );
      await Promise.all([waitForMedia(sender, rejoiner), waitForMedia(rejoiner, sender, { hasAudio: false })]);
      assert.deepEqual(await callDevice(rejoiner, "listSources"), ["camera"]);
    }),
  );
  await closePages(...calls.flatMap(({ sender, leaver, rejoiner }) => [sender, leaver, rejoiner]));
});

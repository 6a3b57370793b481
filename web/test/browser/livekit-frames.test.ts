// No frame is played unless it was decrypted under its sender's key, whatever the SFU announces.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { launch } from "puppeteer-core";
import { findExecutable, launchBrowser } from "../support/browser.js";
import { Cluster } from "../support/cluster.js";
import { LiveKitSfu, loopbackMediaArguments } from "../support/livekit.js";
import { bindPageObject } from "../support/page-object.js";
import { serveScript } from "../support/site.js";
import { waitUntil } from "../support/wait.js";
import type { Peer } from "./livekit-frames-page.js";

const timeoutMs = 60_000;
/** livekit-firefox.test.ts sets it. */
const firefoxMediaAddress = process.env.FIREFOX_MEDIA_ADDRESS;
const [cluster, site, chromium, firefox] = await Promise.all([
  Cluster.start({ serverCount: 1 }),
  serveScript(new URL("livekit-frames-page.ts", import.meta.url)),
  launchBrowser(loopbackMediaArguments),
  firefoxMediaAddress === undefined
    ? undefined
    : launch({
        browser: "firefox",
        executablePath: findExecutable("FIREFOX", "firefox-esr", "firefox"),
        timeout: 120_000,
        extraPrefsFirefox: {
          "media.autoplay.default": 0,
          "media.peerconnection.ice.obfuscate_host_addresses": false,
        },
      }),
]);
const closeables: { stop(): unknown }[] = [cluster];
after(async () => {
  await Promise.all([chromium.close(), firefox?.close()]);
  site.close();
  for (const closeable of closeables.toReversed()) await closeable.stop();
});
const sfu = await LiveKitSfu.start(cluster, { mediaAddress: firefoxMediaAddress });
closeables.push(sfu);
const workerUrl = new URL("../../node_modules/livekit-client/dist/livekit-client.e2ee.worker.mjs", import.meta.url);
site.files.set("e2ee-worker.js", readFileSync(workerUrl, "utf8"));

async function joinPeer(context: TestContext, roomId: string, isListener = false) {
  const page = await (isListener && firefox ? firefox : chromium).newPage();
  context.after(() => page.close());
  await page.goto(site.url);
  const peer = bindPageObject<Peer>(page, "peer");
  const { url, token } = cluster.getServer(0);
  const id = await peer.joinCall(url, token, roomId);
  return { peer, id, liveKitToken: sfu.createToken({ sub: id, video: { roomJoin: true, room: roomId } }) };
}

type Member = Awaited<ReturnType<typeof joinPeer>>;

async function waitUntilDecoded(sender: Member, receiver: Member, trackCount: number): Promise<void> {
  await waitUntil(`${trackCount} decoded tracks`, timeoutMs, async () => {
    return (await receiver.peer.readTracks(sender.id)).filter(({ isDecoded }) => isDecoded).length === trackCount;
  });
}

/** Waits for `count` more packets of each of two tracks, and fails if either has ever been decoded. */
async function assertUndecoded(sender: Member, receiver: Member, count = 30): Promise<void> {
  const start = await receiver.peer.readTracks(sender.id);
  await waitUntil("more packets of two tracks", timeoutMs, async () => {
    const tracks = await receiver.peer.readTracks(sender.id);
    assert.ok(!tracks.some(({ isDecoded }) => isDecoded), "a forged frame was decoded");
    return (
      tracks.filter(({ packetCount }, index) => packetCount > (start[index]?.packetCount ?? 0) + count).length === 2
    );
  });
}

/** Returns a member under whose identity a client without its keys is connected, and a member that listens. */
async function startForgery(context: TestContext, encryption: "sframe" | "keyProvider", isDeclaredEncrypted = false) {
  const roomId = await sfu.createRoom();
  const [forger, listener] = await Promise.all([joinPeer(context, roomId), joinPeer(context, roomId, true)]);
  await listener.peer.attach(encryption);
  await forger.peer.connectWithoutKeys(sfu.serverUrl, forger.liveKitToken, isDeclaredEncrypted);
  return {
    roomId,
    forger,
    listener,
    publish: () => Promise.all([forger.peer.publishAudio(), forger.peer.publishVideo("vp8")]),
  };
}

for (const encryption of ["sframe", "keyProvider"] as const) {
  test(`with ${encryption}, a member plays, and a clear track does not, even during a resume`, async (context) => {
    const { roomId, forger, listener, publish } = await startForgery(context, encryption);
    const member = await joinPeer(context, roomId);
    await member.peer.attach(encryption);
    await member.peer.publishVideo("vp8");
    await waitUntilDecoded(member, listener, 1);

    await listener.peer.startResume();
    await publish();
    // The video has 10 frames a second, so this outlasts the 5 s for which a frame waits for its key.
    await assertUndecoded(forger, listener, 80);
  });
}

test("a clear track does not play after its mute and unmute", async (context) => {
  const { forger, listener, publish } = await startForgery(context, "keyProvider");
  await publish();
  await assertUndecoded(forger, listener);
  await forger.peer.setMuted(true);
  await sleep(300);
  await forger.peer.setMuted(false);
  await assertUndecoded(forger, listener);
});

test("a subscribed track does not play when the SFU declares it to be clear", async (context) => {
  const { forger, listener, publish } = await startForgery(context, "keyProvider", true);
  await publish();
  await assertUndecoded(forger, listener);
  await listener.peer.declareClear(forger.id);
  await assertUndecoded(forger, listener);
});

test("a receiver that the SFU gives to two members shows the frames of neither under the other's name", async (context) => {
  const roomId = await sfu.createRoom();
  const [anna, bert, listener] = await Promise.all([
    joinPeer(context, roomId),
    joinPeer(context, roomId),
    joinPeer(context, roomId),
  ]);
  for (const { peer } of [anna, bert, listener]) await peer.attach("sframe");
  for (const sender of [anna, bert]) {
    await sender.peer.publishVideo("vp8");
    await waitUntilDecoded(sender, listener, 1);
  }
  await listener.peer.shareReceiver(anna.id, bert.id);
  // That receiver now has Bert's keys.
  assert.deepEqual(await listener.peer.readTracks(anna.id), []);
});

test("the key provider's format interoperates with LiveKit's own cryptor in each codec", async (context) => {
  const roomId = await sfu.createRoom();
  const [own, other] = await Promise.all([joinPeer(context, roomId), joinPeer(context, roomId)]);
  await own.peer.attach("keyProvider");
  await other.peer.connectWithLiveKitCryptor(sfu.serverUrl, other.liveKitToken);
  for (const { peer } of [own, other]) {
    await peer.publishAudio();
    for (const codec of ["vp8", "vp9", "h264"] as const) await peer.publishVideo(codec);
  }
  await Promise.all([waitUntilDecoded(own, other, 4), waitUntilDecoded(other, own, 4)]);
});

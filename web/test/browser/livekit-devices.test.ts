// Only the application's latest call turns a device on, whatever LiveKit and the moderators do meanwhile.

import assert from "node:assert/strict";
import { after, test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { createServices } from "@rollcall/client";
import fc from "fast-check";
import { launchBrowser } from "../support/browser.js";
import { Cluster } from "../support/cluster.js";
import { LiveKitSfu, loopbackMediaArguments } from "../support/livekit.js";
import { bindPageObject } from "../support/page-object.js";
import { serveScript } from "../support/site.js";
import { waitUntil } from "../support/wait.js";
import type { Device } from "./livekit-devices-page.js";

const timeoutMs = 60_000;
const [cluster, site, browser] = await Promise.all([
  Cluster.start({ serverCount: 1 }),
  serveScript(new URL("livekit-devices-page.ts", import.meta.url)),
  launchBrowser(loopbackMediaArguments),
]);
const closeables: { stop(): unknown }[] = [cluster];
after(async () => {
  await browser.close();
  site.close();
  for (const closeable of closeables.toReversed()) await closeable.stop();
});
const sfu = await LiveKitSfu.start(cluster, { hasExactListing: true });
closeables.push(sfu);
const server = cluster.getServer(0);
const services = createServices({ serverUrl: server.url, token: server.token });
const userId = `@speaker:${server.name}`;

/** Starts a call with a stage, whose speaker has the floor and is seen and heard. */
async function startCall(context: TestContext) {
  const roomId = await sfu.createRoom(userId);
  await services.rooms.setRoomSetting({ roomId, name: "send_level", value: "50" });
  const joinDevice = async (token: string) => {
    const page = await browser.newPage({ permissions: ["microphone"] });
    context.after(() => page.close());
    await page.goto(site.url);
    const device = bindPageObject<Device>(page, "device");
    return { page, device, id: await device.joinCall(server.url, token, roomId) };
  };
  const [{ page, device: speaker, id }, { device: listener }] = await Promise.all([
    cluster.issueToken(0, "speaker").then(joinDevice),
    joinDevice(server.token),
  ]);
  const waitForStatus = (expected: Partial<ReturnType<Device["getStatus"]>>) =>
    waitUntil(JSON.stringify(expected), timeoutMs, async () => {
      const status = await speaker.getStatus();
      assert.deepEqual(status.violations, []);
      return JSON.stringify(status) === JSON.stringify({ ...status, ...expected });
    }).catch(async (error: unknown) => {
      throw new Error(`${String(error)}\nthe status is ${JSON.stringify(await speaker.getStatus())}`);
    });
  const call = {
    page,
    speaker,
    waitForStatus,
    giveFloor: () => services.stage.giveFloor({ roomId, userId }),
    takeFloor: () => services.stage.takeFloor({ roomId }),
    listTracks: async () => (await sfu.listParticipants(roomId)).find(({ identity }) => identity === id)?.tracks ?? [],
    async setMutedBySfu(isMuted: boolean) {
      for (const { sid } of await call.listTracks()) {
        await sfu.callApi(roomId, "MutePublishedTrack", { identity: id, track_sid: sid, muted: isMuted });
      }
    },
    waitForMedia: () =>
      waitUntil("decoded video and audio", timeoutMs, async () => {
        const start = await listener.readReception(id);
        await sleep(300);
        return (await listener.readReception(id)).every((count, index) => count > (start[index] ?? 0));
      }),
    async waitUntilOff() {
      await waitForStatus({ pendingRequestCount: 0, capturedSources: [] });
      await sleep(500);
      await waitUntil("no track in LiveKit", timeoutMs, async () => (await call.listTracks()).length === 0);
      await waitForStatus({ pendingRequestCount: 0, capturedSources: [] });
    },
  };
  await speaker.selectAll(true);
  await call.giveFloor();
  await call.waitForMedia();
  return call;
}

test("the SFU turns no device on", async (context) => {
  const call = await startCall(context);
  for (const method of ["mute", "setEnabled", "setDevices"] as const) {
    await call.speaker.selectAll(false, method);
    await sleep(300);
    await call.setMutedBySfu(false);
    await sleep(1_000);
    await call.waitForStatus({ capturedSources: method === "mute" ? ["microphone"] : [] });
    await call.speaker.selectAll(true);
    await call.waitForMedia();
  }
});

test("a device that is turned off during a reconnection stays off", async (context) => {
  const call = await startCall(context);
  for (const [index, method] of (
    ["setDevices", "setEnabled", "unpublishTrack", "unpublishWithoutStop"] as const
  ).entries()) {
    const publicationCount = 2 * (index + 1);
    await call.waitForStatus({ publicationCount });
    await call.speaker.turnOffInReconnection(method);
    await call.waitUntilOff();
    assert.equal((await call.speaker.getStatus()).publicationCount, publicationCount, "an ended track was published");
    await call.speaker.selectAll(true, method);
    await call.waitForMedia();
  }
});

test("a device that is turned off during the DTLS handshake stops at once, and is withdrawn after it", async (context) => {
  const call = await startCall(context);
  await call.speaker.reconnectWithoutCandidates();
  await call.waitForStatus({ publicationCount: 4 });
  await call.speaker.selectAll(false);
  await call.waitForStatus({ roomState: "reconnecting", capturedSources: [] });
  await call.speaker.releaseCandidates();
  await call.waitForStatus({ roomState: "connected" });
  await call.waitUntilOff();
  assert.equal((await call.speaker.getStatus()).earlyWithdrawalCount, 0);
  await call.speaker.selectAll(true);
  await call.waitForMedia();
});

test("LiveKit does not redial while the call reconnects, since that could block the call's own dial", async (context) => {
  const call = await startCall(context);
  await call.speaker.blockSignalling();
  process.kill(server.pid, "SIGSTOP");
  try {
    await call.waitForStatus({ roomState: "disconnected" });
  } finally {
    process.kill(server.pid, "SIGCONT");
  }
  await call.speaker.unblock();
  await call.waitForMedia();
});

test("devices that are unpublished together stay off", async (context) => {
  const call = await startCall(context);
  await call.speaker.selectAll(false, "unpublishTrack");
  await call.takeFloor();
  await call.waitForStatus({ canPublish: false });
  await call.giveFloor();
  await call.waitForStatus({ canPublish: true });
  await call.waitUntilOff();
});

test("neither a new floor nor a reconnection sends what the application has withheld", async (context) => {
  const call = await startCall(context);
  const renewFloor = async () => {
    await call.takeFloor();
    await call.waitForStatus({ canPublish: false });
    await call.giveFloor();
    await call.waitForStatus({ canPublish: true });
  };
  const reconnect = () => call.speaker.reconnect();
  for (const method of ["pauseUpstream", "disable", "stop"] as const) {
    for (const causeFault of [renewFloor, reconnect]) {
      await call.speaker.selectAll(false, method);
      await causeFault();
      await sleep(200);
      await call.waitForStatus({ pendingRequestCount: 0 });
      await call.speaker.selectAll(true);
      await call.waitForMedia();
    }
  }
  await call.speaker.replaceCamera();
  for (const isOn of [true, false]) {
    await call.speaker.select("camera", isOn);
    await renewFloor();
    await call.speaker.simulate("server-leave");
    await call.waitForStatus({ roomState: "disconnected" });
    await call.waitForStatus({ roomState: "connected" });
    if (!isOn) await call.speaker.select("camera", true);
    await call.waitForMedia();
    await call.waitForStatus({ isCanvasPublished: true });
  }
  await call.speaker.hangUp("leave");
  await call.waitUntilOff();
});

test("the hardware replaces no canvas after a refused publication", async (context) => {
  const call = await startCall(context);
  await call.speaker.replaceCamera();
  await call.takeFloor();
  await call.waitForStatus({ canPublish: false, isCanvasPublished: false });
  await assert.rejects(call.speaker.publishCanvas(), /insufficient permissions/);
  await call.giveFloor();
  await call.waitForStatus({ isCanvasPublished: true });
  await call.waitForMedia();
});

test("the camera keeps a processor that was set before its publication", async (context) => {
  const call = await startCall(context);
  await call.speaker.selectAll(false);
  await call.waitUntilOff();
  await call.speaker.publishProcessedCamera();
  await call.speaker.selectAll(false);
  await call.waitUntilOff();
  await call.speaker.selectAll(true);
  await call.waitForMedia();
  assert.equal((await call.speaker.getStatus()).processorName, "blur");
});

test("each capture ends with a floor that is lost while the signalling is down", async (context) => {
  const call = await startCall(context);
  await call.speaker.shareScreen();
  await call.speaker.blockSignalling();
  await call.takeFloor();
  await waitUntil("no track in LiveKit", timeoutMs, async () => (await call.listTracks()).length === 0);
  await call.speaker.unblock();
  await call.waitForStatus({ roomState: "connected", canPublish: false, capturedSources: [] });
});

test("a floor that is lost during a publication and given again is heard before that times out", async (context) => {
  const call = await startCall(context);
  await call.speaker.selectAll(false);
  await call.waitUntilOff();
  await call.speaker.removePublicationTimeout();
  await call.speaker.holdPublications();
  await call.speaker.selectAll(true);
  await call.waitForStatus({ hasHeldOffer: true });
  await call.takeFloor();
  await call.waitForStatus({ canPublish: false });
  await call.speaker.releasePublications();
  await sleep(500);
  await call.giveFloor();
  await call.waitForMedia();
});

test("a floor that is lost between the SFU's acceptance and the offer is heard when it is given again", async (context) => {
  const call = await startCall(context);
  await call.speaker.selectAll(false);
  await call.waitUntilOff();
  await call.speaker.holdPublications("offer");
  await call.speaker.selectAll(true);
  await call.waitForStatus({ hasHeldOffer: true });
  await sleep(300);
  await call.takeFloor();
  await call.waitForStatus({ canPublish: false });
  await call.speaker.releasePublications();
  await sleep(1_500);
  await call.giveFloor();
  await call.waitForMedia();
});

for (const method of ["leave", "close", "disconnect"] as const) {
  test(`after ${method}, neither an open prompt nor a later screen leaves a capture`, async (context) => {
    const call = await startCall(context);
    await call.speaker.selectAll(false);
    await call.speaker.blockPrompts();
    await call.speaker.selectAll(true, "setEnabled");
    await call.waitForStatus({ pendingRequestCount: 2 });
    await call.speaker.hangUp(method);
    await call.speaker.unblock();
    await assert.rejects(call.speaker.shareScreen(), /attachment is closed/);
    await call.waitUntilOff();
  });
}

test("the media outlives a download, the back/forward cache and a freeze", async (context) => {
  const call = await startCall(context);
  for (const name of ["beforeunload", "pagehide", "freeze"]) {
    await call.page.evaluate(`dispatchEvent(new Event("${name}"))`);
    await sleep(300);
    await call.waitForMedia();
  }
});

const source = fc.constantFrom("camera", "microphone");
const method = fc.constantFrom("setDevices", "setEnabled", "unpublishTrack", "mute");
const otherMethod = fc.constantFrom("unpublishWithoutStop", "pauseUpstream", "pauseUpstream", "disable", "stop");
const step = fc.oneof(
  { weight: 8, arbitrary: fc.record({ name: fc.constant("select"), source, isOn: fc.boolean(), method }) },
  { weight: 2, arbitrary: fc.record({ name: fc.constant("select"), source, isOn: fc.constant(true), method }) },
  {
    weight: 2,
    arbitrary: fc.record({
      name: fc.constant("simulate"),
      scenario: fc.constantFrom("signal-reconnect", "resume-reconnect", "full-reconnect", "server-leave"),
    }),
  },
  {
    weight: 8,
    arbitrary: fc.record({
      name: fc.constantFrom("giveFloor", "giveFloor", "takeFloor", "blockPrompts", "unblock", "unblock", "sfuUnmute"),
    }),
  },
);
/** It adds the ways to withhold a device that are no selection. */
const extendedStep = fc.oneof(
  { weight: 6, arbitrary: step },
  { weight: 1, arbitrary: fc.record({ name: fc.constant("select"), source, isOn: fc.constant(true), method }) },
  {
    weight: 1,
    arbitrary: fc.record({ name: fc.constant("select"), source, isOn: fc.constant(false), method: otherMethod }),
  },
  { weight: 1, arbitrary: fc.record({ name: fc.constant("replaceCamera") }) },
);
const pausesMs = [0, 0, 10, 30, 100, 400];

// LIVEKIT_SEEDS=5,6,7 runs other seeds. Those above 3 take the extended steps.
for (const seed of (process.env.LIVEKIT_SEEDS ?? "1,2,3,4").split(",").map(Number)) {
  test(`overlapping calls, reconnections and floors of seed ${seed} turn nothing on, and lose nothing`, async (context) => {
    const call = await startCall(context);
    const steps = fc.sample(fc.tuple(seed > 3 ? extendedStep : step, fc.constantFrom(...pausesMs)), {
      seed,
      numRuns: 120,
    });
    for (const [index, [step, pauseMs]] of steps.entries()) {
      if (step.name === "select") await call.speaker.select(step.source, step.isOn, step.method);
      else if (step.name === "simulate") await call.speaker.simulate(step.scenario);
      else if (step.name === "sfuUnmute") await call.setMutedBySfu(false);
      else if (step.name === "giveFloor" || step.name === "takeFloor") await call[step.name]();
      else await call.speaker[step.name]();
      await sleep(pauseMs);
      assert.deepEqual((await call.speaker.getStatus()).violations, [], `at step ${index}, ${JSON.stringify(step)}`);
      if (index !== steps.length / 2) continue;
      await call.speaker.unblock();
      await call.speaker.selectAll(true);
      await call.giveFloor();
      await call.waitForMedia();
      await call.waitForStatus({ capturedSources: ["camera", "microphone"] });
    }
    await call.speaker.hangUp("leave");
    await call.speaker.unblock();
    await call.waitUntilOff();
  });
}

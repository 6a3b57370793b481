// A device returns with the source that the application chose last, and its own tracks and screens obey its latest call.

import assert from "node:assert/strict";
import { after, test, type TestContext } from "node:test";
import { launchBrowser } from "../support/browser.js";
import { Cluster } from "../support/cluster.js";
import { LiveKitSfu, loopbackMediaArguments } from "../support/livekit.js";
import { bindPageObject } from "../support/page-object.js";
import { serveScript } from "../support/site.js";
import type { Sources } from "./livekit-sources-page.js";

const [cluster, site, browser] = await Promise.all([
  Cluster.start({ serverCount: 1 }),
  serveScript(new URL("livekit-sources-page.ts", import.meta.url)),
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

async function joinCall(context: TestContext) {
  const page = await browser.newPage({ permissions: ["camera", "microphone"] });
  context.after(() => page.close());
  await page.goto(site.url);
  const sources = bindPageObject<Sources>(page, "sources");
  const { url, token } = cluster.getServer(0);
  await sources.joinCall(url, token, await sfu.createRoom());
  return sources;
}

for (const method of ["options", "switch", "switchWhileOff", "restart", "publish"] as const) {
  test(`an unmute captures the microphone that was chosen by ${method}`, async (context) => {
    const { chosenId, capturedId } = await (await joinCall(context)).chooseMicrophone(method);
    assert.equal(capturedId, chosenId);
  });
}

test("the camera does not replace a canvas that is turned off and on", async (context) => {
  assert.deepEqual(await (await joinCall(context)).toggleCanvas(), { flows: [false, true], requestCount: 0 });
});

for (const method of ["publish", "replace"] as const) {
  test(`switchActiveDevice keeps a canvas that ${method}Track has provided`, async (context) => {
    const expected = { isSwitched: false, isCanvasSent: true, requestCount: 0 };
    assert.deepEqual(await (await joinCall(context)).switchCameraUnderCanvas(method), expected);
  });
}

for (const method of ["mute", "leave"] as const) {
  test(`a ${method} reaches a MediaStreamTrack whose publication is pending`, async (context) => {
    assert.equal(await (await joinCall(context)).interruptPublication(method), false);
  });
}

test("a screen that is chosen after the end of its share is neither captured nor published", async (context) => {
  const expected = { isShared: false, flows: [false, true], publicationCount: 1 };
  assert.deepEqual(await (await joinCall(context)).stopSharingInPicker(), expected);
});

test("a share ends at once during a reconnection", async (context) => {
  assert.equal(await (await joinCall(context)).stopSharingInReconnection(), false);
});

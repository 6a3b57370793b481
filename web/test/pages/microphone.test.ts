// The call page's microphone, through the forwarder, when its server fails.

import assert from "node:assert/strict";
import { after, test, type TestContext } from "node:test";
import { joinCall, launchBrowser, pressButton, sendMessage } from "../support/browser.js";
import { Cluster } from "../support/cluster.js";
import { ReverseProxy } from "../support/proxy.js";
import { TestRoom } from "../support/test-room.js";
import { waitUntil } from "../support/wait.js";

const [cluster, browser] = await Promise.all([
  Cluster.start({ serverCount: 1 }),
  launchBrowser(["--use-fake-device-for-media-stream", "--use-fake-ui-for-media-stream"]),
]);
after(async () => {
  await browser.close();
  await cluster.stop();
});

/** Opens the call page behind a proxy, and counts its captures. */
async function openCallPage(context: TestContext) {
  const room = await TestRoom.create(cluster, browser);
  const proxy = await ReverseProxy.start(cluster.getServer(0).url);
  context.after(() => room.closePages().then(() => proxy.stop()));
  const page = await room.openLink(proxy.mapUrl(await room.createLink(0, "alice")));
  await page.evaluate(`{
    window.captures = [];
    const getUserMedia = navigator.mediaDevices.getUserMedia.bind(navigator.mediaDevices);
    navigator.mediaDevices.getUserMedia = (constraints) =>
      getUserMedia(constraints).then((stream) => (captures.push(stream), stream));
  }`);
  const countCaptures = () => page.evaluate<number>("captures.filter(({ active }) => active).length");
  const waitForCapture = () => waitUntil("a capture", 20_000, async () => (await countCaptures()) === 1);
  return { page, proxy, countCaptures, waitForCapture };
}

test("the microphone starts after the page's node has stopped serving files", async (context) => {
  const { page, proxy, waitForCapture } = await openCallPage(context);
  await joinCall(page, "alice");
  await waitUntil("the worklet's download", 20_000, () => proxy.statuses.has("/capture-worklet.js"));
  proxy.delayRequest = () => new Promise(() => undefined);
  await pressButton(page, "Microphone");
  await waitForCapture();
});

test("a worklet that failed to load is reported as such, and is loaded again", async (context) => {
  const { page, waitForCapture } = await openCallPage(context);
  await page.evaluate(`{
    const { addModule } = Worklet.prototype;
    window.isDown = true;
    const failedUrls = new Set();
    Worklet.prototype.addModule = function (url) {
      if (isDown) failedUrls.add(url);
      return addModule.call(this, failedUrls.has(url) ? "missing.js" : url);
    };
  }`);
  await joinCall(page, "alice");
  await pressButton(page, "Microphone");
  await page.getByText("could not load its audio code from the server. Try again.").waitFor();
  await page.evaluate("isDown = false");
  await pressButton(page, "Microphone");
  await waitForCapture();
});

test("Hang up ends the capture at once, while a message still waits to be sent", async (context) => {
  const { page, countCaptures, waitForCapture } = await openCallPage(context);
  await joinCall(page, "alice");
  await pressButton(page, "Microphone");
  await waitForCapture();
  await page.evaluate("void (crypto.subtle.encrypt = () => new Promise(() => undefined))");
  await sendMessage(page, "Goodbye");
  await pressButton(page, "Hang up");
  assert.equal(await countCaptures(), 0);
});

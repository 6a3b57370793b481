// See test/known-issues/livekit-unmute-adds-a-transceiver.

import assert from "node:assert/strict";
import { test } from "node:test";
import { launchBrowser } from "../support/browser.js";
import { Cluster } from "../support/cluster.js";
import { LiveKitSfu, loopbackMediaArguments } from "../support/livekit.js";
import { bindPageObject } from "../support/page-object.js";
import { serveScript } from "../support/site.js";
import type { Unmutes } from "./livekit-transceivers-page.js";

test("the number of transceivers does not grow with the unmutes", async (context) => {
  const closeables: { stop(): unknown }[] = [];
  context.after(async () => {
    for (const closeable of closeables.toReversed()) await closeable.stop();
  });
  const cluster = await Cluster.start({ serverCount: 1 });
  closeables.push(cluster);
  const sfu = await LiveKitSfu.start(cluster);
  closeables.push(sfu);
  const site = await serveScript(new URL("livekit-transceivers-page.ts", import.meta.url));
  closeables.push({ stop: () => site.close() });
  const browser = await launchBrowser(loopbackMediaArguments);
  closeables.push({ stop: () => browser.close() });
  const page = await browser.newPage({ permissions: ["microphone"] });
  await page.goto(site.url);
  const { url, token } = cluster.getServer(0);
  const unmutes = bindPageObject<Unmutes>(page, "unmutes");
  const counts = await unmutes.countTransceivers(url, token, await sfu.createRoom(), 6);
  assert.equal(counts.at(-1), counts[1], `the transceivers grow with the unmutes: ${counts.join(", ")}`);
});

// A browser joins a call that is large enough for the key workers.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { launchBrowser } from "../support/browser.js";
import { Cluster } from "../support/cluster.js";
import { fetchNextFrames } from "../support/frames.js";
import { serveScript } from "../support/site.js";

const senderCount = 300;
const [cluster, browser] = await Promise.all([Cluster.start(), launchBrowser()]);
after(() => browser.close().then(() => cluster.stop()));
const go = await cluster.startGoDevices(senderCount, 0, 3_600_000);

const workerScripts = {
  works: (script: string) => `${script}; addEventListener("message", () => console.info("batch"));`,
  "is missing": () => undefined,
  "crashes in its first batch": () => `onmessage = () => { throw new Error("crash"); }; postMessage([]);`,
};

for (const [index, [name, replaceScript]] of Object.entries(workerScripts).entries()) {
  test(`every sender decrypts when key-worker.js ${name}`, async (context) => {
    const site = await serveScript(new URL("../benchmark/join-page.ts", import.meta.url));
    context.after(() => site.close());
    const script = replaceScript(site.files.get("key-worker.js") ?? "");
    if (script) site.files.set("key-worker.js", script);
    else site.files.delete("key-worker.js");

    // The page stays open, because the end of its lease would rotate the keys of a later test.
    const page = await browser.newPage();
    const messages: string[] = [];
    page.on("console", (message) => messages.push(message.text()));
    await page.goto(site.url);
    await page.evaluate((input) => window.measureJoin(input), {
      serverUrl: cluster.getServer(0).url,
      token: await cluster.issueToken(0, `visitor${index}`),
      roomId: cluster.description.room_id,
      frames: await fetchNextFrames(go, senderCount),
    });
    assert.equal(messages.includes("batch"), name === "works");
    assert.equal(
      messages.some((text) => text.startsWith("rollcall: key-worker.js failed")),
      name !== "works",
    );
  });
}

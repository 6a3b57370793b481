// Measures how one Chromium page joins a running call of Go senders, and how it behaves through a
// rotation of every sender's key. Usage: npm run benchmark -- [SENDER_COUNT [RUN_COUNT]]

import assert from "node:assert/strict";
import { loadavg } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import type { Page } from "playwright-core";
import { launchBrowser, openPage, pageProblems } from "../support/browser.js";
import { Cluster } from "../support/cluster.js";

const senderCount = Number(process.argv[2] ?? 2_000);
const runCount = Number(process.argv[3] ?? 3);
const frameIntervalMs = 500;
/** Every sender has switched to a new key this long after a leave. */
const rotationDurationMs = 16_000;

/** Presses Join, and returns the time until the page shows that it decrypts `expectedCount` senders. */
function measureJoin(page: Page, expectedCount: number): Promise<number> {
  return page.evaluate(
    async (expectedText) => {
      const startMs = performance.now();
      document.getElementById("join")?.click();
      while (!document.getElementById("roster-summary")?.textContent.endsWith(expectedText)) {
        if (performance.now() - startMs > 60_000) throw new Error(`the page never showed "${expectedText}"`);
        await new Promise((resolve) => setTimeout(resolve, 5));
      }
      return Math.round(performance.now() - startMs);
    },
    `you decrypt ${expectedCount.toLocaleString("en")}`,
  );
}

/** Samples how late a 10 ms timer runs, and the number of senders that decrypt. */
function measureResponsiveness(page: Page, durationMs: number) {
  return page.evaluate(async (durationMs) => {
    const delays: number[] = [];
    let leastDecryptedCount = Infinity;
    for (const endMs = performance.now() + durationMs; performance.now() < endMs;) {
      const startMs = performance.now();
      await new Promise((resolve) => setTimeout(resolve, 10));
      delays.push(Math.round(performance.now() - startMs - 10));
      const summary = document.getElementById("roster-summary")?.textContent ?? "";
      leastDecryptedCount = Math.min(leastDecryptedCount, Number(summary.replace(/.* |,/g, "")));
    }
    delays.sort((left, right) => left - right);
    return { p99DelayMs: delays[Math.floor(0.99 * delays.length)], maxDelayMs: delays.at(-1), leastDecryptedCount };
  }, durationMs);
}

async function readGenerations(page: Page): Promise<number[]> {
  return (await page.locator(".key-index").allTextContents()).map((text) => parseInt(text.replace("key ", "")));
}

const [cluster, browser] = await Promise.all([Cluster.start(), launchBrowser()]);
try {
  // One device leaves in each run, and the last run still has senderCount.
  const go = await cluster.startGoDevices(senderCount + runCount, 0, frameIntervalMs);
  await sleep(rotationDurationMs);
  for (let run = 0; run < runCount; run++) {
    const goSenderCount = senderCount + runCount - run;
    const page = await openPage(browser, await cluster.createCallLink(run % 3, `visitor${run}`));
    await page.getByLabel("Your name").fill("A visitor");
    const [joinMs, duringJoin] = await Promise.all([
      measureJoin(page, goSenderCount),
      measureResponsiveness(page, 2_000),
    ]);
    await sleep(2_000);
    const oldGenerations = await readGenerations(page);
    // The last device is not among the rows that are shown.
    go.sendCommand("leave", goSenderCount - 1);
    const duringRotation = await measureResponsiveness(page, rotationDurationMs);
    const newGenerations = await readGenerations(page);
    const hasRotated = newGenerations.every((generation, index) => generation > (oldGenerations[index] ?? 0));
    // Unsent frames mean that the Go devices lacked the CPU time for their own rotation.
    const load = {
      unsentGoFrameCount: go.observations.splice(0).filter(({ type }) => type === "unsent").length,
      loadAverage: loadavg()[0],
    };
    console.log(
      JSON.stringify({
        goSenderCount,
        joinMs,
        maxJoinDelayMs: duringJoin.maxDelayMs,
        ...duringRotation,
        hasRotated,
        ...load,
      }),
    );
    if (!hasRotated || duringRotation.leastDecryptedCount < goSenderCount - 1) process.exitCode = 1;
    const directory = process.env.SCREENSHOT_DIRECTORY;
    if (directory) await page.screenshot({ path: join(directory, "large-call-desktop.png") });
    await page.close();
    await sleep(rotationDurationMs);
  }
  assert.deepEqual(pageProblems, []);
} finally {
  await browser.close();
  await cluster.stop();
}

// Measures a chair's page while Go guests on three servers knock, are admitted and raise their hands.
// Usage: npm run benchmark:hall -- [GUEST_COUNT]

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import type { Page } from "playwright-core";
import { findMember, launchBrowser, pageProblems, saveScreenshot, waitForStatus } from "../support/browser.js";
import { Cluster, repositoryRoot, runCommand } from "../support/cluster.js";
import {
  confirmAction,
  fakeDeviceArguments,
  findRow,
  getRoomId,
  pressVisible,
  shareGuestLink,
  timeoutMs,
  Visitors,
  waitUntilHeard,
} from "../support/hall.js";

const guestCount = Number(process.argv[2] ?? 2_000);
const stepTimeoutMs = 240_000;

/** Prints how long `step` takes, and the longest delay of a 10 ms timer on the chair's page meanwhile. */
async function measureStep(chair: Page, name: string, step: () => Promise<unknown>): Promise<void> {
  await chair.evaluate("window.maxDelayMs = 0");
  const startMs = performance.now();
  await step();
  const durationMs = Math.round(performance.now() - startMs);
  console.log(JSON.stringify({ name, durationMs, maxPageDelayMs: await chair.evaluate("Math.round(maxDelayMs)") }));
}

/** Playwright's own waits poll as rarely as twice a second. */
async function waitForText(page: Page, id: string, text: string): Promise<void> {
  const expression = `new RegExp(${JSON.stringify(text)}).test(document.getElementById("${id}").textContent)`;
  for (const startMs = Date.now(); !(await page.evaluate(expression));) {
    assert.ok(Date.now() - startMs < stepTimeoutMs, `#${id} does not match ${text} within ${stepTimeoutMs} ms`);
    await page.waitForTimeout(10);
  }
}

const formatCount = (count: number) => count.toLocaleString("en");
const directory = await mkdtemp(join(tmpdir(), "rollcall-hall-"));
await runCommand("go", ["build", "-o", directory, "./web/test/goguests"], { cwd: repositoryRoot });
const [cluster, browser] = await Promise.all([Cluster.start(), launchBrowser(fakeDeviceArguments)]);
const visitors = new Visitors(cluster, browser);
const chair = await visitors.createHall("Budget hearing");
await pressVisible(chair, "Open the call");
const links = [await shareGuestLink(chair, guestCount)];
for (const [index, name] of ["Bob Okafor", "Carol Lindqvist"].entries()) {
  const clerk = await visitors.openAccount(index + 1, name, getRoomId(links[0] ?? ""));
  await pressVisible(clerk, "Join");
  await findMember(chair, name).press("Enter");
  await pressVisible(chair, "Make moderator");
  await confirmAction(chair, "Make moderator");
  links.push(await shareGuestLink(clerk, guestCount));
  await clerk.close();
}
await waitForText(chair, "roster-summary", "^1 in the call");

// Each server's guests are a process.
const audiences = links.map((link) => {
  const child = spawn(join(directory, "goguests"), [link], { stdio: ["pipe", "pipe", "inherit"] });
  return { child, output: createInterface(child.stdout) };
});
const commandGuests = (createCommand: (serverIndex: number) => string) =>
  Promise.all(
    audiences.map(({ child, output }, serverIndex) => {
      child.stdin.write(`${createCommand(serverIndex)}\n`);
      return once(output, "line", { signal: AbortSignal.timeout(stepTimeoutMs) });
    }),
  );
const addGuests = (firstNumber: number) => {
  const names = Array.from({ length: guestCount }, (_, index) => `Resident ${firstNumber + index}`);
  return commandGuests(
    (serverIndex) => `knock ${names.filter((_, index) => index % links.length === serverIndex).join()}`,
  );
};
try {
  await chair.evaluate(`let lastMs = performance.now();
    setInterval(() => { window.maxDelayMs = Math.max(window.maxDelayMs, performance.now() - lastMs - 10); lastMs = performance.now() }, 10)`);
  const measure = (name: string, step: () => Promise<unknown>) => measureStep(chair, name, step);
  const count = formatCount(guestCount);
  await measure("the guests knock", () => addGuests(1));
  await measure("from the last knock until all are listed", () => waitForText(chair, "waiting-summary", `^${count} `));
  await measure("from Admit all until nobody waits", async () => {
    await chair.locator("#admit-all").press("Enter");
    await waitForText(chair, "waiting-summary", "^0 ");
  });
  await measure("from then until all are in the roster", () =>
    waitForText(chair, "roster-summary", `^${formatCount(guestCount + 1)} `),
  );
  await measure("the guests raise their hands", () => commandGuests(() => "raise"));
  const lastRow = `${formatCount(guestCount - 50)} more`;
  await measure("from the last hand until all are listed", () => waitForText(chair, "hand-queue", lastRow));
  await measure("as many further guests knock", () => addGuests(guestCount + 1));
  await waitForText(chair, "waiting-summary", `^${count} `);
  await measure("10 s with all three lists full", () => chair.waitForTimeout(10_000));
  await measure("a search of the roster", async () => {
    await chair.locator("#search").fill(`Resident ${guestCount - 1} @`);
    await waitForText(chair, "roster", `^server\\d.test1 memberRResident ${guestCount - 1}G`);
  });
  await chair.locator("#search").fill("");
  await measure("from Next speaker until the stage shows the speaker", async () => {
    await chair.locator("#next-speaker").press("Enter");
    await waitForText(chair, "speakers", "Has the floor");
  });
  await saveScreenshot(chair, "large-hall-desktop");

  await pressVisible(chair, "Microphone");
  const resident = await visitors.enterAsGuest(links[1] ?? "", "Ana Núñez");
  await waitForStatus(resident, "Waiting", timeoutMs);
  await chair.locator("#waiting-search").fill("Ana N");
  await findRow(chair, "Waiting room", "Ana Núñez").waitFor();
  await measure("from Admit until a phone hears the chair", async () => {
    await chair.locator("#admit-all").press("Enter");
    await waitUntilHeard(resident, "Alice Moreau");
  });
  await measure("the attendance", async () => {
    await chair.locator("#show-attendance").press("Enter");
    await waitForText(chair, "attendance-progress", ` ${formatCount(guestCount + 4)} users`);
  });
  console.log(JSON.stringify({ elementCount: await chair.evaluate('document.querySelectorAll("*").length') }));
  assert.deepEqual(pageProblems, []);
} finally {
  for (const { child } of audiences) child.kill();
  await browser.close();
  await cluster.stop();
  await rm(directory, { recursive: true });
}

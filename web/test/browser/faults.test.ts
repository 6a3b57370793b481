// Chromium pages and Go devices share one call on three servers. Each limit below is a promise's.

import assert from "node:assert/strict";
import { after, before, describe, test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Browser, Page } from "playwright-core";
import {
  countBadges,
  findMember,
  joinCall,
  launchBrowser,
  openPage,
  pageProblems,
  pressButton,
  sendMessage,
  waitForStatus,
} from "../support/browser.js";
import { Cluster, type GoDevices, type Observation } from "../support/cluster.js";
import { BackgroundTab } from "../support/tab.js";
import { waitUntil } from "../support/wait.js";

const replicationLimitMs = 5_000; // P1
const silenceLimitMs = 30_000; // P2
const lockoutLimitMs = 15_000; // P4
const decryptionLimitMs = 10_000; // P5
const goDeviceCount = 3;

interface User {
  readonly userId: string;
}

interface Participant extends User {
  readonly page: Page;
}

interface HiddenParticipant extends User {
  readonly tab: BackgroundTab;
}

describe("a call of Chromium and Go clients", () => {
  let cluster: Cluster;
  let browser: Browser;
  let go: GoDevices;
  /** Alice moderates. These three stay until the end, Carol in a background tab. */
  let alice: Participant, bob: Participant, carol: HiddenParticipant;
  let settledAtMs: number;

  async function addParticipant(serverIndex: number, user: string): Promise<Participant> {
    const page = await openPage(browser, await cluster.createCallLink(serverIndex, user));
    return { page, ...(await joinUser(serverIndex, user, () => joinCall(page, user))) };
  }

  async function addHiddenParticipant(serverIndex: number, user: string): Promise<HiddenParticipant> {
    const tab = await BackgroundTab.open(browser, await cluster.createCallLink(serverIndex, user));
    return { tab, ...(await joinUser(serverIndex, user, () => tab.joinCall())) };
  }

  async function joinUser(serverIndex: number, name: string, join: () => Promise<void>): Promise<User> {
    const startMs = Date.now();
    const user = { userId: `@${name}:${cluster.getServer(serverIndex).name}` };
    await join();
    await waitForGoDevices(`decrypt ${name}`, decryptionLimitMs, startMs, (seen) => isDecrypted(seen, user));
    return user;
  }

  function isDecrypted(seen: Observation, sender: User): boolean {
    return seen.type === "frame" && seen.userId === sender.userId && !seen.error;
  }

  /** Waits for a matching observation by each Go device, and returns the time from `startMs` to the last one. */
  async function waitForGoDevices(
    description: string,
    timeoutMs: number,
    startMs: number,
    matches: (seen: Observation) => boolean,
  ): Promise<number> {
    const check = () =>
      new Set(go.observations.filter((seen) => seen.timeMs >= startMs && matches(seen)).map((seen) => seen.device))
        .size === goDeviceCount;
    await waitUntil(`all Go devices ${description}`, timeoutMs, check, startMs);
    return Date.now() - startMs;
  }

  async function waitForRemoval({ userId }: User, reason: RegExp, timeoutMs: number, startMs: number): Promise<number> {
    await waitForGoDevices(
      `remove ${userId}`,
      timeoutMs,
      startMs,
      (seen) => seen.type === "removed" && seen.userId === userId && reason.test(seen.text),
    );
    for (const { page } of [alice, bob]) {
      await waitUntil(
        `the pages remove ${userId}`,
        timeoutMs,
        async () => (await findMember(page, userId).count()) === 0,
        startMs,
      );
    }
    return Date.now() - startMs;
  }

  async function waitForBadges(
    page: Page,
    label: string,
    timeoutMs: number,
    startMs: number,
    expectedCount = goDeviceCount + 3,
  ): Promise<number> {
    await waitUntil(
      `${expectedCount} members show "${label}"`,
      timeoutMs,
      async () => (await countBadges(page, label)) === expectedCount,
      startMs,
    );
    return Date.now() - startMs;
  }

  async function checkLockout(
    context: TestContext,
    departed: Participant,
    reason: RegExp,
    startMs: number,
  ): Promise<void> {
    const removalMs = await waitForRemoval(departed, reason, replicationLimitMs, startMs);
    const lockoutMs = await waitForBadges(departed.page, "Cannot decrypt", lockoutLimitMs, startMs);
    await sendMessage(alice.page, "said after the leave");
    await departed.page.getByText("A message arrived, but it did not decrypt.").waitFor();
    assert.match(await departed.page.locator("#notice").innerText(), /6 of 6 senders no longer decrypt/);
    context.diagnostic(`off every roster after ${removalMs} ms, locked out after ${lockoutMs} ms`);
    await departed.page.close();
  }

  function listFrames(member: string): Observation[] {
    return go.observations.filter((seen) => seen.type === "frame" && seen.device === 0 && seen.member === member);
  }

  function getLastFrame(sender: User): Observation {
    const frame = go.observations.findLast((seen) => isDecrypted(seen, sender));
    assert.ok(frame);
    return frame;
  }

  before(async () => {
    [cluster, browser] = await Promise.all([Cluster.start(), launchBrowser()]);
    go = await cluster.startGoDevices(goDeviceCount, goDeviceCount, 250);
    alice = await addParticipant(0, "alice");
    bob = await addParticipant(1, "bob");
    carol = await addHiddenParticipant(2, "carol");
    await carol.tab.evaluate("window.tickCount = 0; setInterval(() => tickCount++, 100)");
    settledAtMs = Date.now();
  });

  after(async () => {
    await browser.close();
    await cluster.stop();
  });

  test("everyone decrypts everyone, and has the same safety code", async () => {
    const startMs = Date.now();
    for (const { page } of [alice, bob])
      await waitForBadges(page, "Decrypts", decryptionLimitMs, startMs, goDeviceCount + 2);
    go.sendCommand("send", 2, "grüße from Go");
    await sendMessage(bob.page, "héllo from Chromium");
    await alice.page.getByText("grüße from Go").waitFor();
    await alice.page.getByText("héllo from Chromium").waitFor();
    await waitForGoDevices(
      "read the message",
      decryptionLimitMs,
      startMs,
      (seen) => seen.text === "héllo from Chromium",
    );

    go.sendCommand("safety_code", 0);
    const { text } = await waitUntil("a safety code", 5_000, () =>
      go.observations.find((seen) => seen.type === "safety_code"),
    );
    assert.match(text, /^(\d{5} ){5}\d{5}$/);
    await bob.page.getByRole("button", { name: "Safety code" }).click();
    await bob.page.getByText(text).waitFor();
    await bob.page.keyboard.press("Escape");
  });

  test("a page that hangs up is locked out", async (context) => {
    const dave = await addParticipant(1, "dave");
    await waitForBadges(dave.page, "Decrypts", decryptionLimitMs, Date.now());
    const startMs = Date.now();
    await dave.page.getByRole("button", { name: "Hang up" }).click();
    await dave.page.getByText("You hung up.").waitFor();
    await checkLockout(context, dave, /HANG_UP/, startMs);
  });

  test("a banned page says why, is locked out and cannot return", async (context) => {
    const erin = await addParticipant(2, "erin");
    await waitForBadges(erin.page, "Decrypts", decryptionLimitMs, Date.now());
    await findMember(alice.page, erin.userId).click();
    await pressButton(alice.page, "Ban");
    const startMs = Date.now();
    await pressButton(alice.page, "Ban");
    await erin.page.getByText("banned you from this room").waitFor();
    await checkLockout(context, erin, /REMOVED_FROM_ROOM/, startMs);

    const page = await openPage(browser, await cluster.createCallLink(2, "erin"));
    await page.getByRole("button", { name: "Join", exact: true }).click();
    await page.getByText("banned you from this room").waitFor();
    await page.close();
  });

  test("a closed tab leaves every roster", async (context) => {
    const frank = await addParticipant(0, "frank");
    const startMs = Date.now();
    await frank.page.close();
    context.diagnostic(
      `off every roster after ${await waitForRemoval(frank, /HANG_UP|LEASE_EXPIRED/, silenceLimitMs, startMs)} ms`,
    );
  });

  test("a frozen page sends nothing under its stale key, and rejoins if its lease fired", async (context) => {
    const grace = await addHiddenParticipant(0, "grace");
    const heidi = await addHiddenParticipant(1, "heidi");
    const ivan = await addParticipant(2, "ivan");
    // This runs on waking, before the page has read what its server sent meanwhile.
    const sendOnResume = `document.addEventListener("resume", () => {
      document.getElementById("message").value = "sent on waking";
      document.getElementById("message-form").requestSubmit();
    })`;
    for (const { tab } of [grace, heidi]) await tab.evaluate(sendOnResume);
    const startMs = Date.now();
    await Promise.all([grace, heidi].map(({ tab }) => tab.setLifecycleState("frozen")));
    const frozenAtMs = Date.now();
    const [graceFrame, heidiFrame] = [getLastFrame(grace), getLastFrame(heidi)];

    // Grace wakes after her key has expired and before her lease fires. A holder of the key has left meanwhile.
    await ivan.page.getByRole("button", { name: "Hang up" }).click();
    await sleep(frozenAtMs + 14_500 - Date.now());
    const isAfterFreeze = (frame: Observation) => frame.timeMs > frozenAtMs + 1_000;
    assert.deepEqual(listFrames(graceFrame.member).filter(isAfterFreeze), [], "the page was not frozen");
    await grace.tab.setLifecycleState("active");
    const resumeMs = await waitForGoDevices("decrypt grace", decryptionLimitMs, Date.now(), (seen) =>
      isDecrypted(seen, grace),
    );
    assert.equal(getLastFrame(grace).member, graceFrame.member);
    for (const frame of listFrames(graceFrame.member).filter(isAfterFreeze))
      assert.ok(frame.generation > graceFrame.generation);

    const removalMs = await waitForRemoval(heidi, /LEASE_EXPIRED/, silenceLimitMs, startMs);
    await heidi.tab.setLifecycleState("active");
    const rejoinMs = await waitForGoDevices("decrypt heidi", decryptionLimitMs, Date.now(), (seen) =>
      isDecrypted(seen, heidi),
    );
    assert.notEqual(getLastFrame(heidi).member, heidiFrame.member);
    assert.deepEqual(listFrames(heidiFrame.member).filter(isAfterFreeze), []);
    for (const { tab } of [grace, heidi]) {
      assert.match(
        String(await tab.evaluate('document.getElementById("messages").textContent')),
        /Not sent: your server has not confirmed/,
      );
    }
    context.diagnostic(
      `decrypted ${resumeMs} ms after waking; removed after ${removalMs} ms, and back ${rejoinMs} ms after waking`,
    );
    await Promise.all([grace.tab.close(), heidi.tab.close(), ivan.page.close()]);
  });

  test("a page mutes itself while its home server is down, and keeps its membership through the restart", async (context) => {
    const { member } = getLastFrame(bob);
    const killedAtMs = Date.now();
    cluster.killServer(1);
    await waitForStatus(bob.page, "Reconnecting", 5_000);
    await waitForStatus(bob.page, "Muted for safety", lockoutLimitMs);
    // Long enough for Chromium to delay WebSockets by seconds, if each redial opened one.
    await sleep(killedAtMs + 20_000 - Date.now());
    const silentAfterMs = (listFrames(member).at(-1)?.timeMs ?? Infinity) - killedAtMs;
    assert.ok(silentAfterMs < lockoutLimitMs, `the page still sent ${silentAfterMs} ms after its server died`);

    const startMs = Date.now();
    await cluster.startServer(1);
    await waitForStatus(bob.page, "Connected", decryptionLimitMs);
    const recoveryMs = await waitForGoDevices("decrypt bob", decryptionLimitMs, startMs, (seen) =>
      isDecrypted(seen, bob),
    );
    await sendMessage(alice.page, "said after the restart");
    await bob.page.getByText("said after the restart").waitFor();
    assert.equal(getLastFrame(bob).member, member);
    context.diagnostic(
      `last frame ${silentAfterMs} ms after the kill, decrypted again ${recoveryMs} ms after the start`,
    );
  });

  test("the pages that stayed were never removed, and every frame of theirs decrypted", async (context) => {
    const tickCount = Number(await carol.tab.evaluate("tickCount"));
    const elapsedMs = Date.now() - settledAtMs;
    context.diagnostic(`a 100 ms timer of the background tab ran ${tickCount} times in ${elapsedMs} ms`);
    assert.ok(tickCount < elapsedMs / 5_000, "the background tab was not throttled");
    for (const participant of [alice, bob, carol]) {
      assert.deepEqual(
        go.observations.filter((seen) => seen.type === "removed" && seen.userId === participant.userId),
        [],
      );
    }
    // Go device 0 and these two were attached throughout.
    for (const participant of [alice, carol]) {
      const frames = listFrames(getLastFrame(participant).member).filter((frame) => frame.timeMs > settledAtMs);
      assert.deepEqual(
        frames.filter((frame) => frame.error),
        [],
      );
      assert.ok(frames.length > (0.8 * elapsedMs) / 1_000, `${participant.userId} sent only ${frames.length} frames`);
    }
    assert.deepEqual(pageProblems, []);
  });
});

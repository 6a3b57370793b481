// Reloads, mistakes and returns around a town hall.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { checkLayout, findButton, findMember, waitForStatus } from "../support/browser.js";
import {
  confirmAction,
  findRow,
  getRoomId,
  phone,
  pressVisible,
  shareGuestLink,
  startHallSuite,
  timeoutMs,
} from "../support/hall.js";

const { cluster, createVisitors } = await startHallSuite();

/** Changes the expiry of the guest token that the browser has stored. */
function setRemainingGuestLifetime(page: Page, lifetimeMs: number): Promise<void> {
  return page.evaluate((remainingMs) => {
    const key = Object.keys(localStorage).find((name) => name.startsWith("guest ")) ?? "";
    const guest = JSON.parse(localStorage.getItem(key) ?? "") as object;
    localStorage.setItem(key, JSON.stringify({ ...guest, expiresAtMs: Date.now() + remainingMs }));
  }, lifetimeMs);
}

test("a guest who reloads in the waiting room still joins when admitted", async (context) => {
  const visitors = createVisitors(context);
  const chair = await visitors.createHall("Parks");
  await pressVisible(chair, "Open the call");
  const ana = await visitors.enterAsGuest(await shareGuestLink(chair), "Ana");
  await waitForStatus(ana, "Waiting", timeoutMs);
  await ana.reload();
  await waitForStatus(ana, "Waiting", timeoutMs);
  await pressVisible(findRow(chair, "Waiting room", "Ana"), "Admit");
  await waitForStatus(ana, "Listening", timeoutMs);
});

test("a guest whose clock is a day fast is the same guest after a reload", async (context) => {
  const visitors = createVisitors(context);
  const chair = await visitors.createHall("Clocks");
  await pressVisible(chair, "Open the call");
  const ana = await visitors.openLink(await shareGuestLink(chair));
  await ana.clock.setSystemTime(Date.now() + 25 * 3_600_000);
  await ana.getByLabel("Your name").fill("Ana");
  await pressVisible(ana, "Join");
  await pressVisible(findRow(chair, "Waiting room", "Ana"), "Admit");
  await waitForStatus(ana, "Listening", timeoutMs);
  await ana.reload();
  await waitForStatus(ana, "Listening", timeoutMs);
});

test("a guest who waits for the opening knocks again after a rehearsal has ended its admission", async (context) => {
  const visitors = createVisitors(context);
  const chair = await visitors.createHall("Harbour");
  const link = await shareGuestLink(chair);
  const ana = await visitors.enterAsGuest(link, "Ana");
  await pressVisible(findRow(chair, "Waiting room", "Ana"), "Admit");
  await waitForStatus(ana, "Not open yet", timeoutMs);
  await cluster.runRollcall(0, "room", "end", getRoomId(link), "--close", "--as=alice");
  await waitForStatus(ana, "Waiting", timeoutMs);
});

test("a token that could expire during the meeting is replaced, unless its guest has just attended", async (context) => {
  const visitors = createVisitors(context);
  const chair = await visitors.createHall("Roads");
  await pressVisible(chair, "Open the call");
  const ana = await visitors.enterAsGuest(await shareGuestLink(chair), "Ana");
  await chair.getByText("1 waiting").waitFor();
  await pressVisible(ana, "Stop waiting");
  await chair.getByText("0 waiting").waitFor();
  await setRemainingGuestLifetime(ana, 3_600_000);
  await ana.reload();
  await ana.getByText("You join as a guest").waitFor();
  await ana.getByLabel("Your name").fill("Ana Silva");
  await pressVisible(ana, "Join");
  await pressVisible(findRow(chair, "Waiting room", "Ana Silva"), "Admit");
  await waitForStatus(ana, "Listening", timeoutMs);

  await setRemainingGuestLifetime(ana, 3_600_000);
  await ana.reload();
  await waitForStatus(ana, "Listening", timeoutMs);
});

test("a moderator lifts a guest's ban", async (context) => {
  const visitors = createVisitors(context);
  const chair = await visitors.createHall("Library");
  await pressVisible(chair, "Open the call");
  const ben = await visitors.enterAsGuest(await shareGuestLink(chair), "Ben");
  await pressVisible(findRow(chair, "Waiting room", "Ben"), "Admit");
  await findMember(chair, "Ben").press("Enter");
  await pressVisible(chair, "Ban");
  await confirmAction(chair, "Ban");
  await ben.getByText("banned you from this room").waitFor();
  await pressVisible(chair, "Moderate");
  await pressVisible(findRow(chair, "Banned", "Ben"), "Lift ban");
  await findRow(chair, "Banned", "Ben").waitFor({ state: "detached" });
  await pressVisible(ben, "Join again");
  await waitForStatus(ben, "Waiting", timeoutMs);
});

test("a moderator outside the call sees that another has closed it", async (context) => {
  const visitors = createVisitors(context);
  const chair = await visitors.createHall("Transit");
  await pressVisible(chair, "Open the call");
  await pressVisible(chair, "Moderate");
  await chair.getByLabel("As a moderator").check();
  await chair.getByLabel("User to invite").fill("@emi:server2.test");
  await pressVisible(chair, "Invite");
  await findRow(chair, "Moderators below you", "@emi:server2.test").waitFor();
  const clerk = await visitors.openAccount(2, "Emi Tanaka");
  await pressVisible(findRow(clerk, "My rooms", "Transit"), "Open");
  await pressVisible(clerk, "Join");
  await findButton(clerk, "Moderate").waitFor();
  await pressVisible(clerk, "Hang up");
  await waitForStatus(clerk, "Left", timeoutMs);
  await pressVisible(chair, "End call for everyone");
  await confirmAction(chair, "End call");
  await findButton(clerk, "Open the call").waitFor();
});

test("a user with an account opens a hall by its guest link, and joins without knocking", async (context) => {
  const visitors = createVisitors(context);
  const chair = await visitors.createHall("Water");
  await pressVisible(chair, "Open the call");
  const link = await shareGuestLink(chair);
  const carol = await visitors.openAccount(1, "Carol Lindqvist");
  const input = carol.getByLabel("Room ID or guest link");
  await input.fill("Water");
  assert.equal(await input.evaluate((element: HTMLInputElement) => element.checkValidity()), false);
  await input.fill(link);
  await checkLayout(carol, "open-room");
  await pressVisible(carol, "Open the room");
  await pressVisible(carol, "Join");
  await waitForStatus(carol, "Listening", timeoutMs);
});

test("a link's validity is readable on a phone", async (context) => {
  const chair = await createVisitors(context).createHall("Housing");
  await chair.setViewportSize({ ...phone.viewport, width: 375 });
  await pressVisible(chair, "Guest links");
  const width = (await chair.getByLabel("Valid for").boundingBox())?.width ?? 0;
  assert.ok(width >= 100, `the control is ${width} px wide`);
});

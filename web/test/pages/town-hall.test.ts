// A whole town hall on three servers, driven only through the page's controls.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { checkLayout, findButton, findMember, saveScreenshot, sendMessage, waitForStatus } from "../support/browser.js";
import {
  confirmAction,
  downloadAttendance,
  findRow,
  getRoomId,
  pressVisible,
  shareGuestLink,
  startHallSuite,
  timeoutMs,
  waitUntilHeard,
} from "../support/hall.js";
import { waitUntil } from "../support/wait.js";

const { createVisitors } = await startHallSuite();

async function waitForHands(moderator: Page, expected: string[]): Promise<void> {
  const names = moderator.getByRole("region", { name: "Hands" }).locator("bdi");
  await waitUntil(
    `the hands are ${expected.join()}`,
    timeoutMs,
    async () => (await names.allTextContents()).join() === expected.join(),
  );
}

test("a chair runs a town hall for guests on phones", async (context) => {
  const visitors = createVisitors(context);

  // The chair opens a hall, and shares a link. A resident of another server who comes early waits for the opening.
  const chair = await visitors.createHall("Budget hearing");
  const link = await shareGuestLink(chair);
  const carol = await visitors.openAccount(2, "Carol Lindqvist", getRoomId(link));
  await pressVisible(carol, "Join");
  await waitForStatus(carol, "Not open yet", timeoutMs);
  await pressVisible(chair, "Open the call");
  await waitForStatus(carol, "Listening", timeoutMs);

  // A second moderator shares a link of the second server.
  const clerk = await visitors.openAccount(1, "Bob Okafor", getRoomId(link));
  await pressVisible(clerk, "Join");
  await findMember(chair, "Bob Okafor").filter({ hasText: "Verified" }).press("Enter");
  await pressVisible(chair, "Make moderator");
  await confirmAction(chair, "Make moderator");
  const clerkLink = await shareGuestLink(clerk);

  // Guests knock, and are admitted.
  const ana = await visitors.enterAsGuest(link, "Ana Núñez");
  const ben = await visitors.enterAsGuest(clerkLink, "Ben Adler");
  const cyril = await visitors.enterAsGuest(clerkLink, "Cyril <b>Roux</b>");
  for (const guest of [ana, ben, cyril]) await waitForStatus(guest, "Waiting", timeoutMs);
  await chair.getByText("3 waiting").waitFor();
  await findRow(chair, "Waiting room", "Cyril <b>Roux</b>").getByText("Guest", { exact: true }).waitFor();
  await chair.getByText("3 in the call").waitFor();
  await saveScreenshot(ana, "hall-waiting-phone");
  await pressVisible(findRow(chair, "Waiting room", "Ana Núñez"), "Admit");
  await waitForStatus(ana, "Listening", timeoutMs);
  await chair.getByText("2 waiting").waitFor();
  await pressVisible(chair, "Admit all");
  for (const guest of [ben, cyril]) await waitForStatus(guest, "Listening", timeoutMs);
  assert.equal(await findButton(ben, "Microphone").count(), 0);

  // They raise their hands, and both moderators see one order.
  const queue = [
    [ben, "Ben Adler"],
    [ana, "Ana Núñez"],
    [cyril, "Cyril <b>Roux</b>"],
  ] as const;
  for (const [index, [guest]] of queue.entries()) {
    await pressVisible(guest, "Raise hand");
    for (const moderator of [chair, clerk])
      await waitForHands(
        moderator,
        queue.slice(0, index + 1).map(([, name]) => name),
      );
  }
  await ana.getByText("number 2 in the queue").waitFor();
  await saveScreenshot(ana, "hall-hand-phone");

  // They get the floor in that order, and are heard on all three servers.
  for (const [speaker, name] of queue.slice(0, 2)) {
    await pressVisible(chair, "Next speaker");
    await speaker.getByText("You have the floor. Press Microphone").waitFor();
    await pressVisible(speaker, "Microphone");
    for (const listener of [chair, cyril, carol]) await waitUntilHeard(listener, name);
  }
  await waitForStatus(ben, "Listening", timeoutMs);
  await findRow(carol, "Stage", "Ben Adler").waitFor({ state: "detached" });
  await waitForHands(chair, ["Cyril <b>Roux</b>"]);
  await sendMessage(cyril, "Will the library stay open?");
  for (const moderator of [chair, clerk]) await moderator.getByText("Will the library stay open?").waitFor();
  await saveScreenshot(ana, "hall-floor-phone");
  await checkLayout(chair, "hall-chair");

  // One is silenced, and stays listening.
  await pressVisible(findRow(chair, "Stage", "Ana Núñez"), "Silence");
  await ana.getByText("A moderator has silenced you").waitFor();
  for (const listener of [chair, cyril, carol])
    await findRow(listener, "Stage", "Ana Núñez").waitFor({ state: "detached" });
  assert.equal(await findButton(ana, "Microphone").count(), 0);
  await pressVisible(chair, "Microphone");
  await waitUntilHeard(ana, "Alice Moreau");
  await sendMessage(chair, "Please keep to the agenda.");
  for (const listener of [ana, carol]) await listener.getByText("Please keep to the agenda.").waitFor();
  assert.equal(await carol.getByText("Will the library stay open?").count(), 0);

  // One is banned. The link refuses him in that browser, and keeps him in the waiting room in another.
  await findMember(chair, "Ben Adler").press("Enter");
  await pressVisible(chair, "Ban");
  await confirmAction(chair, "Ban");
  await waitForStatus(ben, "Removed", timeoutMs);
  await ben.goto("about:blank");
  await ben.goto(clerkLink);
  await pressVisible(ben, "Join");
  await ben.getByRole("alert").getByText("banned you from this room").waitFor();
  const benAgain = await visitors.enterAsGuest(clerkLink, "Ben again");
  await waitForStatus(benAgain, "Waiting", timeoutMs);
  await findRow(chair, "Waiting room", "Ben again").waitFor();
  await sendMessage(chair, "We go on without him.");
  await cyril.getByText("We go on without him.").waitFor();
  await chair.getByText("5 in the call").waitFor();
  assert.equal(await benAgain.getByText("We go on without him.").count(), 0);
  assert.equal(await benAgain.getByRole("status").innerText(), "Waiting");

  // The hall is locked: its members stay, and nobody else enters.
  await pressVisible(chair, "Moderate");
  await pressVisible(chair, "Lock room");
  for (const member of [ana, cyril, carol]) await member.getByRole("banner").getByText("Locked").waitFor();
  const latecomer = await visitors.enterAsGuest(link, "Dana Late");
  for (const nonMember of [latecomer, benAgain])
    await nonMember.getByRole("alert").getByText("This room is locked").waitFor();
  await chair.getByText("5 in the call").waitFor();

  // The hall is ended, and its attendance is exported with names.
  await pressVisible(chair, "End call for everyone");
  await confirmAction(chair, "End call");
  for (const member of [chair, clerk, carol, ana, cyril]) await waitForStatus(member, "Call ended", timeoutMs);
  const rows = await waitUntil("every server's leaves are in the export", timeoutMs, async () => {
    const exported = await downloadAttendance(chair);
    return exported.every((row) => row.left_at) ? exported : undefined;
  });
  assert.deepEqual(rows.map((row) => [row.name, row.kind, row.server, row.leave_reason].join(" | ")).sort(), [
    "Alice Moreau | person | server0.test | call_ended",
    "Ana Núñez | guest | server0.test | call_ended",
    "Ben Adler | guest | server1.test | removed_from_room",
    "Bob Okafor | person | server1.test | call_ended",
    "Carol Lindqvist | person | server2.test | call_ended",
    "Cyril <b>Roux</b> | guest | server1.test | call_ended",
  ]);
});

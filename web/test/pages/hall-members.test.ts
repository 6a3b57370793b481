// What the members of one hall see of each other: names, recipients, reloads, silences and removals.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { findButton, findMember, saveScreenshot, sendMessage, waitForStatus } from "../support/browser.js";
import {
  confirmAction,
  downloadAttendance,
  findRow,
  getRoomId,
  phone,
  pressVisible,
  shareGuestLink,
  startHallSuite,
  timeoutMs,
} from "../support/hall.js";
import { changeLink } from "../support/test-room.js";

const { cluster, createVisitors } = await startHallSuite();

const findMessage = (page: Page, text: string) => page.locator(".message", { hasText: text });

async function moderateMember(moderator: Page, name: string, action: string): Promise<void> {
  await findMember(moderator, name).press("Enter");
  await pressVisible(moderator.getByRole("dialog"), action);
}

/** Submits `name`, and returns the browser's message about it. */
async function submitName(page: Page, name: string): Promise<string> {
  const input = page.getByLabel("Your name");
  await input.fill(name);
  const message = await input.evaluate((element: HTMLInputElement) => element.validationMessage);
  await input.press("Enter");
  return message;
}

test("a hall whose chair and residents have typed their names", async (context) => {
  const visitors = createVisitors(context);
  const creator = await visitors.createHall("Budget hearing");
  await pressVisible(creator, "Open the call");
  const guestLink = await shareGuestLink(creator);
  await pressVisible(creator, "Hang up");
  await waitForStatus(creator, "Left", timeoutMs);
  const joinAs = async (serverIndex: number, user: string, name: string, status: string) => {
    const link = changeLink(await cluster.createCallLink(serverIndex, user), { room: getRoomId(guestLink) });
    const page = await visitors.openLink(user === "alice" ? link : changeLink(link, { role: "listener" }));
    await submitName(page, name);
    await waitForStatus(page, status, timeoutMs);
    return page;
  };
  const [chair, bob, carol] = await Promise.all([
    joinAs(0, "alice", "Madam Chair", "Connected"),
    joinAs(1, "bob", "Bob Okafor", "Listening"),
    joinAs(2, "carol", "Carol Lindqvist", "Listening"),
  ]);

  await context.test("a hang-up leads back to My rooms", async () => {
    await creator.getByRole("link", { name: "My rooms" }).press("Enter");
    await findRow(creator, "My rooms", "Budget hearing").waitFor();
    await creator.close();
  });

  await context.test("a private message has the roster's name, and a moderator's has a mark", async () => {
    await sendMessage(bob, "First question");
    await findMessage(chair, "First question").getByText("Bob Okafor").waitFor();
    assert.doesNotMatch(await findMessage(chair, "First question").innerText(), /Owner|Moderator/);
    await pressVisible(findMessage(chair, "First question"), "Reply");
    await sendMessage(chair, "First answer");
    assert.match(await findMessage(bob, "First answer").innerText(), /^Madam Chair\s*Owner/);
  });

  await context.test("the message after a reply reaches the hall", async () => {
    await findMember(carol, "Madam Chair").getByText("Decrypts").waitFor();
    await pressVisible(findMessage(chair, "First question"), "Reply");
    await sendMessage(chair, "An addendum");
    await sendMessage(chair, "An announcement");
    await findMessage(carol, "An announcement").waitFor();
    assert.equal(await findMessage(carol, "An addendum").count(), 0);
  });

  await context.test("a reload says that it has lowered the hand and cleared the messages", async () => {
    await pressVisible(bob, "Raise hand");
    await bob.getByRole("button", { name: "Lower hand" }).waitFor();
    await bob.reload();
    await bob.getByText("Your hand was lowered").waitFor();
    await bob.getByText(/The reload has cleared \d received message/).waitFor();
  });

  await context.test("a reply reaches a device that has reloaded", async () => {
    await pressVisible(bob, "Raise hand");
    await sendMessage(bob, "After the reload");
    await findMessage(chair, "After the reload").waitFor();
    await pressVisible(findMessage(chair, "First question"), "Reply");
    await sendMessage(chair, "Second answer");
    await findMessage(bob, "Second answer").waitFor();
  });

  await context.test("a message with the floor reaches the hall", async () => {
    await pressVisible(findRow(chair, "Hands", "Bob Okafor"), "Give floor");
    await waitForStatus(bob, "Connected", timeoutMs);
    for (const page of [carol, chair]) await findMember(page, "Bob Okafor").getByText("Decrypts").waitFor();
    await sendMessage(bob, "From the floor");
    for (const page of [carol, chair]) await findMessage(page, "From the floor").waitFor();
  });

  await context.test("a silenced member writes only to the moderators", async () => {
    await moderateMember(bob, "Carol Lindqvist", "Send a message");
    await sendMessage(bob, "Before the silence");
    await findMessage(carol, "Before the silence").waitFor();
    await moderateMember(chair, "Bob Okafor", "Silence");
    await waitForStatus(bob, "Listening", timeoutMs);
    await sendMessage(bob, "A heckle");
    await findMessage(bob, "A heckle")
      .getByText(/Not sent: .*silenced/)
      .waitFor();
    await bob.getByLabel("Recipient").selectOption("To the moderators");
    await sendMessage(bob, "An appeal");
    await findMessage(chair, "An appeal").waitFor();
    assert.equal(await findMessage(carol, "A heckle").count(), 0);
  });

  const guest = await visitors.openLink(guestLink, phone);
  await context.test("a name that the server would cut or drop gets a message", async () => {
    assert.match(await submitName(guest, "名".repeat(43)), /too long/);
    assert.match(await submitName(guest, "\u200b\u3164\u2800"), /no visible character/);
    assert.equal(await submitName(guest, "Ana"), "");
  });

  await context.test("each control is reachable on a small phone with large text", async (layoutContext) => {
    await findRow(chair, "Waiting room", "Ana").waitFor();
    await chair.setViewportSize({ width: 320, height: 568 });
    const setFontSize = (size: string) =>
      chair.evaluate((value) => (document.documentElement.style.fontSize = value), size);
    layoutContext.after(() => Promise.all([setFontSize(""), chair.setViewportSize({ width: 1280, height: 720 })]));
    for (const fontSize of ["100%", "200%"]) {
      await setFontSize(fontSize);
      for (const tab of ["Members", "Waiting", "Hands", "Messages"]) {
        await chair.getByRole("navigation", { name: "Panels" }).getByRole("button", { name: tab }).press("Enter");
        const unusableIds = await chair.locator(":is(button, input, select)[id]:visible").evaluateAll((controls) =>
          controls.flatMap((control) => {
            control.scrollIntoView({ block: "center" });
            const { left, right, top, bottom, width } = control.getBoundingClientRect();
            const isHit = control.contains(document.elementFromPoint((left + right) / 2, (top + bottom) / 2));
            const isScrolledSideways = [...document.querySelectorAll("*")].some(({ scrollLeft }) => scrollLeft > 0);
            const minWidth = control instanceof HTMLInputElement ? 120 : 44;
            const isUsable = isHit && !isScrolledSideways && left >= 0 && right <= innerWidth && width >= minWidth;
            return isUsable ? [] : control.id;
          }),
        );
        await saveScreenshot(chair, `small-${tab}-${parseInt(fontSize)}`);
        assert.deepEqual(unusableIds, [], `${tab} at ${fontSize}`);
      }
    }
  });

  await context.test("a removed guest returns to the waiting room", async () => {
    await pressVisible(findRow(chair, "Waiting room", "Ana"), "Admit");
    await findMember(chair, "Ana").press("Enter");
    assert.equal(await findButton(chair, "Remove from room").count(), 0);
    await pressVisible(chair, "Remove from call");
    await confirmAction(chair, "Remove");
    await waitForStatus(guest, "Removed", timeoutMs);
    await pressVisible(guest, "Join again");
    await waitForStatus(guest, "Waiting", timeoutMs);
  });

  await context.test("a guest whom a command has kicked returns to the waiting room", async () => {
    await pressVisible(findRow(chair, "Waiting room", "Ana"), "Admit");
    await waitForStatus(guest, "Listening", timeoutMs);
    const userId = await guest.locator("#room-summary").innerText();
    await cluster.runRollcall(0, "room", "kick", getRoomId(guestLink), userId, "--as=alice");
    await waitForStatus(guest, "Removed", timeoutMs);
    await pressVisible(guest, "Join again");
    await pressVisible(guest, "Join");
    await waitForStatus(guest, "Waiting", timeoutMs);
  });

  await context.test("a banned guest reads the reason, and the ban outlasts the moderator's reload", async () => {
    await pressVisible(findRow(chair, "Waiting room", "Ana"), "Admit");
    await moderateMember(chair, "Ana", "Ban");
    await chair.getByLabel("Reason").fill("Shouting");
    await confirmAction(chair, "Ban");
    await guest.getByText(/banned you from this room. Their reason: .*Shouting/).waitFor();
    assert.equal(await guest.getByRole("link", { name: "My rooms" }).count(), 0);
    await chair.reload();
    await chair.getByText(/The reload has cleared 4 received messages/).waitFor();
    await pressVisible(chair, "Moderate");
    await findRow(chair, "Banned", "Shouting").getByRole("button", { name: "Lift ban" }).waitFor();
    await pressVisible(chair, "Close");
  });

  await context.test("each row of the attendance has a name, and a typed one is marked", async () => {
    const listNames = async () => [...new Set((await downloadAttendance(chair)).map(({ name }) => name))].sort();
    const expected = ["Alice Moreau", "Ana", "Bob Okafor (typed)", "Carol Lindqvist (typed)", "Madam Chair (typed)"];
    assert.deepEqual(await listNames(), expected);
  });

  await context.test("a refused user is led back to My rooms", async () => {
    await moderateMember(chair, "Carol Lindqvist", "Ban");
    await confirmAction(chair, "Ban");
    await waitForStatus(carol, "Removed", timeoutMs);
    await carol.reload();
    await pressVisible(carol, "Join");
    await carol.getByText("banned you from this room").waitFor();
    await carol.getByRole("link", { name: "My rooms" }).press("Enter");
    await carol.getByText("You are in no room").waitFor();
  });

  await context.test("a guest keeps the token of a used-up link that it opened early", async () => {
    const earlyGuest = await visitors.enterAsGuest(await shareGuestLink(chair, 1), "Ben");
    await findRow(chair, "Waiting room", "Ben").waitFor();
    await pressVisible(earlyGuest, "Stop waiting");
    await earlyGuest.clock.setSystemTime(Date.now() + 13 * 3_600_000);
    await earlyGuest.reload();
    await earlyGuest.getByText("You join as a guest").waitFor();
    await pressVisible(earlyGuest, "Join");
    await waitForStatus(earlyGuest, "Waiting", timeoutMs);
  });

  await context.test("a browser that blocks storage is told to allow it", async () => {
    const page = await visitors.openLink(guestLink);
    await page.addInitScript(`for (const name of ["localStorage", "sessionStorage"])
      Object.defineProperty(window, name, { get() { throw new DOMException("Access is denied", "SecurityError"); } });`);
    await page.reload();
    await page.getByText("Allow this site to store data").waitFor();
  });
});

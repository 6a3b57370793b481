// What moderators can do on the call page, and what the others see of it.

import assert from "node:assert/strict";
import { test } from "node:test";
import { createServices, JoinRule } from "@rollcall/client";
import type { Page } from "playwright-core";
import { checkLayout, findButton, findMember, joinCall, pressButton, waitForStatus } from "../support/browser.js";
import { startPageSuite } from "../support/page-suite.js";
import { waitUntil } from "../support/wait.js";

const { cluster, createRoom } = await startPageSuite();

function waitForAccess(page: Page, label: string): Promise<void> {
  return page.getByRole("banner").getByText(label, { exact: true }).waitFor();
}

test("Remove, Ban and End call each need a confirmation, which a repeated Enter declines", async (context) => {
  const room = await createRoom(context);
  const [alice, bob] = [await room.addMember(0, "alice"), await room.addMember(1, "bob")];
  const cases = [
    [
      findMember(alice, "@bob:"),
      "Remove from call",
      "Remove",
      "A moderator removed you from the call, or you hung up this device from another.",
    ],
    [findButton(alice, "Moderate"), "End call for everyone", "End call", "A moderator ended the call for everyone."],
    [findMember(alice, "@bob:"), "Ban", "Ban", /banned/],
  ] as const;
  for (const [opener, action, confirmation, notice] of cases) {
    await opener.press("Enter");
    await pressButton(alice, action);
    await alice.getByRole("alertdialog").waitFor();
    await alice.keyboard.press("Enter");
    await alice.getByRole("alertdialog").waitFor({ state: "hidden" });
    assert.equal((await room.listUserIds()).length, 2, `${action} acted without its confirmation`);

    await opener.press("Enter");
    await pressButton(alice, action);
    await pressButton(alice, confirmation);
    await bob.getByText(notice).waitFor();
    await alice.getByRole("alertdialog").waitFor({ state: "hidden" }); // The receipt follows the effect by 1 s.
    for (const page of { Remove: [bob], "End call": [alice, bob], Ban: [] }[confirmation]) {
      await pressButton(page, "Join again");
      await waitForStatus(page, "Connected", 10_000);
    }
  }
});

test("a moderator sees a ban with its reason, and lifts it", async (context) => {
  const room = await createRoom(context);
  const [alice, bob] = [await room.addMember(0, "alice"), await room.addMember(1, "bob")];
  const reason = "Shouting <b>over</b> others";
  await findMember(alice, "@bob:").press("Enter");
  await pressButton(alice, "Ban");
  await alice.getByLabel("Reason").fill(reason);
  await checkLayout(alice, "ban");
  await pressButton(alice, "Ban");
  await waitForStatus(bob, "Removed", 10_000);
  const expectedNotice =
    /@alice:server0.test.* banned you from this room. Their reason: .*Shouting <b>over<\/b> others/;
  assert.match(await bob.getByRole("alert").innerText(), expectedNotice);
  await checkLayout(bob, "banned");
  await pressButton(bob, "Join again");
  await waitForStatus(bob, "Not in the call", 10_000);
  assert.match(await bob.getByRole("alert").innerText(), expectedNotice);

  await pressButton(alice, "Moderate");
  const bans = alice.getByRole("region", { name: "Banned" });
  await bans.getByRole("listitem").filter({ hasText: "@bob:server1.test" }).getByText(reason).waitFor();
  await checkLayout(alice, "moderation");
  await pressButton(alice, "Lift ban");
  await bans.getByText("Nobody").waitFor();
  await pressButton(bob, "Join again");
  await waitForStatus(bob, "Connected", 10_000);
});

test("a removed user is told the cause, even from behind a dialog", async (context) => {
  const room = await createRoom(context);
  const { service, roomId } = room;
  const { url, admin_token } = cluster.getServer(1);
  const leaver = createServices({ serverUrl: url, token: await cluster.issueToken(1, "leaver") });
  const { admin } = createServices({ serverUrl: url, token: admin_token });
  const cases = [
    [
      "kicked",
      (userId: string) => service.kickUser({ roomId, userId, reason: "Wrong room" }),
      /removed you from this room.*Wrong room/,
    ],
    ["leaver", () => leaver.rooms.leaveRoom({ roomId }), /You left this room/],
    ["suspended", (userId: string) => admin.setAccess({ userId, isDenied: true }), /suspended your account. Contact/],
  ] as const;
  await room.addMember(0, "alice");
  for (const [user, remove, expected] of cases) {
    const page = await room.addMember(1, user);
    const userId = `@${user}:server1.test`;
    await waitUntil("the moderator's server has the member", 5_000, async () =>
      (await room.listUserIds()).includes(userId),
    );
    await pressButton(page, "Safety code");
    await page.getByRole("dialog").waitFor();
    await remove(userId);
    await page.getByRole("alert").getByText(expected).waitFor();
    assert.equal(await page.getByRole("dialog").count(), 0);
  }
});

test("a moderator invites a user to a locked room, and withdraws an invitation", async (context) => {
  const room = await createRoom(context, JoinRule.INVITE);
  const alice = await room.addMember(0, "alice");
  await pressButton(alice, "Moderate");
  const invites = alice.getByRole("region", { name: "Invited" });
  const inviteUser = async (userId: string) => {
    await alice.getByLabel("User to invite").fill(userId);
    await alice.keyboard.press("Enter");
  };
  await inviteUser("bob");
  await alice.getByText("Enter a full user ID").waitFor();
  await inviteUser("@alice:server0.test");
  await alice.getByText(/refused this: .* already joined/).waitFor();
  for (const userId of [" @bob:server1.test ", "@carol:server1.test"]) {
    await inviteUser(userId);
    await invites.getByText(userId.trim()).waitFor();
  }
  await invites.getByRole("listitem").filter({ hasText: "@carol:" }).getByRole("button").press("Enter");
  await invites.getByText("@carol:").waitFor({ state: "hidden" });

  await room.addMember(1, "bob");
  const carol = await room.openLink(await room.createLink(1, "carol"));
  await pressButton(carol, "Join");
  await waitForStatus(carol, "Not in the call", 10_000);
});

test("a long list of invitations can be searched", async (context) => {
  const room = await createRoom(context);
  for (let index = 100; index < 160; index++) {
    await room.service.inviteUser({ roomId: room.roomId, userId: `@invitee${index}:server0.test` });
  }
  const alice = await room.addMember(0, "alice");
  await pressButton(alice, "Moderate");
  await alice.getByText("10 more").waitFor();
  await alice.getByLabel("Search users").fill("INVITEE159");
  await alice.getByText("@invitee159:").waitFor();
});

test("every member sees the lock and a promotion, and Unlock room warns first", async (context) => {
  const room = await createRoom(context);
  const { service, roomId } = room;
  const [alice, bob] = [await room.addMember(0, "alice"), await room.addMember(1, "bob")];
  await waitForAccess(bob, "Public");
  assert.equal(await findButton(bob, "Moderate").count(), 0);
  await service.setPowerLevel({ roomId, userId: "@bob:server1.test", level: 50n });
  await pressButton(alice, "Moderate");
  await pressButton(alice, "Lock room");
  await waitForAccess(bob, "Locked");
  await findButton(bob, "Moderate").waitFor();
  await findMember(bob, "@alice:").press("Enter");
  assert.equal(await findButton(bob, "Ban").count(), 0, "the page offers to ban the room's creator");

  await pressButton(alice, "Unlock room");
  await alice.getByRole("alertdialog", { name: "Make this room public?" }).waitFor();
  await checkLayout(alice, "unlock");
  assert.equal((await service.getRoom({ roomId })).joinRule, JoinRule.INVITE);
  await pressButton(alice, "Make public");
  await findButton(alice, "Lock room").waitFor();
  assert.equal((await service.getRoom({ roomId })).joinRule, JoinRule.PUBLIC);
});

test("a pin shows in the roster, survives a reload, and explains a changed identity", async (context) => {
  const room = await createRoom(context);
  const [alice, bob] = [await room.addMember(0, "alice"), await room.addMember(1, "bob")];
  const row = findMember(alice, "@bob:");
  await row.press("Enter");
  await pressButton(alice, "Pin identity");
  await row.getByText("Pinned").waitFor();
  await Promise.all([alice.reload(), bob.reload()]);
  await row.getByText("Decrypts").waitFor();
  await row.getByText("Pinned").waitFor();

  await pressButton(bob, "Hang up");
  await waitForStatus(bob, "Left", 10_000);
  await alice.evaluate(() => {
    localStorage.setItem(
      "pins",
      (localStorage.getItem("pins") ?? "").replace(/\[[\d,]+\]/, `[${Array(32).fill(1).join()}]`),
    );
  });
  await Promise.all([alice.reload(), bob.reload()]);
  await joinCall(bob, "bob");
  await row.getByText("Identity mismatch").waitFor();
  await alice.getByText(/You cannot hear .bob.\. Their identity is not the one that you pinned/).waitFor();
  await bob.getByText(/You cannot hear .alice.\. Their key has not arrived/).waitFor();
  await row.press("Enter");
  await alice.getByText("This is not the identity that you pinned").waitFor();
  await pressButton(alice, "Unpin identity");
  await bob.locator("#diagnostics").waitFor({ state: "hidden" });
  await row.getByText("Pinned").waitFor({ state: "hidden" });
  await row.getByText("Decrypts").waitFor();
});

test("a member's dialog explains an identity mismatch that follows its row", async (context) => {
  const room = await createRoom(context);
  const [alice] = [await room.addMember(0, "alice"), await room.addMember(1, "bob")];
  const row = findMember(alice, "@bob:");
  await row.press("Enter");
  await pressButton(alice, "Pin identity");
  await row.getByText("Pinned").waitFor();
  await alice.evaluate(() => {
    const otherKey = `[${Array(32).fill(1).join()}]`;
    localStorage.setItem("pins", (localStorage.getItem("pins") ?? "").replace(/\[[\d,]+\]/, otherKey));
    dispatchEvent(new StorageEvent("storage", { key: "pins" }));
  });
  await row.getByText("Identity mismatch").waitFor();
  await row.press("Enter");
  await alice.getByText("This is not the identity that you pinned").waitFor();
});

test("a member that its operator removes is told so, and can join again", async (context) => {
  const room = await createRoom(context);
  const bob = await room.addMember(1, "bob");
  await cluster.runRollcall(1, "call", "end", room.roomId);
  await bob.getByText("Your server's operator removed you from this call.").waitFor();
  await pressButton(bob, "Join again");
  await waitForStatus(bob, "Connected", 10_000);
});

// The moderation dialogs while their requests are slow, and while the room changes behind them.

import assert from "node:assert/strict";
import { test } from "node:test";
import { JoinRule } from "@rollcall/client";
import type { Page } from "playwright-core";
import { findButton, joinCall, findMember, pressButton, waitForStatus } from "../support/browser.js";
import { startPageSuite } from "../support/page-suite.js";
import { waitUntil } from "../support/wait.js";

const { createRoom } = await startPageSuite();

/** Delays the page's requests for `method` until the returned function is called. */
async function delayRequests(page: Page, method: string): Promise<() => void> {
  let release = (): void => undefined;
  const released = new Promise<void>((resolve) => (release = resolve));
  await page.route(`**/${method}*`, (route) => released.then(() => route.continue()));
  return release;
}

async function confirmBan(page: Page, userId: string): Promise<void> {
  await findMember(page, userId).press("Enter");
  await pressButton(page, "Ban");
  await pressButton(page, "Ban");
}

test("a confirmed ban cannot be cancelled while its request is in flight", async (context) => {
  const room = await createRoom(context);
  const [alice, bob] = [await room.addMember(0, "alice"), await room.addMember(1, "bob")];
  const release = await delayRequests(alice, "BanUser");
  await confirmBan(alice, "@bob:");
  assert.equal(await findButton(alice, "Cancel").count(), 0);
  for (let count = 0; count < 3; count++) await alice.keyboard.press("Escape");
  assert.ok(await alice.getByRole("alertdialog").isVisible());
  release();
  await waitForStatus(bob, "Removed", 10_000);
  await alice.getByRole("alertdialog").waitFor({ state: "hidden" });
});

test("a late answer leaves the next confirmation open", async (context) => {
  const room = await createRoom(context);
  const alice = await room.addMember(0, "alice");
  await room.addMember(1, "bob");
  const release = await delayRequests(alice, "BanUser");
  await confirmBan(alice, "@bob:");
  await room.service.endCall({ roomId: room.roomId });
  await pressButton(alice, "Join again");
  await pressButton(alice, "Moderate");
  await pressButton(alice, "End call for everyone");
  const finished = alice.waitForEvent("requestfinished", (request) => request.url().includes("/BanUser"));
  release();
  await finished;
  await alice.waitForTimeout(500);
  assert.ok(await alice.getByRole("alertdialog", { name: "End the call for everyone?" }).isVisible());
  await pressButton(alice, "Cancel");
});

test("a ban whose answer is lost is not reported as failed, and offers no Cancel", async (context) => {
  const room = await createRoom(context);
  const [alice, bob] = [await room.addMember(0, "alice"), await room.addMember(1, "bob")];
  await alice.route("**/BanUser*", (route) => route.fetch().then(() => route.abort()));
  await confirmBan(alice, "@bob:");
  await waitForStatus(bob, "Removed", 10_000);
  await alice.getByText("may or may not have taken effect").waitFor();
  assert.equal(await findButton(alice, "Cancel").count(), 0);
  await pressButton(alice, "Close");
});

test("the open dialog follows the room, and claims nothing before it has loaded", async (context) => {
  const room = await createRoom(context, JoinRule.INVITE);
  const { service, roomId } = room;
  await service.inviteUser({ roomId, userId: "@bob:server1.test" });
  await service.banUser({ roomId, userId: "@carol:server1.test" });
  const alice = await room.addMember(0, "alice");
  await findButton(alice, "Moderate").waitFor();
  const release = await delayRequests(alice, "GetRoom");
  await pressButton(alice, "Moderate");
  assert.doesNotMatch(await alice.getByRole("dialog").innerText(), /Nobody|The room is/);
  release();
  await alice.getByRole("region", { name: "Banned" }).getByText("@carol:").waitFor();
  const invites = alice.getByRole("region", { name: "Invited" });
  await invites.getByText("@bob:").waitFor();
  await room.addMember(1, "bob");
  await invites.getByText("Nobody").waitFor();

  await alice.route("**/GetRoom", (route) => route.abort());
  await invites.getByText("Unknown").waitFor();
  assert.doesNotMatch(await alice.locator("body").innerText(), /Nobody|The room is/);
  // The header has the lock from the call, so it stays current without GetRoom.
  await alice.getByRole("banner").getByText("Locked").waitFor();
  await service.setJoinRule({ roomId, joinRule: JoinRule.PUBLIC });
  await alice.getByRole("banner").getByText("Public").waitFor();
});

test("Withdraw also ends the level of an invited moderator", async (context) => {
  const room = await createRoom(context, JoinRule.INVITE);
  const [{ service, roomId }, userId] = [room, "@bob:server1.test"];
  await service.inviteUser({ roomId, userId });
  await service.setPowerLevel({ roomId, userId, level: 50n });
  const alice = await room.addMember(0, "alice");
  await pressButton(alice, "Moderate");
  await pressButton(alice, "Withdraw");
  await waitUntil(
    "the level has ended",
    5_000,
    async () => !(await service.getRoom({ roomId })).powerLevels?.users[userId],
  );
});

test("Withdraw does not eject a user who has accepted the invitation", async (context) => {
  const room = await createRoom(context, JoinRule.INVITE);
  const userId = "@bob:server1.test";
  await room.service.inviteUser({ roomId: room.roomId, userId });
  const alice = await room.addMember(0, "alice");
  await pressButton(alice, "Moderate");
  await findButton(alice, "Withdraw").waitFor();
  // A hidden page does not poll, so the list keeps the invitation.
  await alice.evaluate('Object.defineProperty(document, "hidden", { value: true })');
  const bob = await room.addMember(1, "bob");
  await waitUntil("server 0 has the member", 5_000, async () => (await room.listUserIds()).includes(userId));
  await pressButton(alice, "Withdraw");
  await alice.getByText(/refused this: .*has no open invite/).waitFor();
  assert.ok((await room.listUserIds()).includes(userId));
  await waitForStatus(bob, "Connected", 1_000);
});

test("Withdraw does not eject a user who joins while its request is in flight", async (context) => {
  const room = await createRoom(context, JoinRule.INVITE);
  const userId = "@bob:server0.test";
  await room.service.inviteUser({ roomId: room.roomId, userId });
  const alice = await room.addMember(0, "alice");
  const bob = await room.openLink(await room.createLink(0, "bob"));
  await alice.route("**/KickUser*", async (route) => {
    await joinCall(bob, "bob");
    await route.continue();
  });
  await pressButton(alice, "Moderate");
  await pressButton(alice, "Withdraw");
  await alice.getByText(/refused this: .*has no open invite/).waitFor();
  assert.ok((await room.listUserIds()).includes(userId));
});

test("an invitation that can admit nobody is refused, and an unconfirmed user ID is pointed out", async (context) => {
  const room = await createRoom(context);
  const alice = await room.addMember(0, "alice");
  await room.addMember(0, "bob");
  await pressButton(alice, "Moderate");
  const cases = [
    ["@carol:server9.test", /refused this: .*server9.test.* is not a member of the federation/],
    ["@carol:Server1.test", /refused this: .*Server1.test/],
    ["@Bob:server0.test", /refused this: .*@bob:server0.test differs only in case/],
    ["@Carol:server1.test", /@Carol:server1.test is new to this room.*letter case/],
  ] as const;
  for (const [userId, expected] of cases) {
    await alice.getByLabel("User to invite").fill(userId);
    await alice.keyboard.press("Enter");
    await alice.getByText(expected).waitFor();
  }
  const { members } = await room.service.getRoom({ roomId: room.roomId });
  assert.deepEqual(
    members.map((member) => member.userId),
    ["@Carol:server1.test", "@alice:server0.test", "@bob:server0.test"],
  );
});

// What a moderator can reach, and is told, around each action.

import assert from "node:assert/strict";
import { test } from "node:test";
import { JoinRule } from "@rollcall/client";
import { checkLayout, findMember, pressButton, waitForStatus } from "../support/browser.js";
import { startPageSuite } from "../support/page-suite.js";

const { createRoom } = await startPageSuite();
const bobId = "@bob:server1.test";

test("a user who has hung up can be banned, and so can any user ID", async (context) => {
  const room = await createRoom(context);
  const [alice, bob] = [await room.addMember(0, "alice"), await room.addMember(1, "bob")];
  await findMember(alice, bobId).waitFor();
  await pressButton(bob, "Hang up");
  await findMember(alice, bobId).waitFor({ state: "detached" });
  await pressButton(alice, "Moderate");
  await alice.locator("#departures").getByText(bobId).waitFor();
  await checkLayout(alice, "departures");
  await pressButton(alice, "Ban…");
  await pressButton(alice, "Ban");
  await alice.locator("#bans").getByText(bobId).waitFor();
  await alice.locator("#departures").getByText("Nobody").waitFor();
  await pressButton(bob, "Join again");
  await bob.getByRole("alert").getByText("banned you from this room").waitFor();

  await alice.getByLabel("User to ban").fill("@carol:server2.test");
  await alice.keyboard.press("Enter");
  await pressButton(alice, "Ban");
  await alice.locator("#bans").getByText("@carol:server2.test").waitFor();
});

test("on a phone, an error is in view below its control, until the next action", async (context) => {
  const room = await createRoom(context);
  for (let index = 0; index < 12; index++) {
    await room.service.inviteUser({ roomId: room.roomId, userId: `@invitee${index}:server0.test` });
    await room.service.banUser({ roomId: room.roomId, userId: `@troll${index}:server0.test` });
  }
  const alice = await room.addMember(0, "alice", { viewport: { width: 360, height: 480 } });
  await pressButton(alice, "Moderate");
  await alice.locator("#bans").getByText("@troll0:").waitFor();
  const error = alice.locator("#moderation-error");
  for (const [label, text] of [
    ["User to invite", "@carol:server9.test"],
    ["User to ban", "carol"],
  ] as const) {
    const input = alice.getByLabel(label);
    await input.fill(text);
    await alice.keyboard.press("Enter");
    await error.getByText(text === "carol" ? "Enter a full user ID" : "server9.test").waitFor();
    const [inputBox, errorBox] = [await input.boundingBox(), await error.boundingBox()];
    assert.ok(inputBox && errorBox);
    const distance = errorBox.y - inputBox.y - inputBox.height;
    assert.ok(distance >= 0 && distance < 40, `the error is ${distance} px below "${label}"`);
    assert.ok(errorBox.y >= 0 && errorBox.y + errorBox.height <= 480, `the error of "${label}" is off screen`);
  }
  await pressButton(alice, "Lock room");
  await alice.getByText("The room is locked").waitFor();
  assert.equal(await error.innerText(), "");
});

test("an action after a demotion is refused in plain words", async (context) => {
  const room = await createRoom(context);
  const { roomId } = room;
  await room.service.setPowerLevel({ roomId, userId: "@bob:server0.test", level: 50n });
  const bob = await room.addMember(0, "bob");
  await pressButton(bob, "Moderate");
  await bob.getByText("The room is public").waitFor();
  await room.service.setPowerLevel({ roomId, userId: "@bob:server0.test", level: 0n });
  await pressButton(bob, "Lock room");
  await bob.getByText("You are no longer a moderator of this room, so nothing was changed.").waitFor();
  assert.doesNotMatch(await bob.locator("body").innerText(), /m\.room|power level/);
});

for (const joinRule of [JoinRule.INVITE, JoinRule.PUBLIC]) {
  test(`lifting a ban mentions an invitation only in a locked room: ${JoinRule[joinRule]}`, async (context) => {
    const room = await createRoom(context, joinRule);
    await room.service.banUser({ roomId: room.roomId, userId: bobId });
    const alice = await room.addMember(0, "alice");
    await pressButton(alice, "Moderate");
    await pressButton(alice, "Lift ban");
    await alice.locator("#bans").getByText("Nobody").waitFor();
    const noteCount = await alice.getByText(`${bobId} also needs an invitation`).count();
    assert.equal(noteCount, joinRule === JoinRule.INVITE ? 1 : 0);
  });
}

test("a user who is no moderator hangs up their other device", async (context) => {
  const room = await createRoom(context);
  const [phone, laptop] = [await room.addMember(1, "bob"), await room.addMember(1, "bob")];
  await findMember(laptop, bobId).filter({ hasText: "Decrypts" }).press("Enter");
  await pressButton(laptop, "Hang up that device");
  await pressButton(laptop, "Hang up that device");
  await findMember(laptop, bobId).filter({ hasNotText: "You" }).waitFor({ state: "detached" });
  await phone.getByRole("button", { name: "Join again" }).waitFor();
  assert.match(await phone.getByRole("alert").innerText(), /you hung up this device from another/);
  await waitForStatus(laptop, "Connected", 1_000);
});

// A page that joins as a listener, with a summary of the roster.

import assert from "node:assert/strict";
import { test } from "node:test";
import { findMember, pressButton, sendMessage, waitForStatus } from "../support/browser.js";
import { startPageSuite } from "../support/page-suite.js";
import type { TestRoom } from "../support/test-room.js";

const { createRoom } = await startPageSuite(2);

async function addListener(room: TestRoom, serverIndex: number, user: string) {
  const page = await room.openLink(await room.createLink(serverIndex, user, { role: "listener" }));
  await page.getByLabel("Your name").fill(user);
  await pressButton(page, "Join");
  await waitForStatus(page, "Muted", 10_000);
  return page;
}

test("a listener sees the senders and a count, finds the others, and is heard from its first message", async (context) => {
  const room = await createRoom(context);
  const dave = await room.addMember(0, "dave");
  const [bob, carol] = [await addListener(room, 1, "bob"), await addListener(room, 0, "carol")];
  await bob.getByText("3 in the call · you decrypt 1").waitFor();
  assert.equal(await findMember(bob, "carol").count(), 0);

  await bob.getByLabel("Search members").fill("CAR");
  await findMember(bob, "carol").waitFor();
  await bob.getByLabel("Search members").fill("");
  await findMember(bob, "carol").waitFor({ state: "detached" });
  await pressButton(bob, "Show listeners");
  await findMember(bob, "carol").waitFor();

  const codes = [];
  for (const page of [dave, bob]) {
    await pressButton(page, "Safety code");
    await page.locator("#safety-dialog").waitFor();
    if (page === dave) await page.getByText("Senders only").click();
    codes.push(await page.locator("#sender-code", { hasText: /\d/ }).textContent());
    assert.equal(await page.locator("#safety-code").isVisible(), page === dave);
    await page.keyboard.press("Escape");
  }
  assert.match(codes[0] ?? "", /^(\d{5} ?){6}$/);
  assert.equal(codes[1], codes[0]);

  await pressButton(carol, "Unmute");
  await sendMessage(carol, "A question");
  for (const page of [dave, bob]) await page.getByText("A question").waitFor();
  await findMember(carol, "bob").waitFor();
});

// The call page's controls, as fingers, mice and keyboards really use them.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Locator, Page } from "playwright-core";
import {
  findButton,
  findMember,
  joinCall,
  pressButton,
  saveScreenshot,
  sendMessage,
  waitForStatus,
} from "../support/browser.js";
import { startPageSuite } from "../support/page-suite.js";
import { ReverseProxy } from "../support/proxy.js";
import { waitUntil } from "../support/wait.js";

const { cluster, createRoom } = await startPageSuite();
const phone = { viewport: { width: 360, height: 740 }, hasTouch: true, isMobile: true };
/** Long enough for a join that must not happen. */
const settleMs = 1_000;

/** Two clicks at one point, far enough apart for the page to change between them. */
async function doubleClick(target: Locator): Promise<void> {
  const box = await target.boundingBox();
  assert.ok(box);
  const { mouse } = target.page();
  await mouse.move(box.x + box.width / 2, box.y + box.height / 2);
  for (const clickCount of [1, 2]) {
    await mouse.down({ clickCount });
    await mouse.up({ clickCount });
    await sleep(200);
  }
}

/** Whether all of `target` is between `top` and `bottom`, and nothing covers or clips its centre. */
function isOnScreen(target: Locator, top = 0, bottom?: number): Promise<boolean> {
  return target.evaluate(
    (element, bounds) => {
      const box = element.getBoundingClientRect();
      const isUncovered = element.contains(document.elementFromPoint(box.x + box.width / 2, box.y + box.height / 2));
      return isUncovered && box.top >= bounds.top && box.bottom <= (bounds.bottom ?? innerHeight);
    },
    { top, bottom },
  );
}

async function checkControlsOnScreen(page: Page, top: number, bottom: number): Promise<void> {
  for (const selector of ["#call-status", "#hang-up", "#message", "#send"]) {
    await waitUntil(`${selector} is on screen`, 2_000, () => isOnScreen(page.locator(selector), top, bottom));
  }
}

test("a double click or a repeated Enter on Hang up leaves once, and a rejoin stays muted", async (context) => {
  const room = await createRoom(context);
  const page = await room.addMember(0, "alice");
  await pressButton(page, "Mute");
  await doubleClick(findButton(page, "Hang up"));
  await sleep(settleMs);
  assert.deepEqual(await room.listUserIds(), []);

  await pressButton(page, "Join again");
  await waitForStatus(page, "Muted", 10_000);
  await pressButton(page, "Hang up");
  await waitForStatus(page, "Left", 10_000);
  await page.keyboard.press("Enter");
  await sleep(settleMs);
  assert.deepEqual(await room.listUserIds(), []);
});

test("the page connects while it asks for a name, and the join uses that connection", async (context) => {
  const room = await createRoom(context);
  const page = await room.openLink(await room.createLink(1, "bob"));
  await page.getByRole("banner").getByText("@bob:server1.test").waitFor();
  const socketUrls: string[] = [];
  page.on("websocket", (socket) => socketUrls.push(socket.url()));
  await joinCall(page, "Bob");
  assert.deepEqual(
    socketUrls.filter((url) => url.includes("/v1/device")),
    [],
  );
});

test("a double click on Mute mutes", async (context) => {
  const page = await (await createRoom(context)).addMember(0, "alice");
  await doubleClick(findButton(page, "Mute"));
  await waitForStatus(page, "Muted", 2_000);
});

test("the second tap of a double tap presses nothing that the first has opened", async (context) => {
  const room = await createRoom(context);
  const alice = await room.addMember(0, "alice", phone);
  await room.addMember(1, "bob");
  await findMember(alice, "@bob:").press("Enter");
  await findButton(alice, "Pin identity").waitFor();
  const box = await findButton(alice, "Ban").boundingBox();
  assert.ok(box);
  await alice.keyboard.press("Escape");
  // In a fuller call, some row lies where Ban will appear.
  await findMember(alice, "@bob:").evaluate((row, top) => {
    Object.assign(row.style, { position: "fixed", left: "0", top: `${top}px`, zIndex: "1" });
  }, box.y);
  for (let tap = 0; tap < 2; tap++) {
    await alice.touchscreen.tap(box.x + box.width / 2, box.y + box.height / 2);
    await sleep(150);
  }
  await sleep(settleMs);
  assert.equal(await alice.locator("dialog[open] h2").innerText(), "bob");
  assert.equal((await room.listUserIds()).length, 2);
});

test("on a phone, the status and Hang up stay on screen while typing", async (context) => {
  const room = await createRoom(context);
  const page = await room.addMember(0, "alice", phone);
  for (const user of ["bob", "carol", "dave"]) await sendMessage(await room.addMember(1, user), `Hello from ${user}`);
  await page.getByRole("textbox", { name: "Message" }).tap();
  await checkControlsOnScreen(page, 0, 740);

  // Android resizes the layout for its keyboard.
  await page.setViewportSize({ width: 360, height: 380 });
  await page.keyboard.type("Hello");
  await checkControlsOnScreen(page, 0, 380);
  assert.ok(await isOnScreen(page.getByText("Hello from dave")));
  await saveScreenshot(page, "typing-phone");
  await page.setViewportSize({ width: 740, height: 200 });
  await checkControlsOnScreen(page, 0, 200);
  await saveScreenshot(page, "typing-landscape");

  // Safari keeps the layout, and pans a smaller visual viewport over it.
  await page.setViewportSize(phone.viewport);
  await page.evaluate(() => {
    Object.defineProperties(visualViewport, { height: { value: 380 }, offsetTop: { value: 360 } });
    visualViewport?.dispatchEvent(new Event("resize"));
  });
  await checkControlsOnScreen(page, 360, 740);
});

test("a reload returns to the call, muted as before, unless the user had left", async (context) => {
  const room = await createRoom(context);
  const [alice, bob] = [await room.addMember(0, "alice"), await room.addMember(1, "bob")];
  await bob.reload();
  await waitForStatus(bob, "Connected", 10_000);
  await sendMessage(bob, "back again");
  await alice.getByText("back again").waitFor();
  await pressButton(bob, "Mute");
  await bob.reload();
  await waitForStatus(bob, "Muted", 10_000);

  await room.service.removeFromCall({ roomId: room.roomId, userId: "@bob:server1.test" });
  await waitForStatus(bob, "Removed", 10_000);
  await pressButton(alice, "Hang up");
  await waitForStatus(alice, "Left", 10_000);
  for (const page of [alice, bob]) {
    await page.reload();
    await page.getByLabel("Your name").waitFor();
  }
  assert.deepEqual(await room.listUserIds(), []);
});

test("a reload while disconnected says that the call was left, and undoes no removal", async (context) => {
  const room = await createRoom(context);
  const proxy = await ReverseProxy.start(cluster.getServer(0).url);
  context.after(() => proxy.stop());
  const page = await room.openLink(proxy.mapUrl(await room.createLink(0, "bob")));
  await joinCall(page, "bob");
  proxy.isHung = true;
  await room.service.endCall({ roomId: room.roomId });
  await page.getByText(/The connection to your server is lost|Reconnecting\./).waitFor();
  await page.reload();
  proxy.isHung = false;
  await page.getByText("You left the call when this page was reloaded").waitFor();
  await sleep(settleMs);
  assert.deepEqual(await room.listUserIds(), []);
});

test("new messages scroll into view after a notice, unless the user has scrolled up", async (context) => {
  const room = await createRoom(context);
  const [alice, bob] = [await room.addMember(0, "alice"), await room.addMember(1, "bob")];
  const sendAndFind = async (text: string) => {
    await sendMessage(alice, text);
    const message = bob.getByText(text, { exact: true });
    await message.waitFor();
    return message;
  };
  await findMember(bob, "@alice:").getByText("Decrypts").waitFor();
  for (let index = 0; index < 20; index++) await sendAndFind(`message ${index}`);
  // A message that arrives under a notice, even one that no longer decrypts, must not end the scrolling.
  await pressButton(bob, "Hang up");
  await bob.getByText("You hung up.").waitFor();
  await sendMessage(alice, "during the notice");
  await bob.locator(".message").nth(20).waitFor();
  assert.ok(await isOnScreen(bob.locator(".message p").last()));
  await pressButton(bob, "Join again");
  await findMember(bob, "@alice:").getByText("Decrypts").waitFor();
  assert.ok(await isOnScreen(await sendAndFind("after the notice")));

  const oldMessage = bob.getByText("message 3", { exact: true });
  await oldMessage.evaluate((element) => element.scrollIntoView());
  for (const text of ["unread 1", "unread 2"]) assert.ok(!(await isOnScreen(await sendAndFind(text))));
  assert.ok(await isOnScreen(oldMessage));
});

// What the call page shows of the messages and the hang-ups that fall into an outage.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { findButton, findMember, joinCall, pressButton, sendMessage, waitForStatus } from "../support/browser.js";
import { startPageSuite } from "../support/page-suite.js";
import { ReverseProxy } from "../support/proxy.js";
import { changeLink } from "../support/test-room.js";
import { waitUntil } from "../support/wait.js";

const { cluster, createRoom } = await startPageSuite();

/** Pauses a server until the returned function is called, or the test ends. */
function pauseServer(context: TestContext, index: number): () => void {
  const { pid } = cluster.getServer(index);
  const resume = () => void process.kill(pid, "SIGCONT");
  process.kill(pid, "SIGSTOP");
  context.after(resume);
  return resume;
}

for (const isSenderStaying of [true, false]) {
  const sender = isSenderStaying ? "that rejoins" : "that comes and goes";
  test(`each message of a sender ${sender} during a pause of the server is shown or reported`, async (context) => {
    const room = await createRoom(context);
    const [alice, bob] = [await room.addMember(0, "alice"), await room.addMember(1, "bob")];
    await findMember(bob, "@alice:").getByText("Decrypts").waitFor();
    const resume = pauseServer(context, 1);
    await alice.reload();
    await waitForStatus(alice, "Connected", 10_000);
    for (const text of ["one", "two", "three"]) {
      await sendMessage(alice, text);
      await alice.locator(".message:not(.error)", { hasText: new RegExp(`${text}$`) }).waitFor();
    }
    if (!isSenderStaying) await pressButton(alice, "Hang up");
    await waitForStatus(bob, "Reconnecting", 10_000);
    await sleep(1_000);
    resume();
    await waitUntil("three entries", 20_000, async () => (await bob.locator(".message").count()) === 3);
    for (const text of await bob.locator(".message p").allInnerTexts())
      assert.match(text, /^(one|two|three|A message arrived, but it did not decrypt\.)$/);
  });
}

test("a cut of both connections has a true notice, and leaves a gap in the log", async (context) => {
  const room = await createRoom(context);
  const { media_url } = cluster.description;
  const proxies = await Promise.all([cluster.getServer(1).url, media_url].map((url) => ReverseProxy.start(url)));
  context.after(() => proxies.forEach((proxy) => proxy.stop()));
  const [serverProxy, mediaProxy] = proxies;
  assert.ok(serverProxy && mediaProxy);
  const media = mediaProxy.mapUrl(new URL("/v1/media", media_url).href);
  const alice = await room.addMember(0, "alice");
  const bob = await room.openLink(changeLink(serverProxy.mapUrl(await room.createLink(1, "bob")), { media }));
  await joinCall(bob, "bob");
  await findMember(bob, "@alice:").getByText("Decrypts").waitFor();
  await sendMessage(alice, "before");
  await bob.locator(".message", { hasText: /before$/ }).waitFor();

  serverProxy.isHung = mediaProxy.isHung = true;
  await sendMessage(alice, "lost");
  await bob.getByRole("alert").getByText("The media server does not answer either").waitFor();
  assert.doesNotMatch(await bob.getByRole("alert").innerText(), /continue/);
  serverProxy.isHung = mediaProxy.isHung = false;
  await waitForStatus(bob, "Connected", 30_000);
  await findMember(bob, "@alice:").getByText("Decrypts").waitFor();
  await sendMessage(alice, "after");
  await bob.locator(".message", { hasText: /after$/ }).waitFor();
  assert.match(await bob.getByRole("log").innerText(), /before\s+Messages may be missing here[^]*after$/);
});

test("a hang-up takes effect at once while the server is paused", async (context) => {
  const room = await createRoom(context);
  const bob = await room.addMember(1, "bob");
  const resume = pauseServer(context, 1);
  await pressButton(bob, "Hang up");
  await waitForStatus(bob, "Left", 3_000);
  await bob.getByRole("alert").getByText("Until your server confirms that").waitFor();
  assert.equal(await findButton(bob, "Hang up").count(), 0);
  resume();
  await bob.getByRole("alert").getByText("You hung up.", { exact: true }).waitFor();
  await waitUntil("the leave", 10_000, async () => (await room.listUserIds()).length === 0);
});

test("a draft outlasts a reload, but not another link", async (context) => {
  const room = await createRoom(context);
  const alice = await room.addMember(0, "alice");
  const input = alice.getByRole("textbox", { name: "Message" });
  await input.fill("unfinished");
  await alice.reload();
  await waitForStatus(alice, "Connected", 10_000);
  assert.equal(await input.inputValue(), "unfinished");
  await alice.goto(await room.createLink(0, "carol"));
  await joinCall(alice, "carol");
  assert.equal(await input.inputValue(), "");
});

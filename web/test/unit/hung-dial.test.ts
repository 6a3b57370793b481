// P6 after a power loss, whose connection attempts Firefox can give to a later WebSocket.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { second } from "../../src/clock.js";
import { ServerUrls } from "../../src/server-urls.js";
import { Transport } from "../../src/transport.js";
import { createSocketClass, options, VirtualClock } from "../support/scripted-server.js";

const gracePeriod = 9 * second;
const outageDuration = 30 * second;
const pollInterval = 0.1 * second;

/** Returns the time from the return of the server until each of two hung WebSockets is replaced. */
async function measureReplacements(context: TestContext, isFirefox: boolean): Promise<[number, number]> {
  context.mock.method(Math, "random", () => 0.5);
  const clock = new VirtualClock();
  const { sockets, WebSocket: socketConstructor } = createSocketClass();
  const reachableAt = clock.getTime() + outageDuration;
  let answeredProbeCount = 0;
  function probeServer(): Promise<void> {
    if (clock.getTime() < reachableAt) return new Promise(() => undefined);
    answeredProbeCount++;
    return Promise.resolve();
  }
  const ignore = () => undefined;
  new Transport(
    { ...options, serverUrls: new ServerUrls(options.serverUrl), clock, socketConstructor, probeServer, isFirefox },
    { needsRoster: false, handleConnection: ignore, handleFrame: ignore, handleStatus: ignore, handleSignOut: ignore },
  );
  await clock.advance(0);
  sockets[0]?.dispatchEvent(new Event("open"));
  sockets[0]?.deliver({ case: "welcome", value: {} });

  async function advanceUntil(description: string, condition: () => boolean): Promise<void> {
    while (!condition()) {
      assert.ok(clock.getTime() < reachableAt + 60 * second, `timed out waiting for ${description}`);
      await clock.advance(pollInterval);
    }
  }
  await advanceUntil("an answered probe", () => answeredProbeCount > 0);
  // Every WebSocket so far hangs, including that of the answered dial. The next one would open at once.
  async function awaitReplacement(): Promise<number> {
    const hungSocketCount = sockets.length;
    await advanceUntil("another WebSocket", () => sockets.length > hungSocketCount);
    return clock.getTime() - reachableAt;
  }
  return [await awaitReplacement(), await awaitReplacement()];
}

test("a browser reconnects within the grace period if its WebSocket hangs after an answered probe", async (context) => {
  const [delay] = await measureReplacements(context, false);
  assert.ok(delay < gracePeriod, `the hung WebSocket was replaced after ${delay / second} s`);
});

test("Firefox replaces that WebSocket within 4 s, and gives the next one time for a slow handshake", async (context) => {
  const [firstDelay, secondDelay] = await measureReplacements(context, true);
  assert.ok(firstDelay < 4 * second, `the hung WebSocket was replaced after ${firstDelay / second} s`);
  assert.ok(secondDelay - firstDelay >= 5 * second, `the next one was replaced after ${secondDelay / second} s`);
});

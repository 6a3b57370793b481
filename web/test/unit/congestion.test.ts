// Dials on a congested path, against a scripted server in virtual time.

import assert from "node:assert/strict";
import { test } from "node:test";
import { second } from "../../src/clock.js";
import { CongestionBackoff } from "../../src/congestion.js";
import { joinCall } from "../support/scripted-server.js";

const late = { delay: 2 * second, age: 2 * second };
const slow = { delay: 2 * second, age: 0 };
const prompt = { delay: 0.1 * second, age: 0 };

// P6: each case without isLasting ends in an outage, during which a server could start.
for (const { name, answers, isLasting = false, dialCount } of [
  { name: "a slow server", answers: [slow, slow, slow], dialCount: 6 },
  { name: "two late frames", answers: [late, late], dialCount: 6 },
  { name: "a congestion", answers: [late, late, late, late], isLasting: true, dialCount: 1 },
  { name: "a congestion that ends in an outage", answers: [late, late, late, late], dialCount: 2 },
  { name: "a past congestion", answers: [late, late, late, late, prompt], dialCount: 6 },
]) {
  test(`after ${name}, 5 s have ${dialCount} dials`, async () => {
    const { call, clock, sockets, socket } = await joinCall();
    await clock.advance(0);
    for (const { delay, age } of answers) {
      const sentCount = socket.listMessages("keepAlive").length;
      while (socket.listMessages("keepAlive").length === sentCount) await clock.advance(0.1 * second);
      await clock.advance(delay);
      socket.deliverFrame({ stamp: { sentAtUs: 1n, notBeforeUs: BigInt(clock.now - age) } });
      await clock.advance(second);
    }
    while (sockets.length === 1) await clock.advance(0.1 * second);
    if (isLasting) {
      socket.deliverFrame({ isUnsolicited: true, stamp: { sentAtUs: 1n, notBeforeUs: BigInt(clock.now - late.age) } });
    }
    await clock.advance(5 * second);
    assert.equal(sockets.length - 1, dialCount);
    call.close();
  });
}

// P6: the server may have lost its power.
test("9 s without a frame reduce the wait after a congestion to 3 s, and a late frame restores it", () => {
  const backoff = new CongestionBackoff();
  const recordLateFrame = (now: number) => backoff.recordFrame(undefined, now - 2 * second, now);
  for (const now of [4, 8, 12, 16]) recordLateFrame(now * second);
  backoff.recordDial("a", 18 * second);
  assert.equal(backoff.getEarliestDialTime("a"), 25 * second);
  backoff.recordDial("a", 25 * second);
  assert.equal(backoff.getEarliestDialTime("a"), 28 * second);
  recordLateFrame(27 * second);
  assert.equal(backoff.getEarliestDialTime("a"), 36 * second);
});

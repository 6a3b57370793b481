// Dials on a congested path, against a scripted server in virtual time.

import assert from "node:assert/strict";
import { test } from "node:test";
import { second } from "../../src/clock.js";
import { joinCall } from "../support/scripted-server.js";

const late = { delay: 2 * second, age: 2 * second };
const slow = { delay: 2 * second, age: 0 };
const prompt = { delay: 0.1 * second, age: 0 };

// P6: each case ends in an outage, during which a server could start.
for (const { name, answers, isSlowed } of [
  { name: "a slow server", answers: [slow, slow, slow], isSlowed: false },
  { name: "two late frames", answers: [late, late], isSlowed: false },
  { name: "a congestion", answers: [late, late, late, late], isSlowed: true },
  { name: "a past congestion", answers: [late, late, late, late, prompt], isSlowed: false },
]) {
  test(`after ${name}, isSlowed is ${isSlowed} for the dials`, async () => {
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
    await clock.advance(5 * second);
    assert.equal(sockets.length - 1, isSlowed ? 1 : 6);
    call.close();
  });
}

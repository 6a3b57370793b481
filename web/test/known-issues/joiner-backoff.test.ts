// An expected failure: see test/known-issues/joiner-backoff-after-an-overload.

import assert from "node:assert/strict";
import { test } from "node:test";
import { second } from "../../src/clock.js";
import { Client, type Socket } from "../../src/index.js";
import { options, ScriptedSocket, VirtualClock } from "../support/scripted-server.js";

test("a joiner dials within 10 s after a long overload", async (context) => {
  context.mock.method(Math, "random", () => 0.5);
  const clock = new VirtualClock();
  const endsAt = clock.now + 64 * second;
  let lastDialedAt = 0;
  const WebSocket = class extends ScriptedSocket {
    constructor() {
      super();
      lastDialedAt = clock.now;
      clock.startTimer(7 * second, () => this.dispatchEvent(new Event("close")));
    }
  } as unknown as new () => Socket;
  const call = new Client({ ...options, clock, WebSocket }).startJoin("!room:a");
  context.after(() => call.close());
  await clock.advance(endsAt - clock.now + 10 * second);
  assert.ok(lastDialedAt + 7 * second > endsAt, "the joiner has not dialed 10 s after the overload");
});

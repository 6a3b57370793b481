// P6 in Chromium, for a machine that drops dials while it has no power, and refuses them until its server starts.

import assert from "node:assert/strict";
import { test } from "node:test";
import { second } from "../../src/clock.js";
import { maxReconnectionDelay, simulateOutage } from "../support/throttled-browser.js";

test("Chromium opens at most 10 WebSockets in 200 s of refused probes", async () => {
  const times = { refusedAt: 0, reachableAt: 200 * second, probesHangUntil: 0 };
  const { delay, socketCount } = await simulateOutage({ ...times, getDelay: () => 5 * second });
  assert.ok(socketCount <= 10, `${socketCount} WebSockets would make Chromium delay the next one`);
  assert.ok(delay <= maxReconnectionDelay, `a WebSocket opened after ${delay / second} s`);
});

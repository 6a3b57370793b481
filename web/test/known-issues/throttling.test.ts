import assert from "node:assert/strict";
import { test } from "node:test";
import { second } from "../../src/clock.js";
import { maxReconnectionDelay, simulateOutage } from "../support/throttled-browser.js";

test("Chromium reconnects within 4 s, whichever delays it draws", async () => {
  const reachableAt = 110 * second;
  const getDelay = (_index: number, createdAt: number) => (createdAt + second < reachableAt ? 1 : 5) * second;
  const { delay } = await simulateOutage({ refusedAt: 95 * second, reachableAt, probesHangUntil: Infinity, getDelay });
  assert.ok(delay <= maxReconnectionDelay, `a WebSocket opened ${delay / second} s after the server was reachable`);
});

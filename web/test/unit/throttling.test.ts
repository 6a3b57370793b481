// P6 in Chromium, for a machine that drops dials while it has no power, and refuses them until its server starts.

import assert from "node:assert/strict";
import { test } from "node:test";
import { second } from "../../src/clock.js";
import { maxReconnectionDelay, simulateOutage } from "../support/throttled-browser.js";

for (const [name, refusedAt, probesHangUntil] of [
  ["its probes hang, before any throttling", 30 * second, Infinity],
  ["its probes hang, and it is throttled", 95 * second, Infinity],
  ["its probes no longer hang, and it is throttled", 95 * second, 100 * second],
] as const) {
  test(`Chromium reconnects within 4 s after refused dials if ${name}`, async () => {
    const checks = [[1], [5], [1, 5], [3, 1, 5, 2, 4]].flatMap((delays) =>
      [10, 11.1, 12.2, 13.3, 14.4, 15.5, 16.6, 17.7].map(async (refusalDuration) => {
        const reachableAt = refusedAt + refusalDuration * second;
        const getDelay = (index: number) => (delays[index % delays.length] ?? 0) * second;
        const { delay } = await simulateOutage({ refusedAt, reachableAt, probesHangUntil, getDelay });
        assert.ok(
          delay <= maxReconnectionDelay,
          `${delay / second} s with refusalDuration=${refusalDuration} and delays=${delays.join()}`,
        );
      }),
    );
    await Promise.all(checks);
  });
}

test("Chromium's throttled WebSockets leave each other time for a handshake of 4 s", async () => {
  const times = { refusedAt: 95 * second, reachableAt: 110 * second, probesHangUntil: Infinity };
  const handshakeDuration = 4 * second;
  const { delay } = await simulateOutage({ ...times, handshakeDuration, getDelay: () => 5 * second });
  assert.ok(delay <= handshakeDuration + second, `a WebSocket opened after ${delay / second} s`);
});

test("Chromium opens at most 10 WebSockets in 200 s of refused probes", async () => {
  const times = { refusedAt: 0, reachableAt: 200 * second, probesHangUntil: 0 };
  const { delay, socketCount } = await simulateOutage({ ...times, getDelay: () => 5 * second });
  assert.ok(socketCount <= 10, `${socketCount} WebSockets would make Chromium delay the next one`);
  assert.ok(delay <= maxReconnectionDelay, `a WebSocket opened after ${delay / second} s`);
});

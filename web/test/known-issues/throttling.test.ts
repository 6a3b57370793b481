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

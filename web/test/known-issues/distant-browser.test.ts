// See test/known-issues/distant-browser-loses-its-lease.

import assert from "node:assert/strict";
import { test } from "node:test";
import { second } from "../../src/clock.js";
import { simulateOutage } from "../support/throttled-browser.js";

const roundTrip = 0.9 * second;
const leaseDelay = 20 * second;

test("a browser with a round trip of 0.9 s resumes within its lease after a gap of under 15 s", async (context) => {
  context.mock.method(Math, "random", () => 0.5);
  const handshakeDuration = 3 * roundTrip;
  // The gap runs from the last answered keep-alive, so it has an outage of 4 s less.
  for (let gap = 11 * second; gap < 15 * second; gap += 0.1 * second) {
    const times = { refusedAt: gap, reachableAt: gap, probesHangUntil: gap + handshakeDuration };
    const durations = { handshakeDuration, firstHandshakeDuration: handshakeDuration };
    const { delay } = await simulateOutage({ ...times, ...durations, getDelay: () => second });
    const resumedAt = gap + delay + roundTrip / 2;
    assert.ok(resumedAt < leaseDelay, `the resume arrives ${resumedAt / second} s after the last keep-alive`);
  }
});

// An expected failure: see test/known-issues/backward-step-hides-a-suspend.

import assert from "node:assert/strict";
import { test } from "node:test";
import { SystemClock } from "../../src/clock.js";
import { keyValidity } from "../../src/keyring/state.js";

test("a suspend expires the own key although the wall clock is set back by its length", (context) => {
  const clock = new SystemClock();
  const validUntil = clock.getTime() + keyValidity;
  const [suspendMs, stepMs] = [17_000, -17_000];
  const wakeTimeMs = Date.now() + suspendMs + stepMs;
  context.mock.method(Date, "now", () => wakeTimeMs);
  assert.ok(clock.getTime() >= validUntil, "the key is valid after the suspend");
});

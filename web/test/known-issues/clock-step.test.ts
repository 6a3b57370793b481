// An expected failure: see test/known-issues/clock-step-mutes-a-sender.

import assert from "node:assert/strict";
import { test } from "node:test";
import { SystemClock } from "../../src/clock.js";
import { keyValidity } from "../../src/keyring/state.js";

test("a forward step of the wall clock does not expire the own key", (context) => {
  const clock = new SystemClock();
  const validUntil = clock.getTime() + keyValidity;
  const steppedMs = Date.now() + 60_000;
  context.mock.method(Date, "now", () => steppedMs);
  assert.ok(clock.getTime() < validUntil, "the step has expired the key");
});

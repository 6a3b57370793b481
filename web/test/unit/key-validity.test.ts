import assert from "node:assert/strict";
import { test } from "node:test";
import { createValidityCheck } from "../../src/exported-key.js";

for (const stoppedClock of ["wall", "active"] as const) {
  test(`after a backward step, an exported key expires on time while the ${stoppedClock} clock stops`, (context) => {
    const timesMs = { wall: 1_000_000, active: 0 };
    context.mock.method(Date, "now", () => timesMs.wall);
    context.mock.method(performance, "now", () => timesMs.active);
    const isValid = createValidityCheck({ validUntilMs: timesMs.wall + 10_000, validForMs: 10_000 });
    timesMs.wall -= 60_000;
    assert.ok(isValid());
    const runningClock = stoppedClock === "wall" ? "active" : "wall";
    timesMs[runningClock] += 9_999;
    assert.ok(isValid());
    timesMs[runningClock] += 1;
    assert.ok(!isValid());
  });
}

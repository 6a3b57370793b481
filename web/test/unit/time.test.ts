import assert from "node:assert/strict";
import { test } from "node:test";
import { second, SystemClock } from "../../src/clock.js";
import { Dating } from "../../src/dating.js";
import { FrameEncryptor } from "../../src/exported-key.js";

/** Replaces the two system clocks until the test ends. */
function mockClocks(context: test.TestContext): { wallMs: number; activeMs: number } {
  const clocks = { wallMs: 1_800_000_000_000, activeMs: 1_000 };
  context.mock.method(Date, "now", () => clocks.wallMs);
  context.mock.method(performance, "now", () => clocks.activeMs);
  return clocks;
}

test("the clock counts a suspend, also after the wall clock was set back", (context) => {
  const clocks = mockClocks(context);
  const clock = new SystemClock();
  const start = clock.getTime();
  clocks.wallMs -= 3_600_000;
  clocks.activeMs += 1_000;
  assert.equal(clock.getTime() - start, second);
  clocks.wallMs += 60_000;
  assert.equal(clock.getTime() - start, 61 * second);
});

for (const resolutionMs of [1, 1_000 / 60, 100]) {
  test(`the clock keeps time when both system clocks are rounded to ${resolutionMs.toFixed(1)} ms`, (context) => {
    const clocks = mockClocks(context);
    const setClocks = (elapsedMs: number) => {
      clocks.activeMs = Math.floor(elapsedMs / resolutionMs) * resolutionMs;
      clocks.wallMs = 1_800_000_000_000 + Math.floor(Math.floor(elapsedMs / resolutionMs + 0.4) * resolutionMs);
    };
    setClocks(0);
    const clock = new SystemClock();
    const start = clock.getTime();
    for (let elapsedMs = 0; elapsedMs <= 20_000; elapsedMs += 3.1) {
      setClocks(elapsedMs);
      const errorMs = (clock.getTime() - start) / 1_000 - elapsedMs;
      assert.ok(Math.abs(errorMs) <= 2 * resolutionMs, `the error is ${errorMs} ms after ${elapsedMs} ms`);
    }
  });
}

test("a frame that waited through a suspend confirms nothing recent", (context) => {
  const clocks = mockClocks(context);
  const clock = new SystemClock();
  const dating = new Dating(clock);
  const { sentAtUs } = dating.createStamp();
  clocks.wallMs += 60_000;
  const dates = dating.readStamp({ sentAtUs: 9_000_000n, notBeforeUs: sentAtUs });
  assert.equal(clock.getTime() - dates.convertTime(8_000_000n), 61_001_000);
  assert.equal(dates.convertTime(0n), 0);
});

test("a step of the wall clock does not advance the echo", (context) => {
  const clocks = mockClocks(context);
  const dating = new Dating(new SystemClock());
  dating.readStamp({ sentAtUs: 9_000_000n, notBeforeUs: 0n });
  clocks.wallMs += 60_000;
  clocks.activeMs += 1_000;
  assert.equal(dating.createStamp().notBeforeUs, 9_999_000n);
});

for (const name of ["wallMs", "activeMs"] as const) {
  test(`an exported key expires when only ${name} advances`, async (context) => {
    const clocks = mockClocks(context);
    const key = { sender: "00".repeat(32), index: 65_536n, secret: new Uint8Array(32), firstCounter: 0n };
    const encryptor = new FrameEncryptor({ ...key, validUntilMs: clocks.wallMs + 5_000, validForMs: 5_000 });
    clocks[name] += 4_999;
    await encryptor.encrypt(new Uint8Array());
    clocks[name] += 1;
    await assert.rejects(encryptor.encrypt(new Uint8Array()), { code: "muted" });
  });
}

import assert from "node:assert/strict";
import { test } from "node:test";
import { ClockStepDetector, second, SystemClock } from "../../src/clock.js";
import { Dating } from "../../src/dating.js";
import { FrameEncryptor } from "../../src/exported-key.js";
import { keyValidity } from "../../src/keyring/state.js";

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
  clocks.wallMs -= 3_600_000;
  const start = clock.getTime();
  clocks.wallMs += 1_000;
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

const key = { sender: "00".repeat(32), index: 65_536n, secret: new Uint8Array(32), firstCounter: 0n };

for (const stepMs of [-60_000, -18_000, -16_000, -10_000]) {
  test(`a suspend of 17 s expires the own key although the wall clock steps by ${stepMs} ms meanwhile`, async (context) => {
    const clocks = mockClocks(context);
    const clock = new SystemClock();
    const validUntil = clock.getTime() + keyValidity;
    const exported = { ...key, validUntilMs: clocks.wallMs + 14_000, validForMs: 14_000 };
    const encryptors = [new FrameEncryptor(exported)];
    clocks.wallMs += 17_000 + stepMs;
    if (stepMs < -17_000) encryptors.push(new FrameEncryptor(exported));
    assert.ok(clock.getTime() >= validUntil);
    for (const encryptor of [...encryptors, ...encryptors])
      await assert.rejects(encryptor.encrypt(new Uint8Array()), { code: "muted" });
  });
}

test("a drift between the system clocks is no step, nor is a pause between their readings", (context) => {
  const clocks = mockClocks(context);
  const detector = new ClockStepDetector();
  for (let count = 0; count < 1_000; count++) {
    clocks.wallMs += 4_995;
    clocks.activeMs += 5_000;
    assert.equal(detector.detectStep(), false);
  }
  assert.equal(detector.detectStep(clocks.wallMs + 2_000 - clocks.activeMs), false);
  assert.equal(detector.detectStep(), false);
});

for (const name of ["wallMs", "activeMs"] as const) {
  test(`an exported key expires when only ${name} advances`, async (context) => {
    const clocks = mockClocks(context);
    const encryptor = new FrameEncryptor({ ...key, validUntilMs: clocks.wallMs + 500, validForMs: 500 });
    clocks[name] += 499;
    await encryptor.encrypt(new Uint8Array());
    clocks[name] += 1;
    await assert.rejects(encryptor.encrypt(new Uint8Array()), { code: "muted" });
  });
}

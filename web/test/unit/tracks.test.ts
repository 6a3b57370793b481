import assert from "node:assert/strict";
import { test } from "node:test";
import fc from "fast-check";
import { second } from "../../src/clock.js";
import { type ExportedSenderKey, FrameDecryptor, FrameEncryptor } from "../../src/exported-key.js";
import { createKeyIndex, sequenceLimit } from "../../src/keyring/media-key.js";
import { reorderRetention, ReplayWindow } from "../../src/keyring/replay-window.js";
import { decodeHeader } from "../../src/sframe.js";

const plaintext = Uint8Array.of(7);

function createExport(exportIndex: number, { track = 0, generation = 1, validForMs = 10_000 } = {}): ExportedSenderKey {
  return {
    sender: "00".repeat(32),
    index: createKeyIndex(generation),
    secret: new Uint8Array(32).fill(generation),
    firstCounter: BigInt(track) * sequenceLimit + (BigInt(exportIndex) << 32n),
    validUntilMs: Date.now() + validForMs,
    validForMs,
  };
}

test("the replay window matches a set of arrival times", () => {
  const step = fc.record({ delay: fc.nat(2), exportIndex: fc.nat(2), offset: fc.nat(40) });
  const property = fc.property(fc.array(step, { minLength: 200, maxLength: 200 }), (steps) => {
    const window = new ReplayWindow();
    const arrivalTimes = new Map<bigint, number>();
    let now = 0;
    for (const { delay, exportIndex, offset } of steps) {
      now += (delay * second) / 10;
      const counter = (BigInt(exportIndex) << 32n) + BigInt(offset);
      const expected = ![...arrivalTimes].some(
        ([seen, arrivedAt]) => seen === counter || (seen > counter && now - arrivedAt >= reorderRetention),
      );
      assert.equal(window.isAcceptable(now, counter), expected);
      if (!expected) continue;
      window.markSeen(now, counter);
      arrivalTimes.set(counter, now);
    }
  });
  fc.assert(property, { seed: 1, numRuns: 50 });
});

test("frames of a new FrameEncryptor for each export decrypt once, in reverse order", async () => {
  const frames = [];
  for (const exportIndex of [0, 1, 2]) {
    const encryptor = new FrameEncryptor(createExport(exportIndex));
    for (let index = 0; index < 100; index++) frames.push(await encryptor.encrypt(plaintext));
  }
  const decryptor = new FrameDecryptor(createExport(0));
  for (const frame of frames.reverse()) {
    assert.deepEqual(await decryptor.decrypt(frame), plaintext);
    await assert.rejects(decryptor.decrypt(frame), { code: "replay" });
  }
});

test("a track that lags another by a minute decrypts", async (context) => {
  const video = await new FrameEncryptor(createExport(0, { track: 1 })).encrypt(plaintext);
  const audio = await new FrameEncryptor(createExport(0, { track: 2 })).encrypt(plaintext);
  const decryptor = new FrameDecryptor(createExport(0, { validForMs: Infinity }));
  await decryptor.decrypt(audio);
  const laterMs = performance.now() + 60_000;
  context.mock.method(performance, "now", () => laterMs);
  assert.deepEqual(await decryptor.decrypt(video), plaintext);
});

test("updateKey changes the validity without a counter jump, and never repeats a header", async () => {
  const encryptor = new FrameEncryptor(createExport(0));
  const headers: [bigint, bigint][] = [];
  for (const key of [createExport(1), createExport(2), createExport(0, { generation: 2 }), createExport(0)]) {
    // The second update with one key must not restart its counter.
    for (let count = 0; count < 2; count++) {
      encryptor.updateKey(key);
      const { keyId, counter } = decodeHeader(await encryptor.encrypt(plaintext));
      headers.push([keyId >> 16n, counter]);
    }
  }
  assert.deepEqual(
    headers,
    [1n, 2n].flatMap((generation) => [0n, 1n, 2n, 3n].map((counter) => [generation, counter])),
  );
  const frame = encryptor.encrypt(plaintext);
  encryptor.updateKey(createExport(1, { generation: 2, validForMs: 0 }));
  await assert.rejects(frame, { code: "muted" });
  assert.throws(() => encryptor.updateKey(createExport(2, { track: 1 })), /for track 1, expected 0/);
});

test("additional data is authenticated", async () => {
  const frame = await new FrameEncryptor(createExport(0)).encrypt(plaintext, Uint8Array.of(1));
  const decryptor = new FrameDecryptor(createExport(0));
  await assert.rejects(decryptor.decrypt(frame, Uint8Array.of(2)), { code: "authentication" });
  assert.deepEqual(await decryptor.decrypt(frame, Uint8Array.of(1)), plaintext);
});

// LiveKit's frame format. test/browser/livekit-frames.test.ts compares it with LiveKit's own cryptor.

import assert from "node:assert/strict";
import { test } from "node:test";
import { createKeyIndex, MediaKey } from "../../src/keyring/media-key.js";
import { liveKitFormat } from "../../src/livekit/frame-format.js";
import { CallWindows } from "../../src/webrtc/call-windows.js";
import { SeenTags } from "../../src/webrtc/seen-tags.js";

const sender = "ab".repeat(32);
const validity = { validUntilMs: Infinity, validForMs: Infinity };
const key = { sender, index: createKeyIndex(27), secret: new Uint8Array(32), firstCounter: 0n, ...validity };
const [header, payload] = [Uint8Array.of(9), Uint8Array.of(1, 2, 3)];
const createDecryptor = (windows = new CallWindows(), received = key) =>
  liveKitFormat.createDecryptor(received, windows.getHistory(sender, 27));

test("a frame plays once on all the receivers of a call, also with other metadata appended", async () => {
  const frame = await liveKitFormat.createEncryptor(key).encrypt(payload, header);
  const windows = new CallWindows();
  await assert.rejects(createDecryptor(windows).decrypt(frame, Uint8Array.of(8)));
  assert.deepEqual(await createDecryptor(windows).decrypt(frame, header), payload);
  const frameWithMetadata = Uint8Array.of(...frame, 7, 6 ^ 0xff, ...new TextEncoder().encode("LKTS"));
  for (const copy of [frame, frameWithMetadata]) {
    await assert.rejects(createDecryptor(windows).decrypt(copy, header), { code: "replay" });
  }
});

test("a slot names a later step of the newest generation that has it", async () => {
  const { index, secret } = new MediaKey(key.index, Promise.resolve(key.secret)).getNext().getNext();
  const frame = await liveKitFormat.createEncryptor({ ...key, index, secret: await secret }).encrypt(payload, header);
  assert.equal(frame.at(-1), 22);
  const decryptors = new Map([2, 27, 28].map((generation) => [generation, createDecryptor()]));
  assert.equal(liveKitFormat.findDecryptor(frame, decryptors), decryptors.get(27));
  assert.deepEqual(await createDecryptor().decrypt(frame, header), payload);
});

test("an expired key neither encrypts nor decrypts", async () => {
  const expiredKey = { ...key, validUntilMs: 0 };
  await assert.rejects(liveKitFormat.createEncryptor(expiredKey).encrypt(payload, header), { code: "muted" });
  const frame = await liveKitFormat.createEncryptor(key).encrypt(payload, header);
  await assert.rejects(createDecryptor(undefined, expiredKey).decrypt(frame, header), { code: "missing-key" });
});

test("an H.264 key frame keeps a parameter set ID that lies in its payload", async () => {
  // first_mb_in_slice 0 and slice_type 7 fill the clear byte. Each frame fails with a probability of 2^-16, so one may.
  const sliceHeader = Uint8Array.of(0, 0, 0, 1, 0x65, 0x88);
  const encryptor = liveKitFormat.createEncryptor(key);
  const frames = await Promise.all(
    Array.from({ length: 32 }, () => encryptor.encrypt(Uint8Array.of(0x80), sliceHeader)),
  );
  assert.ok(frames.filter(([byte = 0]) => byte < 0x80).length <= 1);
});

test("a tag is remembered through many later ones", () => {
  const seenTags = new SeenTags();
  const tags = Array.from(
    { length: 10_000 },
    (_, index) => new Uint8Array(Uint32Array.of(index * 2_654_435_761, index).buffer),
  );
  assert.ok(tags.every((tag) => seenTags.addTag(tag)));
  assert.ok(tags.every((tag) => !seenTags.addTag(tag)));
});

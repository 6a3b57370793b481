// See test/known-issues/key-provider-plays-late-frames.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { second } from "../../src/clock.js";
import { createKeyIndex } from "../../src/keyring/media-key.js";
import { reorderRetention } from "../../src/keyring/replay-window.js";
import { liveKitFormat } from "../../src/livekit/frame-format.js";
import { CallWindows } from "../../src/webrtc/call-windows.js";

test("a frame that trails its successor by more than the reorder retention does not play", async () => {
  const sender = "ab".repeat(32);
  const validity = { validUntilMs: Infinity, validForMs: Infinity };
  const key = { sender, index: createKeyIndex(1), secret: new Uint8Array(32), firstCounter: 0n, ...validity };
  const [header, payload] = [Uint8Array.of(9), Uint8Array.of(1, 2, 3)];
  const encryptor = liveKitFormat.createEncryptor(key);
  const decryptor = liveKitFormat.createDecryptor(key, new CallWindows().getHistory(sender, 1));
  const withheldFrame = await encryptor.encrypt(payload, header);
  assert.deepEqual(await decryptor.decrypt(await encryptor.encrypt(payload, header), header), payload);
  await setTimeout(1_000 * (reorderRetention / second + 1));
  await assert.rejects(decryptor.decrypt(withheldFrame, header), "the withheld frame was decrypted");
});

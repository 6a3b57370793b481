// The transform worker's side of a receiver, with a scripted page.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Bytes } from "../../src/bytes.js";
import { millisecond, second } from "../../src/clock.js";
import { FrameEncryptor } from "../../src/exported-key.js";
import { HeldFrames } from "../../src/held-frames.js";
import { CallWindows } from "../../src/webrtc/call-windows.js";
import { findLayout } from "../../src/webrtc/codecs.js";
import { FrameTransform } from "../../src/webrtc/frame-transform.js";
import type { PageMessage, WorkerMessage } from "../../src/webrtc/messages.js";

test("a frame of a sender without the right to send plays only if the floor follows within a second", async () => {
  const codec = { mimeType: "audio/opus" };
  const layout = findLayout(codec);
  assert.ok(!(layout instanceof Error));
  const port = {
    onmessage: (event: { data: PageMessage }): void => assert.fail(event.data.type),
    postMessage({ type }: WorkerMessage) {
      if (type === "codecRequest") port.onmessage({ data: { type: "codec", codec } });
      if (type === "trackClaim") port.onmessage({ data: { type: "track", isGranted: true } });
    },
  };
  let now = 0;
  const heldFrames = new HeldFrames<FrameTransform, Bytes | undefined>({
    getTime: () => now,
    startTimer: () => () => undefined,
  });
  const options = { direction: "decrypt", callId: 0, port: port as unknown as MessagePort } as const;
  const transform = new FrameTransform(options, new CallWindows(), heldFrames);
  const secret = new Uint8Array(32);
  const key = { sender: "ab".repeat(32), index: 65_536n, secret, validUntilMs: Infinity, validForMs: Infinity };
  const encryptor = new FrameEncryptor({ ...key, firstCounter: 0n });
  const plaintext = new Uint8Array([1, 2, 3]);
  const encryptFrame = async () => {
    const { header, payload } = layout.splitFrame(plaintext);
    return new Uint8Array([...header, ...layout.encodeCiphertext(await encryptor.encrypt(payload, header))]);
  };

  port.onmessage({ data: { type: "receiverKeys", keys: [], isForbidden: true } });
  const earlyResult = transform.transformFrame(await encryptFrame(), 111);
  await new Promise((resolve) => setImmediate(resolve));
  now += millisecond;
  const overtakingResult = transform.transformFrame(await encryptFrame(), 111);
  const laterFrame = await encryptFrame();
  await new Promise((resolve) => setImmediate(resolve));
  now += second;
  port.onmessage({ data: { type: "receiverKeys", keys: [key] } });
  assert.equal(await earlyResult, undefined);
  assert.deepEqual(await overtakingResult, plaintext);
  assert.deepEqual(await transform.transformFrame(laterFrame, 111), plaintext);
});

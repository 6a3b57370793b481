import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";
import fc from "fast-check";
import { type Bytes, concatBytes, decodeHex, encodeHex } from "../../src/bytes.js";
import { second } from "../../src/clock.js";
import { FrameError } from "../../src/errors.js";
import type { ExportedSenderKey } from "../../src/exported-key.js";
import { HeldFrames } from "../../src/held-frames.js";
import { CallWindows } from "../../src/webrtc/call-windows.js";
import { type Codec, isCodecSupported } from "../../src/webrtc/codecs.js";
import { FrameTransform } from "../../src/webrtc/frame-transform.js";
import { escapePayload, splitAccessUnit, unescapePayload } from "../../src/webrtc/h264.js";
import type { PageMessage, WorkerMessage } from "../../src/webrtc/messages.js";
import { VirtualClock } from "../support/scripted-server.js";

const h264 = { mimeType: "video/H264", sdpFmtpLine: "packetization-mode=1;profile-level-id=42e01f" };
const [sps, pps] = ["6742c01f8c8d40", "68ce3c80"];
/** Bytes that often form start codes and their escapes. */
const denseBytes = fc.array(fc.constantFrom(0, 0, 0, 1, 3, 0x65, 0x80), { size: "medium" }).map(toBytes);

function toBytes(values: number[]): Bytes {
  return Uint8Array.from(values);
}

function createKey(sender = "00".repeat(32)): ExportedSenderKey {
  const validity = { validUntilMs: Infinity, validForMs: Infinity };
  return { sender, index: 65_536n, secret: new Uint8Array(32), firstCounter: 0n, ...validity };
}

/** Returns a transform, and plays its page. */
function createTransform(
  direction: "encrypt" | "decrypt",
  codec: Codec,
  windows = new CallWindows(),
  isGranted = true,
) {
  const reports: WorkerMessage[] = [];
  const sendMessage = (data: PageMessage) => port.onmessage?.({ data });
  const port = {
    onmessage: undefined as ((event: { data: PageMessage }) => void) | undefined,
    postMessage: (message: WorkerMessage) => {
      if (message.type === "codecRequest") sendMessage({ type: "codec", codec });
      else if (message.type === "trackClaim") sendMessage({ type: "track", isGranted });
      else reports.push(message);
    },
  };
  const options = { direction, callId: 0, port: port as unknown as MessagePort };
  const clock = new VirtualClock();
  const heldFrames = new HeldFrames<FrameTransform, Bytes | undefined>(clock);
  const transform = new FrameTransform(options, windows, heldFrames);
  sendMessage(
    direction === "encrypt" ? { type: "senderKey", key: createKey() } : { type: "receiverKeys", keys: [createKey()] },
  );
  return {
    sendMessage,
    reports,
    heldFrames,
    clock,
    transformFrame: (data: Bytes | undefined) => data && transform.transformFrame(data, 96),
  };
}

for (const [name, codec, header] of [
  ["Opus", { mimeType: "audio/opus" }, ""],
  ["a VP8 key frame", { mimeType: "video/VP8" }, "5042009d012a4001b400"],
  ["a VP8 delta frame", { mimeType: "video/VP8" }, "d10100"],
  ["VP9", { mimeType: "video/VP9" }, ""],
  ["an H.264 key frame", h264, `00000001${sps}00000001${pps}0000000165b8`],
  ["an H.264 delta frame with a long parameter set ID", h264, "0000000161982e"],
] as const) {
  test(`${name} keeps only its header clear, and authenticates every byte`, async () => {
    const payload = "c0ffee".repeat(8);
    const frame = decodeHex(header + payload);
    const encrypted = await createTransform("encrypt", codec).transformFrame(frame);
    assert.ok(encrypted);
    // An SFrame with a key ID of 3 bytes starts with 0xa0.
    assert.ok(encodeHex(encrypted).startsWith(`${header}a0010000`), encodeHex(encrypted));
    assert.ok(!encodeHex(encrypted).includes("c0ffee"));
    const receiver = createTransform("decrypt", codec);
    // A changed key index would be held until its timeout.
    receiver.heldFrames.close();
    // The first byte of a start code is not part of any NAL unit.
    for (let index = Number(codec === h264); index < encrypted.length; index++) {
      const changed = encrypted.with(index, (encrypted[index] ?? 0) ^ 0x10);
      assert.equal(await receiver.transformFrame(changed), undefined, `byte ${index}`);
    }
    assert.deepEqual(await receiver.transformFrame(encrypted), frame);
    assert.equal(await receiver.transformFrame(encrypted), undefined);
  });
}

test("the worker drops the frames of a track that call.decrypt has", async () => {
  const opus = { mimeType: "audio/opus" };
  const encrypted = await createTransform("encrypt", opus).transformFrame(Uint8Array.of(1));
  assert.ok(await createTransform("decrypt", opus).transformFrame(encrypted));
  assert.equal(await createTransform("decrypt", opus, new CallWindows(), false).transformFrame(encrypted), undefined);
});

test("an H.264 header does not depend on the size of start codes, or on a delimiter", () => {
  const { header, payload } = splitAccessUnit(
    decodeHex(`0000000109f0000001${sps}0000000001${pps}00000165b8aa000001ff`),
  );
  assert.deepEqual([header, payload].map(encodeHex), [`00000001${sps}00000001${pps}0000000165b8`, "aa000001ff"]);
});

test("an escaped payload has no start code, and unescapes", () => {
  const property = fc.property(denseBytes, (payload) => {
    const escaped = escapePayload(payload);
    assert.ok(!escaped.some((value, index) => value < 3 && escaped[index - 1] === 0 && escaped[index - 2] === 0));
    assert.deepEqual(unescapePayload(escaped), payload);
  });
  fc.assert(property, { seed: 1, numRuns: 1_000 });
});

test("any bytes are malformed H.264, or split again at the same offset", () => {
  let splitCount = 0;
  const property = fc.property(denseBytes, (data) => {
    try {
      const { header } = splitAccessUnit(data);
      assert.deepEqual(splitAccessUnit(concatBytes(header, Uint8Array.of(0xa0))).header, header);
      splitCount++;
    } catch (error) {
      if (!(error instanceof FrameError)) throw error;
    }
  });
  fc.assert(property, { seed: 1, numRuns: 5_000 });
  assert.ok(splitCount > 100, `only ${splitCount} inputs were split`);
});

test("a frame waits for its key and reports it, and a returning key does not revive a frame", async () => {
  const codec = { mimeType: "audio/opus" };
  const frame = Uint8Array.of(1, 2, 3);
  const encrypted = await createTransform("encrypt", codec).transformFrame(frame);
  const receiver = createTransform("decrypt", codec);
  for (const expected of [frame, undefined]) {
    receiver.sendMessage({ type: "receiverKeys", keys: [] });
    const result = receiver.transformFrame(encrypted);
    await setImmediate();
    receiver.sendMessage({ type: "receiverKeys", keys: [createKey()] });
    assert.deepEqual(await result, expected);
  }
  assert.equal(receiver.reports[0]?.type, "missingKey");
});

test("a new speaker's frames wait 5 s for their key, and pass in order", async () => {
  const codec = { mimeType: "audio/opus" };
  const [sender, receiver] = [createTransform("encrypt", codec), createTransform("decrypt", codec)];
  const passed: (number | undefined)[] = [];
  const results: Promise<unknown>[] = [];
  receiver.sendMessage({ type: "receiverKeys", keys: [] });
  for (let number = 0; number < 7; number++) {
    await receiver.clock.advance(0.9 * second);
    const encrypted = await sender.transformFrame(Uint8Array.of(number));
    if (number === 6) receiver.sendMessage({ type: "receiverKeys", keys: [createKey()] });
    results.push(Promise.resolve(receiver.transformFrame(encrypted)).then((frame) => passed.push(frame?.[0])));
  }
  await Promise.all(results);
  assert.deepEqual(passed, [undefined, 1, 2, 3, 4, 5, 6]);
});

test("a frame from a pause is not sent when the speaker resumes at once", async () => {
  const sender = createTransform("encrypt", { mimeType: "audio/opus" });
  sender.sendMessage({ type: "sending", isAllowed: false });
  sender.sendMessage({ type: "senderKey", key: undefined });
  const result = sender.transformFrame(Uint8Array.of(1));
  await setImmediate();
  sender.sendMessage({ type: "sending", isAllowed: true });
  sender.sendMessage({ type: "senderKey", key: createKey() });
  assert.equal(await result, undefined);
  assert.ok(await sender.transformFrame(Uint8Array.of(2)));
});

test("a frame is a replay after a switch to another sender and back, and at another receiver of the call", async () => {
  const codec = { mimeType: "audio/opus" };
  const [sender, windows] = [createTransform("encrypt", codec), new CallWindows()];
  const receiver = createTransform("decrypt", codec, windows);
  const encrypted = await sender.transformFrame(Uint8Array.of(1));
  assert.ok(await receiver.transformFrame(encrypted));
  for (const key of [createKey("11".repeat(32)), createKey()])
    receiver.sendMessage({ type: "receiverKeys", keys: [key] });
  for (const target of [receiver, createTransform("decrypt", codec, windows)]) {
    assert.equal(await target.transformFrame(encrypted), undefined);
    assert.ok(await target.transformFrame(await sender.transformFrame(Uint8Array.of(2))));
  }
});

test("a receiver keeps no reference to a withdrawn key", async () => {
  const receiver = createTransform("decrypt", { mimeType: "audio/opus" });
  // The decryptor copies the secret, and passes that copy to Promise.resolve.
  const resolvePromise = Promise.resolve.bind(Promise);
  const secrets: WeakRef<Uint8Array>[] = [];
  Promise.resolve = (value?: unknown) => {
    if (value instanceof Uint8Array) secrets.push(new WeakRef(value));
    return resolvePromise(value) as Promise<never>;
  };
  receiver.sendMessage({ type: "receiverKeys", keys: [createKey("11".repeat(32))] });
  Promise.resolve = resolvePromise;
  setFlagsFromString("--expose-gc");
  const isSecretReachable = async () => {
    await setImmediate();
    (runInNewContext("gc") as () => void)();
    return secrets.some((secret) => secret.deref() !== undefined);
  };
  assert.ok(await isSecretReachable());
  receiver.sendMessage({ type: "receiverKeys", keys: [] });
  assert.ok(!(await isSecretReachable()));
});

test("a sender whose key is withdrawn during a frame drops it", async () => {
  const sender = createTransform("encrypt", { mimeType: "audio/opus" });
  assert.ok(await sender.transformFrame(Uint8Array.of(1)));
  const result = sender.transformFrame(Uint8Array.of(1));
  for (let count = 0; count < 8; count++) await Promise.resolve();
  sender.sendMessage({ type: "senderKey", key: undefined });
  assert.equal(await result, undefined);
});

test("isCodecSupported keeps the four codecs and the repair formats", () => {
  const mimeTypes = ["audio/opus", "audio/red", "video/VP9", "video/AV1", "video/H264", "video/H265", "video/rtx"];
  assert.deepEqual([...mimeTypes.map((mimeType) => ({ mimeType })), h264].filter(isCodecSupported), [
    { mimeType: "audio/opus" },
    { mimeType: "video/VP9" },
    { mimeType: "video/rtx" },
    h264,
  ]);
});

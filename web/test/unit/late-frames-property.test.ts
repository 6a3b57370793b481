// LateFrameBuffer on a downlink with seeded random delays.

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { test } from "node:test";
import { create } from "@bufbuild/protobuf";
import { second } from "../../src/clock.js";
import { ServerFrameSchema } from "../../src/generated/rollcall/v1/device_pb.js";
import { LateFrameBuffer } from "../../src/late-frames.js";

const rosterFreshness = 5 * second;
const seedCount = 300;

interface FrameTimes {
  readonly writtenAt: number;
  readonly arrivedAt: number;
  /** When the buffer released the frame with its member. */
  addedAt?: number;
}

/** Returns an integer from 1 to `limit`. */
type DrawInteger = (limit: number) => number;

function createGenerator(seed: number): DrawInteger {
  let drawCount = 0;
  return (limit) => (createHash("sha256").update(`${seed}/${drawCount++}`).digest().readUInt32BE() % limit) + 1;
}

/** Passes 60 frames through a buffer, in order. Each adds a member and removes that of the frame before it. */
function simulateDownlink(
  drawInteger: DrawInteger,
  getArrivalTime: (writtenAt: number, previous: FrameTimes) => number,
): FrameTimes[] {
  const buffer = new LateFrameBuffer(Infinity);
  const frames: FrameTimes[] = [];
  for (let handle = 1; handle <= 60; handle++) {
    const previous = frames.at(-1) ?? { writtenAt: 3_600 * second, arrivedAt: 3_600 * second };
    const writtenAt = previous.writtenAt + drawInteger(4 * second);
    const arrivedAt = Math.max(getArrivalTime(writtenAt, previous), previous.arrivedAt);
    frames.push({ writtenAt, arrivedAt });
    const value = { removals: [{ handle: handle - 1 }], members: [{ handle, publicKey: Uint8Array.of(handle) }] };
    const frame = create(ServerFrameSchema, { messages: [{ body: { case: "delta", value } }] });
    const released = buffer.addFrame({ frame, dates: { writtenAt, convertTime: Number } }, arrivedAt);
    for (const { body } of released.flatMap((dated) => dated.frame.messages)) {
      const times = body.case === "delta" ? frames[(body.value.members[0]?.handle ?? 0) - 1] : undefined;
      if (times) times.addedAt = arrivedAt;
    }
  }
  return frames;
}

// P3. A stall that follows a frame of over 5 s lasts over 5 s too: shorter ones in a row are a standing delay.
test("random stalls add no member that has left", () => {
  for (let seed = 0; seed < seedCount; seed++) {
    const drawInteger = createGenerator(seed);
    const linkDelay = drawInteger(rosterFreshness);
    const frames = simulateDownlink(drawInteger, (writtenAt, previous) => {
      if (drawInteger(6) > 1) return writtenAt + linkDelay;
      const isRepeated = previous.arrivedAt - previous.writtenAt > rosterFreshness;
      const stalledAt = Math.max(writtenAt + linkDelay, isRepeated ? previous.arrivedAt + rosterFreshness : 0);
      return stalledAt + drawInteger(7 * second);
    });
    for (const [index, { writtenAt, arrivedAt, addedAt }] of frames.entries()) {
      const delay = (addedAt ?? 0) - (frames[index + 1]?.writtenAt ?? Infinity);
      assert.ok(delay <= rosterFreshness, `seed ${seed}: frame ${index} adds a member ${delay} µs after its leave`);
      const isStanding = arrivedAt - writtenAt === linkDelay && writtenAt >= (frames[0]?.arrivedAt ?? 0);
      if (arrivedAt - writtenAt <= 4 * second || isStanding)
        assert.equal(addedAt, arrivedAt, `seed ${seed}: frame ${index} waits`);
    }
  }
});

// P5: a wait would add to the delay of every key.
test("a random standing delay buffers no frame", () => {
  for (let seed = 0; seed < seedCount; seed++) {
    const drawInteger = createGenerator(seed);
    const linkDelay = drawInteger(10 * second);
    const frames = simulateDownlink(drawInteger, (writtenAt) => writtenAt + linkDelay);
    const firstArrivedAt = frames[0]?.arrivedAt ?? 0;
    for (const [index, { writtenAt, arrivedAt, addedAt }] of frames.entries()) {
      if (writtenAt >= firstArrivedAt) assert.equal(addedAt, arrivedAt, `seed ${seed}: frame ${index} waits`);
    }
  }
});

import assert from "node:assert/strict";
import { test } from "node:test";
import fc from "fast-check";
import { second } from "../../src/clock.js";
import { FrameError } from "../../src/errors.js";
import { FrameEncryptor } from "../../src/exported-key.js";
import { exportPublicKey } from "../../src/identity.js";
import { encryptBundle } from "../../src/keyring/bundle.js";
import { KeyRing, type MemberEntry } from "../../src/keyring/key-ring.js";
import { createKeyIndex, getGeneration, getStep, MediaKey } from "../../src/keyring/media-key.js";
import { decodeHeader } from "../../src/sframe.js";

const keyPair = (await crypto.subtle.generateKey("X25519", false, ["deriveBits"])) as CryptoKeyPair;
const publicKey = await exportPublicKey(keyPair);
const plaintext = new Uint8Array(1);
const origins = [0, 1, 2];

/** Handle 1 is the own membership. */
function createEntry(handle: number): MemberEntry {
  const id = handle.toString(16).padStart(64, "0");
  return { id, handle, origin: handle % origins.length, publicKey, isSender: true, isBlocked: false };
}

/** A sender's ring, and the inputs that a server would give it. */
class Fixture {
  now = 3_600 * second;
  /** The part of `now` that is a suspend, or a step of the wall clock. */
  suspendedTime = 0;
  readonly ring = new KeyRing({
    roomId: "!room:a",
    id: createEntry(1).id,
    privateKey: keyPair.privateKey,
    getTime: () => this.now,
    getActiveTime: () => this.now - this.suspendedTime,
    drawRandomBytes: (size) => new Uint8Array(size).fill(this.now % 251),
  });

  constructor(members = [createEntry(1)]) {
    const confirmations = origins.map((origin) => ({ origin, confirmedAt: this.now, linkEpoch: 0 }));
    this.ring.applySnapshot({ writtenAt: this.now, removals: [], members, confirmations });
  }

  applyDelta(delta: Partial<Parameters<KeyRing["applyDelta"]>[0]>): void {
    this.ring.applyDelta({ writtenAt: this.now, removals: [], members: [], confirmations: [], ...delta });
  }
}

test("a freeze during encryption yields no frame", async () => {
  const fixture = new Fixture();
  fixture.ring.poll();
  fixture.now += 14 * second - 1;
  await fixture.ring.encrypt(plaintext);
  const frame = fixture.ring.encrypt(plaintext);
  fixture.now += 1;
  await assert.rejects(frame, { code: "muted" });
});

test("a leaver is decrypted for the 5 s of its frames, and not for the 10 s of a revocation", () => {
  const fixture = new Fixture([createEntry(1), createEntry(2)]);
  fixture.applyDelta({ removals: [{ handle: 2, isModerated: false, confirmedAt: fixture.now }] });
  for (const expectedCount of [1, 0]) {
    fixture.now += expectedCount ? 5 * second : second;
    assert.equal(fixture.ring.receiver.listSenders(createEntry(2).id).length, expectedCount);
  }
});

test("a step of the wall clock drops no superseded generation, and 20 s of running time do", async () => {
  const fixture = new Fixture([createEntry(1), createEntry(2)]);
  const { id } = createEntry(2);
  const [peer] = fixture.ring.receiver.listSenders(id);
  const secret = new Uint8Array(32);
  for (const generation of [1, 2]) {
    peer?.keys.install(fixture.now, new MediaKey(createKeyIndex(generation), Promise.resolve(secret)));
  }
  const validity = { validUntilMs: Infinity, validForMs: Infinity };
  const encryptor = new FrameEncryptor({ ...validity, sender: id, index: createKeyIndex(1), secret, firstCounter: 0n });
  fixture.now += fixture.suspendedTime = 60 * second;
  assert.deepEqual(await fixture.ring.receiver.decrypt(id, await encryptor.encrypt(plaintext)), plaintext);
  fixture.now += 20 * second;
  await assert.rejects(fixture.ring.receiver.decrypt(id, await encryptor.encrypt(plaintext)), { code: "missing-key" });
});

test("concurrent encryptions use distinct counters", async () => {
  const { ring } = new Fixture();
  ring.poll();
  const frames = await Promise.all([ring.encrypt(plaintext), ring.encrypt(plaintext), ring.encrypt(plaintext)]);
  assert.deepEqual(
    frames.map((frame) => decodeHeader(frame).counter),
    [0n, 1n, 2n],
  );
});

test("a member with a low-order public key gets no key, and the others do", async () => {
  const { ring } = new Fixture([createEntry(1), { ...createEntry(2), publicKey: new Uint8Array(32) }, createEntry(3)]);
  const [bundle] = await Promise.all(ring.poll().bundles.map(encryptBundle));
  assert.deepEqual(bundle?.recipients, [3]);
  assert.equal(bundle.ciphertexts.length, 48);
});

test("a confirmed key is repeated only after an outage that expired its sender", () => {
  for (const [outage, expectedCount] of [
    [30 * second, 0],
    [35 * second, 1],
  ] as const) {
    const fixture = new Fixture([createEntry(1), createEntry(2)]);
    const [bundle] = fixture.ring.poll().bundles;
    fixture.ring.handleDeliveryReport(bundle?.reportId ?? 0, origins, []);
    fixture.now += outage;
    fixture.applyDelta({
      confirmations: origins.map((origin) => ({ origin, confirmedAt: fixture.now, linkEpoch: 0 })),
    });
    assert.equal(fixture.ring.poll().bundles.length, expectedCount);
  }
});

test("a confirmed key is repeated after a crash loop of the home server", () => {
  for (const [uptime, expectedCount] of [
    [9 * second, 1],
    [10 * second, 0],
  ] as const) {
    const members = [createEntry(1), createEntry(2)];
    const fixture = new Fixture(members);
    const [bundle] = fixture.ring.poll().bundles;
    fixture.ring.handleDeliveryReport(bundle?.reportId ?? 0, origins, []);
    const advanceTime = (delay: number) => {
      fixture.now += delay;
      const confirmations = origins.map((origin) => ({ origin, confirmedAt: fixture.now, linkEpoch: 0 }));
      return { writtenAt: fixture.now, removals: [], members, confirmations };
    };
    fixture.ring.applySnapshot(advanceTime(15 * second));
    fixture.ring.applyDelta(advanceTime(uptime));
    fixture.ring.applySnapshot(advanceTime(22 * second));
    assert.equal(fixture.ring.poll().bundles.length, expectedCount);
  }
});

test("no frame uses a key 14 s after the last confirmation of anyone who was sent it", async () => {
  const step = fc.record({
    action: fc.constantFrom("confirm", "confirm", "confirm", "join", "leave", "ban", "request", "report", "none"),
    target: fc.nat(8),
    delay: fc.nat(2 * second),
    skipsPoll: fc.boolean(),
  });
  const outcomeCounts = { frame: 0, muted: 0 };
  const property = fc.asyncProperty(fc.array(step, { minLength: 80, maxLength: 80 }), async (steps) => {
    const fixture = new Fixture();
    const originTimes = origins.map(() => fixture.now);
    const getOriginTime = (handle: number) => originTimes[handle % origins.length] ?? 0;
    const departureTimes = new Map<number, number>();
    const recipientsByGeneration = new Map<number, number[]>();
    const handles: number[] = [];
    let lastHandle = 1;
    for (const { action, target, delay, skipsPoll } of steps) {
      fixture.now += delay;
      const origin = target % origins.length;
      if (action === "confirm") {
        originTimes[origin] = fixture.now;
        fixture.applyDelta({ confirmations: [{ origin, confirmedAt: fixture.now, linkEpoch: 0 }] });
      } else if (action === "join") {
        handles.push(++lastHandle);
        fixture.applyDelta({ members: [createEntry(lastHandle)] });
      } else if (action === "leave" || action === "ban") {
        for (const handle of handles.splice(target % 3, 1)) {
          const isModerated = action === "ban";
          departureTimes.set(
            handle,
            Math.min(getOriginTime(handle), isModerated ? fixture.now - 5 * second : Infinity),
          );
          fixture.applyDelta({ removals: [{ handle, isModerated, confirmedAt: 0 }] });
        }
      } else if (action === "request") {
        fixture.ring.handleKeyRequest({ members: handles, isConditional: false });
      } else if (action === "report") {
        fixture.ring.handleDeliveryReport(target, origins, []);
      }
      for (const { key, recipients } of skipsPoll ? [] : fixture.ring.poll().bundles) {
        const earlier = recipientsByGeneration.get(getGeneration(key.index)) ?? [];
        recipientsByGeneration.set(getGeneration(key.index), [...earlier, ...recipients.map(({ handle }) => handle)]);
      }
      const frame = await fixture.ring
        .encrypt(plaintext)
        .catch((error: unknown) => assert.ok(error instanceof FrameError));
      outcomeCounts[frame ? "frame" : "muted"]++;
      if (!frame) continue;
      for (const handle of [1, ...(recipientsByGeneration.get(getGeneration(decodeHeader(frame).keyId)) ?? [])]) {
        assert.ok(
          fixture.now < (departureTimes.get(handle) ?? getOriginTime(handle)) + 14 * second,
          `handle ${handle}`,
        );
      }
    }
  });
  await fc.assert(property, { seed: 1, numRuns: 100 });
  assert.ok(outcomeCounts.frame > 1_000 && outcomeCounts.muted > 100, JSON.stringify(outcomeCounts));
});

test("each track has its own counters, and a track outside 0 to 255 is refused", async () => {
  const { ring } = new Fixture();
  ring.poll();
  const frames = await Promise.all([0, 255, 0, 255].map((track) => ring.encrypt(plaintext, track)));
  assert.deepEqual(
    frames.map((frame) => decodeHeader(frame).counter),
    [0n, 255n << 56n, 1n, (255n << 56n) + 1n],
  );
  for (const track of [-1, 0.5, 256, NaN]) await assert.rejects(ring.encrypt(plaintext, track), RangeError);
});

test("a step-limited sender stays below its limit, keeps a valid key, and switches 0.5 s after the reports", () => {
  const stepCount = 10;
  const joins = fc.array(fc.boolean(), { minLength: 150, maxLength: 150 });
  const property = fc.property(joins, (isJoinByTick) => {
    const fixture = new Fixture([createEntry(1), createEntry(2)]);
    const { ring } = fixture;
    const reportTimes = new Map<number, number>();
    for (const [tick, isJoin] of isJoinByTick.entries()) {
      fixture.now += second / 4;
      const confirmations = origins.map((origin) => ({ origin, confirmedAt: fixture.now, linkEpoch: 0 }));
      fixture.applyDelta({ confirmations, members: isJoin ? [createEntry(tick + 3)] : [] });
      for (const { key, reportId } of ring.poll().bundles) {
        ring.handleDeliveryReport(reportId, origins, []);
        if (!reportTimes.has(getGeneration(key.index))) reportTimes.set(getGeneration(key.index), fixture.now);
      }
      ring.poll();
      const { generation } = ring.sender.reserveCounters(fixture.now, 0, 0n);
      ring.sender.limitSteps(fixture.now, stepCount);
      const number = getGeneration(generation.key.index);
      assert.ok(getStep(generation.key.index) < stepCount && fixture.now < generation.validUntil);
      assert.ok(number === 1 || fixture.now >= (reportTimes.get(number) ?? Infinity) + second / 2);
    }
  });
  fc.assert(property, { seed: 1, numRuns: 10 });
});

// Unmuting, held frames and summary rosters, against a scripted server in virtual time.

import assert from "node:assert/strict";
import { test } from "node:test";
import fc from "fast-check";
import { millisecond, second } from "../../src/clock.js";
import { FrameError } from "../../src/errors.js";
import { HeldFrames } from "../../src/held-frames.js";
import { computeSenderCode } from "../../src/identity.js";
import { ErrorCode, LeaveReason } from "../../src/index.js";
import { joinListener, other } from "../support/scripted-listener.js";
import { VirtualClock } from "../support/scripted-server.js";
import { waitUntil } from "../support/wait.js";

const plaintext = Uint8Array.of(1);

test("an unprepared device encrypts once its entry has changed, under the step that it distributes", async () => {
  const { call, applyUpdate, waitForBundle } = await joinListener();
  const started = call.startSpeaking();
  await applyUpdate();
  await started;
  await call.encrypt(plaintext);
  const bundle = await waitForBundle();
  assert.deepEqual([bundle.keyIndex, bundle.canDeferReport], [65_536n, true]);
});

test("a prepared device encrypts only between startSpeaking and stopSpeaking, and is a listener a minute later", async () => {
  const { call, clock, socket, applyUpdate, acknowledgeUpdate, waitForBundle } = await joinListener();
  let [isPrepared, keyEventCount] = [false, 0];
  call.on("senderKey", () => keyEventCount++);
  void call.prepareToSpeak().then(() => (isPrepared = true));
  await applyUpdate();
  await acknowledgeUpdate();
  const { reportId, canDeferReport } = await waitForBundle();
  assert.deepEqual([isPrepared, canDeferReport], [false, false]);
  socket.deliver({ case: "deliveryReport", value: { reportId, origins: [0] } });
  await clock.advance(0);
  assert.deepEqual([isPrepared, keyEventCount], [true, 0]);
  await assert.rejects(call.encrypt(plaintext), { code: "not-speaking" });

  await call.startSpeaking();
  await call.encrypt(plaintext);
  call.stopSpeaking();
  await assert.rejects(call.exportSenderKey(), { code: "not-speaking" });
  assert.equal(keyEventCount, 2);
  // The connection would count as silent.
  for (let elapsed = 0; elapsed < 60; elapsed++) {
    assert.equal(socket.listMessages("update").length, 1);
    socket.deliver({ case: "delta", value: {} });
    await clock.advance(second);
  }
  await applyUpdate();
  assert.equal(call.getMember(call.getMembershipId() ?? "")?.isSender, false);
});

test("a refused update or the end of the call rejects startSpeaking", async () => {
  const { call, socket } = await joinListener();
  const refused = call.startSpeaking();
  const requestId = socket.listMessages("update")[0]?.requestId ?? 0;
  const error = { code: ErrorCode.FORBIDDEN, message: "refused" };
  socket.deliver({ case: "reply", value: { requestId, result: { case: "error", value: error } } });
  await assert.rejects(refused, { message: "refused" });
  const interrupted = call.startSpeaking();
  call.close();
  await assert.rejects(interrupted, { message: "the call is closed" });
});

test("held frames settle in order once their key has arrived, and delay no other", async () => {
  const steps = fc.array(fc.record({ isKey: fc.boolean(), key: fc.nat(2), delayCount: fc.nat(6) }), { size: "medium" });
  const property = fc.asyncProperty(steps, async (steps) => {
    const heldFrames = new HeldFrames<string, number>(new VirtualClock());
    const [keys, settled] = [new Set<number>(), [[], [], []] as number[][]];
    for (const [index, { isKey, key, delayCount }] of steps.entries()) {
      const decrypt = async () => {
        await Promise.resolve();
        if (!keys.has(key)) throw new FrameError("missing-key");
        return index;
      };
      if (isKey && index > steps.length / 3) {
        keys.add(key);
        heldFrames.retryFrames("sender");
      } else {
        void heldFrames.addFrame("sender", 1, decrypt).then((result) => settled[key]?.push(result));
      }
      for (let count = 0; count < delayCount ** 2; count++) await Promise.resolve();
    }
    await new Promise(setImmediate);
    const isFrame = ({ isKey }: { isKey: boolean }, index: number) => !isKey || index <= steps.length / 3;
    const expected = [0, 1, 2].map((key) =>
      steps.flatMap((step, index) => (isFrame(step, index) && step.key === key && keys.has(key) ? index : [])),
    );
    assert.deepEqual(settled, expected);
  });
  await fc.assert(property, { seed: 1, numRuns: 200 });
});

test("a frame is held for 5 s, and a call holds 4 MiB", async () => {
  const { call, clock } = await joinListener();
  const codes: string[] = [];
  const holdFrame = (size: number) =>
    void call.decryptOrHold({ sender: "00".repeat(32), data: new Uint8Array(size) }).catch((error: unknown) => {
      codes.push((error as FrameError).code);
    });
  for (let count = 0; count < 4; count++) holdFrame(1 << 20);
  await clock.advance(5_005 * millisecond - 1); // 5 s can take 5,005 ms on the device's clock.
  assert.deepEqual(codes, ["unknown-sender"]);
  await clock.advance(1);
  assert.equal(codes.length, 4);
  holdFrame(32);
  await clock.advance(0);
  call.close();
  await clock.advance(0);
  assert.equal(codes.length, 5);
});

test("a summary has a count and a sender code, and reports the departures that it does not list", async () => {
  const { call, clock, socket, sockets, own, getStamp } = await joinListener();
  const value = { members: [own, { ...other, isSender: true }], isSummary: true, memberCount: 9 };
  socket.deliverFrame({ stamp: getStamp(), messages: [{ body: { case: "snapshot", value } }] });
  await waitUntil("the summary", 5_000, () => call.getRosterSize().isSummary);
  assert.equal(await call.getSafetyCode(), "");
  assert.match(await call.getSenderCode(), /^(\d{5} ?){6}$/);
  const removals = [{ handle: 2, reason: LeaveReason.OUT_OF_VIEW }];
  socket.deliver({
    case: "delta",
    value: { removals, memberCount: 8, departedPrefixes: [7n], departureProofs: [70n] },
  });
  await clock.advance(0);
  assert.deepEqual(call.getRosterSize(), { memberCount: 8, isSummary: true });

  socket.dispatchEvent(new Event("close"));
  await clock.advance(second);
  const join = await (await waitUntil("a dial", 5_000, () => sockets[1])).open();
  assert.deepEqual([join.departedPrefixes, join.departureProofs], [[7n], [70n]]);
});

test("the sender code equals that of the Go SDK", async () => {
  const ids = ["02", "01"].map((prefix) => prefix.padEnd(64, "0"));
  assert.equal(await computeSenderCode(ids), "49701 37374 19646 62969 02045 42109");
});

test("a summary that makes the device a sender is refused", async () => {
  const { call, socket, own } = await joinListener();
  socket.deliver({ case: "snapshot", value: { members: [own], isSummary: true, memberCount: 9 } });
  socket.deliver({ case: "delta", value: { members: [{ ...own, isSender: true }] } });
  await waitUntil("the end", 5_000, () => call.getState().phase === "ended");
  assert.match(call.getState().error?.message ?? "", /needs the whole roster/);
});

test("a late page is fetched again, and enters no roster", async () => {
  const { call, clock, socket, own, getStamp } = await joinListener();
  socket.deliver({ case: "snapshot", value: { members: [own], isSummary: true, memberCount: 2 } });
  await waitUntil("the summary", 5_000, () => call.getRosterSize().isSummary);
  await assert.rejects(call.queryRoster({ limit: 501 }), RangeError);
  const result = call.queryRoster({ search: "o" });
  for (const [index, [age, members]] of (
    [
      [4.1 * second, [other, other]],
      [3.9 * second, [other]],
    ] as const
  ).entries()) {
    const { requestId } = socket.listMessages("rosterQuery")[index] ?? assert.fail();
    const value = { requestId, members: [...members], listedAtUs: BigInt(Math.round(clock.now - age)) };
    socket.deliverFrame({ stamp: getStamp(), messages: [{ body: { case: "rosterPage", value } }] });
    await clock.advance(second);
  }
  assert.deepEqual(
    (await result).members.map(({ userId }) => userId),
    [other.userId],
  );
  assert.equal(call.getRoster().length, 1);
});

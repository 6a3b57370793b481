// Only the application's latest call turns sending on, against a scripted server in virtual time.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import fc from "fast-check";
import { second } from "../../src/clock.js";
import { StageRole } from "../../src/generated/rollcall/v1/event_pb.js";
import { type Call, LeaveReason } from "../../src/index.js";
import { joinListener } from "../support/scripted-listener.js";
import { attachScriptedSender } from "../support/scripted-worker.js";
import { waitUntil } from "../support/wait.js";

const plaintext = Uint8Array.of(1);
const ignoreError = () => undefined;

function canEncrypt(call: Call): Promise<boolean> {
  return call.encrypt(plaintext).then(Boolean, () => false);
}

/** The device is alone in its call, so its first key waits for nobody. */
async function joinStage() {
  const joined = await joinListener();
  const { call, clock, socket, own, getStamp } = joined;
  const entry = { ...own, isSender: false, stageRole: StageRole.UNSPECIFIED };
  const changeEntry = async (changes: Partial<typeof entry>) => {
    const confirmations = [{ confirmedAtUs: BigInt(clock.now) }];
    const value = { members: [{ ...Object.assign(entry, changes) }], confirmations };
    socket.deliverFrame({ stamp: getStamp(), messages: [{ body: { case: "delta", value } }] });
    await waitUntil("the own entry's change", 5_000, () => {
      const listed = call.getMember(call.getMembershipId() ?? "");
      return listed?.isSender === entry.isSender && listed.stageRole === roleNames[entry.stageRole];
    });
    await clock.advance(0);
  };
  let answeredCount = 0;
  /** Returns whether there was an unanswered Update. */
  const answerUpdate = async () => {
    const { body, requestId = 0 } = socket.listMessages("update")[answeredCount] ?? {};
    if (body?.case !== "update") return false;
    answeredCount++;
    await changeEntry({ isSender: body.value.isSender });
    socket.deliver({ case: "reply", value: { requestId, result: { case: "receipt", value: {} } } });
    await clock.advance(0);
    return true;
  };
  /** The SDK sends each queued Update only after it has handled the previous answer, which takes real time. */
  const answerUntilSending = () =>
    waitUntil("the first frame", 30_000, async () => !(await answerUpdate()) && canEncrypt(call));
  return { ...joined, changeEntry, answerUpdate, answerUntilSending };
}

const roleNames: Record<number, string> = {
  [StageRole.UNSPECIFIED]: "speaker",
  [StageRole.FLOOR]: "floor",
  [StageRole.SILENCED]: "silenced",
};

test("no order of calls, aborts, replies and roles lets a muted device encrypt, or its worker send", async () => {
  const names = [
    "start",
    "abort",
    "stop",
    "prepare",
    "send",
    "listen",
    "answer",
    "answer",
    "silence",
    "floor",
    "publish",
  ] as const;
  const property = fc.asyncProperty(fc.array(fc.constantFrom(...names), { minLength: 20 }), async (actions) => {
    const { call, clock, changeEntry, answerUpdate } = await joinStage();
    // An unmute counts from its call, unless it fails or a mute follows. An update does not undo stopSpeaking.
    const unmutes = new Set<number>();
    let [isStopped, controller] = [false, new AbortController()];
    let worker = attachScriptedSender(call);
    /** The actions after which the worker got a frame while muted, and sent it then or later. */
    const leakIndexes: number[] = [];
    const captureFrame = (index: number) => {
      const frame = worker.captureFrame();
      if (unmutes.size === 0) void frame.then((data) => data && leakIndexes.push(index));
    };
    for (const [index, action] of actions.entries()) {
      if (action === "start" || (action === "send" && !isStopped)) unmutes.add(index);
      if (action === "stop" || action === "listen") unmutes.clear();
      if (action === "start" || action === "stop") isStopped = action === "stop";
      const completion = {
        start: () => void call.startSpeaking(controller.signal).catch(() => unmutes.delete(index)),
        abort: () => (controller.abort(), (controller = new AbortController())),
        stop: () => call.stopSpeaking(),
        prepare: () => void call.prepareToSpeak().catch(ignoreError),
        send: () => void call.update({ isSender: true }).catch(ignoreError),
        listen: () => void call.update({ isSender: false }).catch(ignoreError),
        answer: answerUpdate,
        silence: () => changeEntry({ stageRole: StageRole.SILENCED }),
        floor: () => changeEntry({ stageRole: StageRole.FLOOR }),
        publish: () => (worker.close(), void (worker = attachScriptedSender(call))),
      }[action]();
      // The worker gets this frame while the page's task still runs, as under a dialog.
      captureFrame(index);
      await completion;
      await clock.advance(0);
      if (unmutes.size === 0) assert.equal(await canEncrypt(call), false, `after action ${index}`);
      captureFrame(index);
    }
    await changeEntry({ stageRole: StageRole.FLOOR });
    let hasStarted = false;
    const started = call.startSpeaking().finally(() => (hasStarted = true));
    await waitUntil("the start", 30_000, async () => !(await answerUpdate()) && hasStarted);
    await started;
    await call.encrypt(plaintext);
    await worker.waitUntilSending();
    worker.close();
    assert.deepEqual(leakIndexes, []);
    call.close();
  });
  await fc.assert(property, { seed: 1, numRuns: 40 });
});

const mutes: Record<string, (call: Call) => unknown> = {
  stopSpeaking: (call) => call.stopSpeaking(),
  "an update to a listener": (call) => call.update({ isSender: false }).catch(ignoreError),
  leave: (call) => call.leave().catch(ignoreError),
};

for (const [name, mute] of Object.entries(mutes)) {
  test(`an export or a frame that ${name} overtakes fails`, async () => {
    const { call, answerUntilSending } = await joinStage();
    await Promise.all([call.startSpeaking(), answerUntilSending()]);
    await call.exportSenderKey();
    const results = Promise.allSettled([call.exportSenderKey(), call.encrypt(plaintext)]);
    mute(call);
    assert.deepEqual(
      (await results).map(({ status }) => status),
      ["rejected", "rejected"],
    );
    call.close();
  });
}

for (const [name, mute] of Object.entries(mutes)) {
  test(`the worker learns of ${name} before that returns`, async () => {
    const { call, answerUntilSending } = await joinStage();
    const worker = attachScriptedSender(call);
    await Promise.all([call.startSpeaking(), answerUntilSending()]);
    await worker.waitUntilSending();
    const earlierFrame = worker.captureFrame();
    mute(call);
    const frames = await Promise.all([earlierFrame, worker.captureFrame()]);
    worker.close();
    call.close();
    assert.deepEqual(frames, [undefined, undefined]);
  });
}

test("the guide's stage example unmutes at the floor, and not when the queue changes", async () => {
  const guide = readFileSync(new URL("../../../docs/developer-guide.md", import.meta.url), "utf8");
  const example =
    /```ts\nawait call.raiseHand\(\);\n(.*?)```/s.exec(guide)?.[1] ?? assert.fail("the example is missing");
  const { call, clock, socket, changeEntry, answerUntilSending } = await joinStage();
  // eslint-disable-next-line @typescript-eslint/no-implied-eval -- It runs the guide's text.
  (new Function("call", "showError", example) as (...values: unknown[]) => void)(call, assert.ifError);
  await changeEntry({ stageRole: StageRole.FLOOR });
  await answerUntilSending();
  call.stopSpeaking();
  socket.deliver({ case: "stageState", value: { handCount: 1, queueVersion: 1 } });
  await waitUntil("the hand", 5_000, () => call.getStage().handCount === 1);
  await clock.advance(0);
  assert.equal(await canEncrypt(call), false);
  call.close();
});

test("a sender whose key a step of the wall clock has expired asks for a confirmation at once", async () => {
  const { call, clock, socket, answerUntilSending } = await joinStage();
  await Promise.all([call.startSpeaking(), answerUntilSending()]);
  await clock.advance(0);
  const keepAliveCount = socket.listMessages("keepAlive").length;
  clock.getTime = () => clock.now + 60 * second;
  assert.equal(await canEncrypt(call), false);
  assert.equal(socket.listMessages("keepAlive").length, keepAliveCount + 1);
  call.close();
});

test("a keep-alive that is unanswered at a step of the wall clock is followed by another", async () => {
  const { call, clock, socket, answerUntilSending } = await joinStage();
  await Promise.all([call.startSpeaking(), answerUntilSending()]);
  await clock.advance(0);
  const countKeepAlives = () => socket.listMessages("keepAlive").length;
  const initialCount = countKeepAlives();
  while (countKeepAlives() === initialCount) await clock.advance(0.1 * second);
  clock.getTime = () => clock.now + 15 * second;
  assert.equal(await canEncrypt(call), false);
  assert.equal(countKeepAlives(), initialCount + 2);
  call.close();
});

test("the role does not change during a rejoin or at the end", async () => {
  const { call, socket, publicKey, changeEntry } = await joinStage();
  await changeEntry({ stageRole: StageRole.SILENCED });
  socket.deliver({ case: "membershipEnded", value: { reason: LeaveReason.LEASE_EXPIRED, publicKey } });
  await waitUntil("the rejoin", 5_000, () => socket.listMessages("join").length === 2);
  assert.equal(call.getStage().role, "silenced");
  call.close();
  assert.equal(call.getStage().role, "silenced");
});

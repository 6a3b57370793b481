// The stage, against real servers.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { WebSocket } from "ws";
import {
  type Call,
  Client,
  createServices,
  DenialCause,
  FrameEncryptor,
  type JoinOptions,
  JoinRule,
  type MembershipId,
  ServerError,
} from "../../src/index.js";
import { Cluster } from "../support/cluster.js";
import { waitUntil } from "../support/wait.js";

const timeoutMs = 20_000;
const cluster = await Cluster.start({ serverCount: 2 });
const { rooms, stage } = createServices({ serverUrl: cluster.getServer(0).url, token: cluster.getServer(0).token });
const calls: Call[] = [];
const plaintext = new Uint8Array([1, 2, 3]);
const notPermitted = { code: "not-permitted" };

after(() => {
  for (const call of calls) call.close();
  return cluster.stop();
});

async function createHall(sendLevel: string): Promise<string> {
  const { roomId } = await rooms.createRoom({ joinRule: JoinRule.PUBLIC });
  await rooms.setRoomSetting({ roomId, name: "send_level", value: sendLevel });
  return roomId;
}

async function joinCall(serverIndex: number, user: string, roomId: string, options: JoinOptions): Promise<Call> {
  const [serverUrl, token] = [cluster.getServer(serverIndex).url, await cluster.issueToken(serverIndex, user)];
  const call = await new Client({ serverUrl, token, deviceId: "node", WebSocket }).join(roomId, options);
  calls.push(call);
  return call;
}

function waitForRole(observer: Call, subject: Call, role: string) {
  const id = subject.getMembershipId() ?? "";
  return waitUntil(`the role ${role}`, timeoutMs, () => observer.getMember(id)?.stageRole === role);
}

test("the floor follows the queue, and receivers refuse a former speaker's key", { timeout: 90_000 }, async () => {
  const roomId = await createHall("50");
  const listener = await joinCall(0, "listener", roomId, { prefersSummary: true });
  const first = await joinCall(1, "first", roomId, { isSender: true, prefersSummary: true });
  const second = await joinCall(1, "second", roomId, { prefersSummary: true });
  assert.deepEqual([first.getStage().role, first.getState().isMuted], ["audience", false]);
  for (const attempt of [() => first.encrypt(plaintext), () => first.prepareToSpeak(), () => first.startSpeaking()])
    await assert.rejects(attempt, notPermitted);

  const positions: number[] = [];
  second.on("stage", ({ handPosition }) => positions.push(handPosition));
  await first.raiseHand();
  await second.raiseHand();
  await waitUntil("both hands", timeoutMs, () => listener.getStage().handCount === 2 && positions.includes(2));
  await stage.giveFloor({ roomId });
  await waitForRole(first, first, "floor");
  await waitForRole(listener, first, "floor");
  await first.startSpeaking();
  assert.deepEqual(await listener.decryptOrHold(await first.encrypt(plaintext)), plaintext);

  await waitForRole(second, second, "next");
  await second.prepareToSpeak();
  await assert.rejects(second.startSpeaking(), notPermitted);
  await waitForRole(listener, second, "next");
  assert.deepEqual(await listener.exportReceiverKeys(second.getMembershipId()), []);

  const key = await first.exportSenderKey(1);
  const frame = { sender: key.sender, data: await new FrameEncryptor(key).encrypt(plaintext) };
  const changedSenders: MembershipId[] = [];
  listener.on("receiverKey", (id) => changedSenders.push(id));
  await stage.giveFloor({ roomId });
  await waitForRole(listener, first, "audience");
  await assert.rejects(listener.decryptOrHold(frame), notPermitted);
  assert.deepEqual(await listener.exportReceiverKeys(key.sender), []);
  assert.ok(changedSenders.includes(key.sender), "the listener's engines were not told to drop the key");

  await waitForRole(second, second, "floor");
  await waitForRole(listener, second, "floor");
  await second.startSpeaking();
  assert.deepEqual(await listener.decryptOrHold(await second.encrypt(plaintext)), plaintext);
  await waitUntil("an empty queue", timeoutMs, () => positions.at(-1) === 0 && listener.getStage().handCount === 0);
});

test("a silenced member goes on listening, and a closed call refuses it", { timeout: 90_000 }, async () => {
  const roomId = await createHall("0");
  const speaker = await joinCall(0, "speaker", roomId, { isSender: true });
  const heckler = await joinCall(1, "heckler", roomId, { isSender: true });
  await waitForRole(speaker, heckler, "speaker");
  await stage.setSilenced({ roomId, userId: `@heckler:${cluster.getServer(1).name}`, isSilenced: true });
  await waitForRole(heckler, heckler, "silenced");
  await heckler.update({ isSender: true, applicationData: plaintext });
  await assert.rejects(heckler.encrypt(plaintext), notPermitted);
  assert.deepEqual(await heckler.decryptOrHold(await speaker.encrypt(plaintext)), plaintext);

  await rooms.endCall({ roomId, closesCall: true });
  const isClosed = (error: unknown) => error instanceof ServerError && error.denial?.cause === DenialCause.CALL_CLOSED;
  await assert.rejects(joinCall(0, "late", roomId, {}), isClosed);
});

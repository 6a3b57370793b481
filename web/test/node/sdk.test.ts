// The SDK in Node, against real servers.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { WebSocket } from "ws";
import {
  type Call,
  Client,
  createServices,
  ErrorCode,
  FrameDecryptor,
  FrameEncryptor,
  generateIdentityKey,
  JoinRule,
  LeaveReason,
} from "../../src/index.js";
import { Cluster } from "../support/cluster.js";
import { waitUntil } from "../support/wait.js";

const cluster = await Cluster.start();
const { rooms } = createServices({ serverUrl: cluster.getServer(0).url, token: cluster.getServer(0).token });
const plaintext = new TextEncoder().encode("frame");
const calls: Call[] = [];

after(() => {
  for (const call of calls) call.close();
  return cluster.stop();
});

function createClient(serverIndex: number, options: { token?: string; identityKey?: CryptoKeyPair } = {}): Client {
  const { url, token } = cluster.getServer(serverIndex);
  return new Client({ serverUrl: url, token, deviceId: "node", WebSocket, ...options });
}

async function joinCall(client: Client, roomId: string, isSender = true): Promise<Call> {
  const call = await client.join(roomId, { isSender }, AbortSignal.timeout(10_000));
  calls.push(call);
  return call;
}

async function createRoom(joinRule = JoinRule.PUBLIC): Promise<string> {
  return (await rooms.createRoom({ joinRule })).roomId;
}

/** Waits until a new frame of `sender` gives `receiver` the expected result: "frame", or the code of an error. */
async function waitForResult(sender: Call, receiver: Call, expected = "frame"): Promise<void> {
  const transferFrame = async () => new TextDecoder().decode(await receiver.decrypt(await sender.encrypt(plaintext)));
  const getResult = () => transferFrame().catch((error: unknown) => (error as { code?: string }).code);
  await waitUntil(`the result "${expected}"`, 10_000, async () => (await getResult()) === expected);
}

test("a track decrypts either in the call or in the transform worker", async () => {
  const roomId = await createRoom();
  const [sender, receiver] = [await joinCall(createClient(0), roomId), await joinCall(createClient(1), roomId)];
  await waitForResult(sender, receiver);
  const frame = await sender.encrypt(plaintext, 255);
  assert.equal(receiver.claimWorkerTrack(frame.sender, 0), false);
  assert.equal(receiver.claimWorkerTrack(frame.sender, 255), true);
  await assert.rejects(receiver.decrypt(frame), { code: "replay" });
});

test("a membership that was replaced leads to its device's present one", async () => {
  const roomId = await createRoom();
  const firstId = (await joinCall(createClient(0), roomId)).getMembershipId() ?? "";
  const receiver = await joinCall(createClient(1), roomId);
  await waitUntil("the first membership", 10_000, () => receiver.getMember(firstId));
  const secondId = (await joinCall(createClient(0), roomId)).getMembershipId() ?? "";
  await waitUntil("the replacement", 10_000, () => !receiver.getMember(firstId) && receiver.getMember(secondId));
  assert.equal(receiver.findLatestMember(firstId)?.id, secondId);
});

test("a sender is muted while it joins", () => {
  for (const isSender of [true, false]) {
    const call = createClient(0).startJoin("!room:a", { isSender });
    const { isMuted } = call.getState();
    call.close();
    assert.equal(isMuted, isSender);
  }
});

test("a listener becomes a sender, and others see its new entry", async () => {
  const roomId = await createRoom();
  const sender = await joinCall(createClient(0), roomId);
  const listener = await joinCall(createClient(1), roomId, false);
  await waitForResult(sender, listener);
  await assert.rejects(listener.encrypt(plaintext), { code: "not-sender" });
  await Promise.all([
    listener.update({ isSender: true }),
    listener.update({ isSender: true, applicationData: plaintext }),
  ]);
  await waitForResult(listener, sender);
  await waitUntil(
    "the update",
    5_000,
    () => sender.getMember(listener.getMembershipId() ?? "")?.applicationData.length,
  );
  assert.equal(await sender.getSafetyCode(), await listener.getSafetyCode());
});

test("two copies of a frame decrypt once, even concurrently", async () => {
  const roomId = await createRoom();
  const [sender, receiver] = await Promise.all([joinCall(createClient(0), roomId), joinCall(createClient(1), roomId)]);
  await waitForResult(sender, receiver);
  const frame = await sender.encrypt(plaintext);
  const results = await Promise.allSettled([receiver.decrypt(frame), receiver.decrypt(frame)]);
  assert.deepEqual(results.map(({ status }) => status).sort(), ["fulfilled", "rejected"]);
});

test("a membership that contradicts a pin gets no key until it is unpinned", async () => {
  const roomId = await createRoom();
  const [client, peerClient] = [createClient(0), createClient(1, { identityKey: await generateIdentityKey() })];
  const peerUserId = cluster.getServer(1).user_id;
  client.pinIdentity(peerUserId, "node", await peerClient.getIdentityKey());
  const call = await joinCall(client, roomId);
  const peer = await joinCall(peerClient, roomId);
  await waitForResult(call, peer);
  assert.deepEqual(await call.fetchIdentityKey(peer.getMembershipId() ?? ""), await peerClient.getIdentityKey());

  const otherIdentity = await joinCall(createClient(1), roomId);
  await waitUntil("the rejection", 5_000, () => call.getMember(otherIdentity.getMembershipId() ?? "")?.isRejected);
  await waitForResult(otherIdentity, call, "rejected-sender");
  assert.deepEqual(await otherIdentity.exportReceiverKeys(), []);
  assert.equal(peer.getState().reason, LeaveReason.REPLACED);

  client.unpinIdentity(peerUserId, "node");
  await waitForResult(call, otherIdentity);
  await waitForResult(otherIdentity, call);
});

test("exported keys work after a structured clone, and interoperate with the call", async () => {
  const roomId = await createRoom();
  const [sender, receiver] = await Promise.all([joinCall(createClient(0), roomId), joinCall(createClient(2), roomId)]);
  await waitForResult(sender, receiver);
  const senderKey = structuredClone(await sender.exportSenderKey());
  assert.ok(senderKey.validForMs > 0 && senderKey.validForMs <= 14_000);
  assert.equal((await sender.exportSenderKey()).firstCounter, senderKey.firstCounter + 2n ** 32n);
  const data = await new FrameEncryptor(senderKey).encrypt(plaintext);
  assert.deepEqual(await receiver.decrypt({ sender: senderKey.sender, data }), plaintext);

  const [receiverKey] = structuredClone(await receiver.exportReceiverKeys(senderKey.sender));
  assert.ok(receiverKey);
  const decryptor = new FrameDecryptor(receiverKey);
  assert.deepEqual(await decryptor.decrypt(data), plaintext);
  await assert.rejects(decryptor.decrypt(data), { code: "replay" });
});

test("a hang-up stops encryption at once, and a removal names its reason", async () => {
  const roomId = await createRoom();
  const [leaver, removed] = await Promise.all([joinCall(createClient(1), roomId), joinCall(createClient(2), roomId)]);
  await waitForResult(leaver, removed);
  const frame = leaver.encrypt(plaintext);
  const receipt = leaver.leave();
  await assert.rejects(frame, { code: "muted" });
  assert.equal((await receipt)?.eventId.length, 32);

  await waitUntil(
    "the moderator's roster",
    5_000,
    async () => (await rooms.getRoster({ roomId })).entries.length === 1,
  );
  await rooms.endCall({ roomId });
  await waitUntil("the end", 5_000, () => removed.getState().phase === "ended");
  assert.equal(removed.getState().reason, LeaveReason.CALL_ENDED);
});

test("a refused join rejects with the server's code", async () => {
  const roomId = await createRoom(JoinRule.INVITE);
  await assert.rejects(joinCall(createClient(1), roomId), { code: ErrorCode.FORBIDDEN });
  await assert.rejects(joinCall(createClient(0, { token: "invalid" }), roomId), { code: ErrorCode.UNAUTHENTICATED });
  await assert.rejects(joinCall(createClient(0), "no room ID"), { code: ErrorCode.INVALID_ARGUMENT });
});

test("every frame decrypts when the key is exported on each senderKey and video lags audio", async () => {
  const roomId = await createRoom();
  const [sender, receiver] = await Promise.all([joinCall(createClient(0), roomId), joinCall(createClient(1), roomId)]);
  await waitForResult(sender, receiver);
  const encryptors: FrameEncryptor[] = [];
  const removeListener = sender.on(
    "senderKey",
    () => void sender.exportSenderKey().then((key) => encryptors.push(new FrameEncryptor(key))),
  );
  await waitUntil("the export of the key that precedes the listener", 500, () => encryptors.length > 0);
  await waitUntil("the export after a keep-alive", 10_000, () => encryptors.length > 1);
  removeListener();
  const frames = await Promise.all(encryptors.map((encryptor) => encryptor.encrypt(plaintext)));
  for (const data of frames.reverse()) {
    assert.deepEqual(await receiver.decrypt({ sender: sender.getMembershipId() ?? "", data }), plaintext);
  }
});

/** Follows the keys of `call` as a media engine does, and returns the count that it holds. */
function followKeyCount(call: Call): () => number {
  let keyCount = 0;
  call.on("receiverKey", (sender) => void call.exportReceiverKeys(sender).then((keys) => (keyCount = keys.length)));
  return () => keyCount;
}

test("an engine gets the key of a pinned sender, and loses it when the call is closed after a hang-up", async () => {
  const roomId = await createRoom();
  const [client, peerClient] = [createClient(0), createClient(1, { identityKey: await generateIdentityKey() })];
  const peerUserId = cluster.getServer(1).user_id;
  client.pinIdentity(peerUserId, "node", await client.getIdentityKey());
  const call = await joinCall(client, roomId, false);
  const getKeyCount = followKeyCount(call);
  await waitForResult(await joinCall(peerClient, roomId), call, "rejected-sender");
  await waitUntil("a key for the blocked member", 5_000, () => call.getRoster().some(({ isRejected }) => isRejected));
  await new Promise((resolve) => setTimeout(resolve, 500));
  assert.equal(getKeyCount(), 0);
  client.pinIdentity(peerUserId, "node", await peerClient.getIdentityKey());
  await waitUntil("the key", 5_000, getKeyCount);

  await call.leave();
  call.close();
  await waitUntil("the removal of the key", 5_000, () => getKeyCount() === 0);
});

test("a correct pin of a present member loses no frame", async () => {
  const roomId = await createRoom();
  const [client, peerClient] = [createClient(0), createClient(1)];
  const [call, peer] = [await joinCall(client, roomId), await joinCall(peerClient, roomId)];
  await waitForResult(peer, call);
  const frame = await peer.encrypt(plaintext);
  client.pinIdentity(cluster.getServer(1).user_id, "node", await peerClient.getIdentityKey());
  assert.deepEqual(await call.decrypt(frame), plaintext);
});

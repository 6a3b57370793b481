// Each method has read its input when it returns, its result shares no memory, and it works on a Proxy.

import assert from "node:assert/strict";
import { after, before, test, type TestContext } from "node:test";
import {
  type Bytes,
  Client,
  createServices,
  FrameDecryptor,
  FrameEncryptor,
  JoinRule,
  SystemClock,
} from "@rollcall/client";
import { WebSocket } from "ws";
import { Cluster } from "../support/cluster.js";
import { waitUntil } from "../support/wait.js";

let cluster: Cluster;
before(async () => (cluster = await Cluster.start({ serverCount: 1 })));
after(() => cluster.stop());

/** Wraps objects and their properties as a reactive store does, which leaves buffers and promises alone. */
function createDeepProxy<Value>(value: Value): Value {
  if (Object.prototype.toString.call(value) !== "[object Object]") return value;
  return new Proxy(value as Value & object, {
    get: (target, name, receiver) => createDeepProxy(Reflect.get(target, name, receiver)),
  });
}

async function joinPair(context: TestContext, wrap = <Value>(value: Value) => value) {
  const { url: serverUrl, token } = cluster.getServer(0);
  const { rooms } = wrap(createServices({ serverUrl, token }));
  const { roomId } = await rooms.createRoom(wrap({ joinRule: JoinRule.PUBLIC }));
  const joinCall = async (deviceId: string) => {
    const client = wrap(new Client(wrap({ serverUrl, token, deviceId, WebSocket, clock: new SystemClock() })));
    await wrap(client.connect()).waitConnected();
    const call = wrap(await client.join(roomId, wrap({ isSender: true, applicationData: Uint8Array.of(7) })));
    context.after(() => call.close());
    return call;
  };
  const [sender, receiver] = [await joinCall("sender"), await joinCall("receiver")];
  const senderId = sender.getMembershipId() ?? "";
  const receivedKey = await waitUntil("a key", 5_000, async () => (await receiver.exportReceiverKeys(senderId))[0]);
  return { rooms, roomId, sender, receiver, senderId, receivedKey };
}

/** Erases each of `buffers`, which are Buffers of Node, as soon as `run` has returned. */
function runAndErase<Result>(run: (...buffers: Bytes[]) => Result, ...buffers: Uint8Array[]): Result {
  const copies = buffers.map((buffer) => Buffer.from(buffer));
  const result = run(...copies);
  for (const copy of copies) copy.fill(0);
  return result;
}

test("each method has read its input when it returns", async (context) => {
  const { rooms, roomId, sender, receiver, senderId, receivedKey } = await joinPair(context);
  const [plaintext, metadata] = [Uint8Array.of(1, 2, 3), Uint8Array.of(4)];
  const { data } = await runAndErase((input) => sender.encrypt(input), plaintext);
  assert.deepEqual(await runAndErase((input) => receiver.decrypt({ sender: senderId, data: input }), data), plaintext);
  for (const convert of [(bytes: Bytes) => bytes.buffer, (bytes: Bytes) => new DataView(bytes.buffer)]) {
    const reused = plaintext.slice();
    const encrypted = sender.encrypt(convert(reused) as unknown as Bytes);
    reused.fill(0);
    assert.deepEqual(await receiver.decrypt(await encrypted), plaintext);
  }

  const senderKey = await sender.exportSenderKey(1);
  const encryptor = runAndErase((secret) => new FrameEncryptor({ ...senderKey, secret }), senderKey.secret);
  const decryptor = runAndErase((secret) => new FrameDecryptor({ ...receivedKey, secret }), receivedKey.secret);
  const frame = await runAndErase((...inputs) => encryptor.encrypt(...(inputs as [Bytes])), plaintext, metadata);
  const decrypted = runAndErase((...inputs) => decryptor.decrypt(...(inputs as [Bytes])), frame, metadata);
  assert.deepEqual(await decrypted, plaintext);

  await runAndErase((applicationData) => sender.update({ applicationData }), metadata);
  await waitUntil("the update", 5_000, () => receiver.getMember(senderId)?.applicationData[0] === 4);

  const request = { $typeName: "rollcall.v1.SetRoomNameRequest" as const, roomId, name: "first" };
  const renamed = rooms.setRoomName(request);
  request.name = "second";
  await renamed;
  assert.equal((await rooms.getRoom({ roomId })).name, "first");
});

test("no result shares memory with a later one", async (context) => {
  const { receiver, senderId } = await joinPair(context);
  for (const [name, getBuffer] of Object.entries({
    getMember: () => receiver.getMember(senderId)?.applicationData,
    getRoster: () => receiver.getRoster()[0]?.applicationData,
    fetchIdentityKey: () => receiver.fetchIdentityKey(senderId),
    waitJoined: async () => (await receiver.waitJoined()).eventId,
    exportReceiverKeys: async () => (await receiver.exportReceiverKeys())[0]?.secret,
    leave: async () => (await receiver.leave())?.eventId,
  })) {
    (await getBuffer())?.fill(0);
    assert.ok((await getBuffer())?.some(Boolean), `${name} returns the buffer that its last caller erased`);
  }
});

test("each object works in a reactive store", async (context) => {
  const { sender, receiver, receivedKey } = await joinPair(context, createDeepProxy);
  const plaintext = Uint8Array.of(1);
  assert.deepEqual(await receiver.decrypt(await sender.encrypt(plaintext)), plaintext);
  const encryptor = createDeepProxy(new FrameEncryptor(await sender.exportSenderKey(1)));
  const windows = new Map();
  windows.get = (track) => createDeepProxy<unknown>(Map.prototype.get.call(windows, track));
  const decryptor = createDeepProxy(new FrameDecryptor(receivedKey, windows));
  for (let count = 0; count < 2; count++) {
    assert.deepEqual(await decryptor.decrypt(await encryptor.encrypt(plaintext)), plaintext);
  }
  // React's useSyncExternalStore calls the method without its object, and renders again for each new result.
  const getSnapshot = Reflect.get(sender, "getState");
  assert.equal(getSnapshot(), getSnapshot());
  assert.equal(receiver.getRoster(), receiver.getRoster());
  receiver.getRoster().pop();
  assert.equal(receiver.getRoster().length, 2);
  await sender.leave();
  assert.equal(getSnapshot().phase, "ended");
  assert.deepEqual(sender.getRoster(), []);
});

// A device with a summary, and a speaker whom that does not list at first, against a real server.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { WebSocket } from "ws";
import { type Call, Client, createServices, type JoinOptions, JoinRule } from "../../src/index.js";
import { Cluster } from "../support/cluster.js";
import { waitUntil } from "../support/wait.js";

const timeoutMs = 20_000;
const cluster = await Cluster.start({ serverCount: 1 });
const server = cluster.getServer(0);
const calls: Call[] = [];
after(() => {
  for (const call of calls) call.close();
  return cluster.stop();
});

async function createRoom() {
  const { rooms } = createServices({ serverUrl: server.url, token: server.token });
  const { roomId } = await rooms.createRoom({ joinRule: JoinRule.PUBLIC });
  return async (user: string, options: JoinOptions = {}, socketClass = WebSocket) => {
    const token = await cluster.issueToken(0, user);
    const client = new Client({ serverUrl: server.url, token, deviceId: "node", WebSocket: socketClass });
    const call = await client.join(roomId, options);
    calls.push(call);
    return { client, call, id: call.getMembershipId() ?? "" };
  };
}

for (const isPinCorrect of [true, false]) {
  test(`a frame waits for the proof of a ${isPinCorrect ? "correct" : "wrong"} pin`, async () => {
    const joinCall = await createRoom();
    let heldWrites: (() => void)[] | undefined;
    const HoldingSocket = class extends WebSocket {
      override send(data: Uint8Array): void {
        if (heldWrites) heldWrites.push(() => super.send(data));
        else super.send(data);
      }
    } as typeof WebSocket;
    const speaker = await joinCall("speaker");
    const listener = await joinCall("listener", { prefersSummary: true }, HoldingSocket);
    const pin = await (isPinCorrect ? speaker : listener).client.getIdentityKey();
    listener.client.pinIdentity(speaker.client.getUserId(), "node", pin);
    const writes: (() => void)[] = (heldWrites = []);
    await speaker.call.startSpeaking();
    await waitUntil("the speaker's entry", timeoutMs, () => listener.call.getMember(speaker.id));
    const plaintext = new Uint8Array([1, 2, 3]);
    const result = listener.call.decryptOrHold(await speaker.call.encrypt(plaintext));
    heldWrites = undefined;
    for (const write of writes) write();
    if (isPinCorrect) assert.deepEqual(await result, plaintext);
    else await assert.rejects(result, { code: "rejected-sender" });
  });
}

test("a receiver finds the next membership of a listener whom its summary has never listed", async () => {
  const joinCall = await createRoom();
  await joinCall("bystander");
  const first = await joinCall("speaker");
  const { call } = await joinCall("listener", { prefersSummary: true });
  assert.equal(call.findLatestMember(first.id), undefined);
  await call.fetchUnlistedMember(first.id, AbortSignal.timeout(timeoutMs));
  const next = await joinCall("speaker", { isSender: true });
  await waitUntil("the next membership", timeoutMs, () => call.findLatestMember(first.id)?.id === next.id);
});

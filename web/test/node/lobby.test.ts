// Lobbies that know their room, against real servers.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { fromBinary } from "@bufbuild/protobuf";
import { WebSocket } from "ws";
import { type ClientMessage, ClientFrameSchema } from "../../src/generated/rollcall/v1/device_pb.js";
import { type Call, Client, createServices, ErrorCode, getGeneration, JoinRule } from "../../src/index.js";
import { decodeHeader } from "../../src/sframe.js";
import { Cluster } from "../support/cluster.js";
import { waitUntil } from "../support/wait.js";

const cluster = await Cluster.start();
const { rooms } = createServices({ serverUrl: cluster.getServer(0).url, token: cluster.getServer(0).token });
const plaintext = new TextEncoder().encode("frame");
const closeables: { close(): void }[] = [];

after(() => {
  for (const closeable of closeables) closeable.close();
  return cluster.stop();
});

async function createClient(serverIndex: number, user: string, sent: ClientMessage["body"][] = []): Promise<Client> {
  class RecordingSocket extends WebSocket {
    override send(data: Uint8Array): void {
      sent.push(...fromBinary(ClientFrameSchema, data).messages.map(({ body }) => body));
      super.send(data);
    }
  }
  const token = await cluster.issueToken(serverIndex, user);
  return new Client({
    serverUrl: cluster.getServer(serverIndex).url,
    token,
    deviceId: "node",
    WebSocket: RecordingSocket,
  });
}

async function joinCall(client: Client, roomId: string): Promise<Call> {
  const call = await client.join(roomId, { isSender: true }, AbortSignal.timeout(10_000));
  closeables.push(call);
  return call;
}

/** Returns a room with two members, and a prepared lobby on a third server. */
async function openLobby(hasNames: boolean) {
  const { roomId } = await rooms.createRoom({ joinRule: JoinRule.PUBLIC, roomVersion: 4 });
  await rooms.setRoomSetting({ roomId, name: "lobby_shows_names", value: String(hasNames) });
  const anna = await joinCall(await createClient(0, "anna"), roomId);
  const bert = await joinCall(await createClient(1, "bert"), roomId);
  const sent: ClientMessage["body"][] = [];
  const client = await createClient(2, "visitor", sent);
  const lobby = client.openLobby(roomId, { isSender: true });
  closeables.push(lobby);
  await lobby.waitPrepared(AbortSignal.timeout(10_000));
  await waitUntil("both members in the preview", 10_000, () => lobby.getPreview().memberCount === 2);
  return { roomId, anna, bert, client, lobby, sent };
}

async function waitForMedia(...calls: Call[]): Promise<void> {
  for (const sender of calls) {
    for (const receiver of calls.filter((call) => call !== sender)) {
      const isDecrypted = async () => (await receiver.decrypt(await sender.encrypt(plaintext))).length > 0;
      await waitUntil("a decrypted frame", 10_000, () => isDecrypted().catch(() => false));
    }
  }
}

test("a lobby without names counts the members, and its join needs no key agreement", async (context) => {
  const { roomId, anna, bert, client, lobby, sent } = await openLobby(false);
  assert.deepEqual(lobby.getPreview(), {
    isKnown: true,
    memberCount: 2,
    hasNames: false,
    members: [],
    hasRecorder: false,
    isClosed: false,
    maySend: true,
    error: undefined,
  });
  assert.equal(anna.getRoster().length, 2);
  await waitForMedia(anna, bert);
  await waitUntil("another request", 10_000, () => sent.filter((body) => body.case === "lobbyRequest").length > 2);
  const mocks = (["deriveKey", "deriveBits"] as const).map((name) => context.mock.method(crypto.subtle, name));
  await waitForMedia(anna, bert, await joinCall(client, roomId));
  const agreements = mocks
    .flatMap(({ mock }) => mock.calls)
    .filter(({ arguments: [algorithm] }) => (algorithm as Algorithm).name === "X25519");
  assert.equal(agreements.length, 2, "only each member agrees a key with the joiner");
});

test("a lobby with names sends its first key once, with the join", async () => {
  const { roomId, anna, bert, client, lobby, sent } = await openLobby(true);
  assert.deepEqual(
    lobby
      .getPreview()
      .members.map(({ userId }) => userId.slice(0, 5))
      .sort(),
    ["@anna", "@bert"],
  );
  await waitForMedia(anna, bert, await joinCall(client, roomId));
  const bundles = sent.filter((body) => body.case === "lobbyBundle" || body.case === "keyBundle");
  assert.deepEqual(
    bundles.map((body) => body.case),
    ["lobbyBundle"],
  );
});

test("a first key that was encrypted for a leaver is replaced, and a later member gets it meanwhile", async () => {
  const { roomId, anna, bert, client, lobby, sent } = await openLobby(true);
  const lateClient = await createClient(1, "late");
  await new Promise((resolve) => lobby.on("preview", resolve));
  await anna.leave();
  const late = await joinCall(lateClient, roomId);
  const joiner = await joinCall(client, roomId);
  await waitForMedia(bert, late, joiner);
  assert.equal(sent.find((body) => body.case === "lobbyBundle")?.value.bundle?.recipients.length, 2);
  const readGeneration = async () => getGeneration(decodeHeader((await joiner.encrypt(plaintext)).data).keyId);
  await waitUntil("generation 2", 3_000, async () => (await readGeneration()) === 2);
});

test("a ban ends a lobby's preview", async () => {
  const { roomId, client, lobby } = await openLobby(true);
  await rooms.banUser({ roomId, userId: client.getUserId() });
  await waitUntil("the refusal", 10_000, () => lobby.getPreview().error !== undefined);
  assert.deepEqual(lobby.getPreview().members, []);
  await assert.rejects(client.join(roomId), { code: ErrorCode.FORBIDDEN });
});

// Lobbies, tokens, failover and resumes, against a scripted server in virtual time.

import assert from "node:assert/strict";
import { test } from "node:test";
import { second } from "../../src/clock.js";
import { exportPublicKey } from "../../src/identity.js";
import { Client, type ClientOptions, ErrorCode, LeaveReason, ServerError, SignedOutError } from "../../src/index.js";
import {
  createSocketClass,
  joinCall,
  options,
  type ScriptedSocket,
  VirtualClock,
  welcome,
} from "../support/scripted-server.js";
import { waitUntil } from "../support/wait.js";

function createClient(changes: Partial<ClientOptions> = {}) {
  const clock = new VirtualClock();
  const { sockets, WebSocket } = createSocketClass();
  return { client: new Client({ ...options, clock, WebSocket, ...changes }), clock, sockets };
}

async function openLobby() {
  const { client, clock, sockets } = createClient({ userId: "" });
  const lobby = client.connect();
  const socket = await waitUntil("a dial", 5_000, () => sockets[0]);
  socket.dispatchEvent(new Event("open"));
  return { client, clock, sockets, lobby, socket };
}

const listTypes = ({ messages }: ScriptedSocket) => messages.map(({ body }) => body.case);

for (const order of ["before", "after"]) {
  test(`a join ${order} the Welcome takes the lobby's connection`, async () => {
    const { client, sockets, lobby, socket } = await openLobby();
    const early = order === "before" ? client.startJoin("!room:a") : undefined;
    socket.deliver({ case: "welcome", value: welcome });
    const call = early ?? client.startJoin("!room:a");
    const { requestId } = await waitUntil("a Join", 5_000, () => socket.listMessages("join")[0]);
    socket.deliver({ case: "reply", value: { requestId, result: { case: "receipt", value: {} } } });
    assert.equal(await lobby.waitConnected(), options.userId);
    lobby.close();
    assert.deepEqual([listTypes(socket), socket.isClosed, sockets.length], [["hello", "keepAlive", "join"], false, 1]);
    call.close();
  });
}

test("a join replaces a lobby's dead connection within 3 s", async () => {
  const { client, clock, sockets, socket } = await openLobby();
  socket.deliver({ case: "welcome", value: welcome });
  client.startJoin("!room:a");
  await clock.advance(3 * second);
  assert.equal((await sockets[1]?.open())?.isResume, false);
});

test("a refused token ends the lobby, and the next join dials by itself", async () => {
  const { client, clock, sockets, lobby, socket } = await openLobby();
  socket.deliver({ case: "error", value: { code: ErrorCode.TOKEN_EXPIRED } });
  await assert.rejects(lobby.waitConnected(), { name: "ServerError", code: ErrorCode.TOKEN_EXPIRED });
  assert.deepEqual([socket.isClosed, clock.timers.size], [true, 0]);
  client.startJoin("!room:a");
  await waitUntil("a dial", 5_000, () => sockets[1]);
});

for (const [name, getToken, expectedError, expectedSeconds] of [
  ["a string", undefined, ServerError, 1],
  ["a function that never refreshes it", () => "token", ServerError, 21],
  ["a function of a signed-out user", () => Promise.reject(new SignedOutError()), SignedOutError, 1],
  ["a function that refreshes it late", (seconds: number) => (seconds < 8 ? "token" : "fresh"), undefined, 30],
] as const) {
  test(`a token that expires during a call, from ${name}`, async () => {
    let seconds = -1;
    const token = getToken ? () => (seconds < 0 ? "token" : getToken(seconds)) : "token";
    const { call, clock, sockets, socket } = await joinCall({ token });
    socket.dispatchEvent(new Event("close"));
    const answered = new Set([socket]);
    for (seconds = 0; seconds < 30 && call.getState().phase !== "ended"; seconds += 0.25) {
      await clock.advance(0.25 * second);
      for (const dialled of sockets.filter((candidate) => !answered.has(candidate))) {
        answered.add(dialled);
        dialled.dispatchEvent(new Event("open"));
        await clock.advance(0);
        const hello = dialled.messages[0]?.body;
        const isFresh = hello?.case === "hello" && hello.value.token === "fresh";
        if (isFresh) dialled.deliver({ case: "welcome", value: welcome });
        else dialled.deliver({ case: "error", value: { code: ErrorCode.TOKEN_EXPIRED } });
        if (!isFresh) dialled.dispatchEvent(new Event("close"));
      }
    }
    const { phase, error } = call.getState();
    assert.ok(expectedError ? phase === "ended" && error instanceof expectedError : phase !== "ended", phase);
    assert.ok(Math.abs(seconds - expectedSeconds) <= 2, `it ended after ${seconds} s`);
  });
}

for (const loss of ["close", "silence"]) {
  test(`after a ${loss}, dials go to the server's other nodes first, and none sends the token unencrypted`, async () => {
    const { clock, sockets, socket } = await joinCall({ fallbackUrls: ["https://b.example/"] });
    const nodeUrls = ["https://a.example", "https://c.example/calls", "http://localhost", "http://d.example", "e"];
    socket.deliver({ case: "welcome", value: { ...welcome, nodeUrls } });
    await clock.advance(0);
    if (loss === "close") socket.dispatchEvent(new Event("close"));
    while (sockets.length < 5) await clock.advance(0.5 * second);
    assert.deepEqual(
      sockets.map(({ url }) => url.replace("/v1/device", "")),
      ["wss://a.example", "wss://b.example", "wss://c.example/calls", "wss://a.example", "wss://b.example"],
    );
  });
}

test("a NodeList replaces the node URLs of the Welcome", async () => {
  const { clock, sockets, socket } = await joinCall();
  socket.deliver({ case: "welcome", value: { ...welcome, nodeUrls: ["https://removed.example"] } });
  socket.deliver({ case: "nodeList", value: { nodeUrls: ["https://added.example"] } });
  await clock.advance(0);
  socket.dispatchEvent(new Event("close"));
  while (sockets.length < 2) await clock.advance(0.5 * second);
  assert.equal(sockets[1]?.url, "wss://added.example/v1/device");
});

test("a first join that hangs tries the next URL after 3 s", async () => {
  const { client, clock, sockets } = createClient({ fallbackUrls: ["https://b.example"] });
  client.startJoin("!room:a");
  await clock.advance(3 * second);
  assert.deepEqual(
    sockets.map(({ url }) => url),
    ["wss://a.example/v1/device", "wss://b.example/v1/device"],
  );
});

/** Returns a sender at version (7, 2), and a function that makes the entry of another sender. */
async function joinWithVersion() {
  const { client, clock, sockets } = createClient();
  const call = client.startJoin("!room:a", { isSender: true });
  const socket = await waitUntil("a dial", 5_000, () => sockets[0]);
  const { publicKey, rosterVersion } = await socket.open();
  assert.equal(rosterVersion?.replicaId, 0n);
  const createPeer = async (handle: number) => {
    const keyPair = (await crypto.subtle.generateKey("X25519", false, ["deriveBits"])) as CryptoKeyPair;
    const entry = { handle, userId: `@peer${handle}:a`, deviceId: "device", isSender: true };
    return { ...entry, publicKey: await exportPublicKey(keyPair) };
  };
  const snapshot = {
    members: [{ ...options, handle: 1, publicKey, isSender: true }],
    confirmations: [{ confirmedAtUs: 1n }],
    version: { replicaId: 7n, counter: 2n },
  };
  socket.deliverFrame({ stamp: { sentAtUs: 1n }, messages: [{ body: { case: "snapshot", value: snapshot } }] });
  await waitUntil("the roster", 5_000, () => call.getRoster().length);
  return { call, clock, sockets, socket, createPeer };
}

test("a frame with an entry, keys and a request for their acknowledgement gets one answer", async () => {
  const { socket, createPeer } = await joinWithVersion();
  const { frameCount } = socket;
  const messages = [{ body: { case: "delta" as const, value: { members: [await createPeer(2)] } } }];
  socket.deliverFrame({ messages, keys: new Uint8Array(60), acknowledgeKeys: true });
  await waitUntil("both messages", 5_000, () => socket.messages.length === 4);
  assert.deepEqual(listTypes(socket).slice(2).sort(), ["keyAcknowledgement", "keyBundle"]);
  assert.equal(socket.frameCount, frameCount + 1);
});

test("keys that need no answer are acknowledged with the next keep-alive", async () => {
  const { clock, socket } = await joinWithVersion();
  const { frameCount } = socket;
  socket.deliverFrame({ keys: new Uint8Array(60) });
  await clock.advance(4 * second);
  assert.deepEqual(
    [listTypes(socket).slice(2), socket.frameCount],
    [["keepAlive", "keyAcknowledgement"], frameCount + 1],
  );
});

test("a resume by difference keeps the roster, repeats unconfirmed keys and requests none", async () => {
  const { call, clock, sockets, socket, createPeer } = await joinWithVersion();
  socket.deliver({ case: "delta", value: { members: [await createPeer(2)], counter: 3n } });
  socket.deliver({ case: "delta", value: {} });
  await waitUntil("a bundle", 5_000, () => socket.listMessages("keyBundle")[0]);
  socket.dispatchEvent(new Event("close"));
  await clock.advance(second);
  const resumed = sockets[1];
  assert.ok(resumed);
  const { rosterVersion } = await resumed.open();
  assert.deepEqual([rosterVersion?.replicaId, rosterVersion?.counter], [7n, 3n]);
  resumed.deliver({ case: "delta", value: { members: [await createPeer(3)], counter: 4n, isResume: true } });
  const { body } = await waitUntil("a bundle", 5_000, () => resumed.listMessages("keyBundle")[0]);
  assert.deepEqual(body.case === "keyBundle" && body.value.recipients, [2, 3]);
  assert.deepEqual([call.getState().phase, call.getRoster().length], ["joined", 3]);
  assert.deepEqual([listTypes(resumed), resumed.frameCount], [["hello", "join", "keyBundle"], 2]);
});

test("the server's pace stretches the silence timeout to at most 4 s", async () => {
  for (const [paceMs, expectedSeconds] of [
    [0, 2.5],
    [250, 3],
    [60_000, 4],
  ] as const) {
    const { call, clock, socket } = await joinCall();
    socket.deliverFrame({ paceMs });
    await clock.advance((3.9 + expectedSeconds - 0.1) * second);
    assert.equal(call.getState().phase, "joined");
    await clock.advance(0.2 * second);
    assert.equal(call.getState().phase, "reconnecting");
  }
});

test("a rejoin names the expired membership, and has the age of the first join", async () => {
  const { clock, socket, publicKey } = await joinCall();
  await clock.advance(2 * second);
  socket.deliver({ case: "membershipEnded", value: { reason: LeaveReason.LEASE_EXPIRED, publicKey } });
  const { body } = await waitUntil("a rejoin", 5_000, () => socket.listMessages("join")[1]);
  assert.equal(body.case, "join");
  assert.deepEqual([body.value.isRejoin, body.value.previousPublicKey, body.value.ageMs], [true, publicKey, 2_000]);
  assert.ok(body.value.minAgeMs >= 1 && body.value.minAgeMs <= body.value.ageMs);
  const firstJoin = socket.listMessages("join")[0]?.body;
  assert.equal(firstJoin?.case, "join");
  assert.ok(firstJoin.value.decidedAtUs > 0n);
  assert.equal(body.value.decidedAtUs, firstJoin.value.decidedAtUs);
});

test("a listener with a downlink of 24 kbit/s gets a roster of 40 KB, and then stays connected through as many keys", async () => {
  const { client, clock, sockets } = createClient();
  const call = client.startJoin("!room:a");
  const keys = new Uint8Array(39_960);
  const transferTime = (keys.length / 3_000) * second;
  const createStamp = () => ({ notBeforeUs: BigInt(Math.floor(clock.now - transferTime)) });
  // Each new connection starts the transfer again.
  let socket: ScriptedSocket | undefined;
  let member = {};
  for (let arrivalAt = Infinity; clock.now < arrivalAt;) {
    await clock.advance(0.25 * second);
    assert.ok(sockets.length <= 2, "the device keeps redialling");
    if (sockets.at(-1) === socket) continue;
    socket = sockets.at(-1);
    socket?.dispatchEvent(new Event("open"));
    const { body } = await waitUntil("a Join", 5_000, () => socket?.listMessages("join")[0]);
    member = { ...options, handle: 1, publicKey: body.case === "join" && body.value.publicKey };
    arrivalAt = clock.now + transferTime;
  }
  const messages = [{ body: { case: "snapshot" as const, value: { members: [member] } } }];
  socket?.deliverFrame({ stamp: createStamp(), messages, keys });
  // The late snapshot lists nobody until the answer to a keep-alive has followed it.
  socket?.deliverFrame({
    stamp: { notBeforeUs: BigInt(clock.now) },
    messages: [{ body: { case: "delta", value: { confirmations: [{ confirmedAtUs: 1n }] } } }],
  });
  await waitUntil("the roster", 5_000, () => call.getRoster().length);
  for (let round = 0; round < 3; round++) {
    await clock.advance(transferTime);
    socket?.deliverFrame({ stamp: createStamp(), keys });
  }
  assert.deepEqual([call.getState().phase, sockets.length], ["joined", 2]);
});

test("a server of release 0.3 is refused by name", async () => {
  const { lobby, socket } = await openLobby();
  socket.deliver({ case: "welcome", value: { userId: options.userId, serverName: "a.example" } });
  await assert.rejects(lobby.waitConnected(), /"a.example" runs release 0.3 or earlier/);
});

test("an outdated node fails only the connection of a joined call", async () => {
  const { call, clock, socket, sockets } = await joinCall();
  socket.deliver({ case: "welcome", value: { userId: options.userId, serverName: "a.example" } });
  await waitUntil("the connection's end", 5_000, () => socket.isClosed);
  await clock.advance(second);
  await waitUntil("a dial", 5_000, () => sockets[1]);
  assert.equal(call.getState().phase, "reconnecting");
  call.close();
});

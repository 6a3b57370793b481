// The SDK against a scripted server, in virtual time, for the failures that real servers rarely show.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { second } from "../../src/clock.js";
import { Client, ErrorCode, type Socket } from "../../src/index.js";
import { ServerUrls } from "../../src/server-urls.js";
import { Transport } from "../../src/transport.js";
import { createSocketClass, joinCall, options, ScriptedSocket, VirtualClock } from "../support/scripted-server.js";
import { waitUntil } from "../support/wait.js";

const ignore = () => undefined;
const idleListener = {
  needsRoster: true,
  handleConnection: ignore,
  handleFrame: ignore,
  handleStatus: ignore,
  handleSignOut: ignore,
};

test("a silent connection gets keep-alives until its replacement has answered", async () => {
  const { call, clock, sockets, socket, publicKey } = await joinCall();
  await clock.advance(8 * second);
  assert.equal(call.getState().phase, "reconnecting");
  assert.equal(socket.listMessages("keepAlive").length, 2);
  assert.ok(sockets[1] && !socket.isClosed);
  const join = await sockets[1].open();
  assert.deepEqual([join.isResume, join.publicKey, socket.isClosed], [true, publicKey, true]);
  call.close();
  assert.deepEqual([clock.timers.size, sockets[1].isClosed], [0, true]);
});

test("an answer on the silent connection cancels the dial", async () => {
  const { call, clock, sockets, socket } = await joinCall();
  await clock.advance(7 * second);
  socket.deliver({ case: "delta", value: {} });
  assert.deepEqual([call.getState().phase, socket.isClosed, sockets[1]?.isClosed], ["joined", false, true]);
});

test("without probes, dials that hang overlap at most 0.9 s apart, and time out after 6 s", async () => {
  const { clock, sockets, socket } = await joinCall();
  await clock.advance(second);
  socket.dispatchEvent(new Event("close"));
  await clock.advance(0.25 * second);
  for (let expectedCount = 3; expectedCount < 20; expectedCount++) {
    await clock.advance(0.9 * second);
    assert.equal(sockets.length, expectedCount);
  }
  const listOpenIndexes = () => sockets.flatMap(({ isClosed }, index) => (isClosed ? [] : [index]));
  assert.deepEqual(listOpenIndexes(), [12, 13, 14, 15, 16, 17, 18]);
  assert.equal((await sockets[14]?.open())?.isResume, true);
  await clock.advance(2 * second);
  assert.deepEqual(listOpenIndexes(), [14]);
});

test("only a slow handshake is followed by a keep-alive at once", async () => {
  for (const [duration, expectedCount] of [
    [3.5 * second, 0],
    [5.5 * second, 1],
  ] as const) {
    const { clock, sockets, socket } = await joinCall();
    socket.dispatchEvent(new Event("close"));
    while (!sockets[1]) await clock.advance(0.1 * second);
    await clock.advance(duration);
    await sockets[1].open();
    assert.equal(sockets[1].listMessages("keepAlive").length, expectedCount);
    sockets[1].deliver({ case: "delta", value: {} });
    assert.equal(sockets[1].listMessages("keepAlive").length, expectedCount);
  }
});

const unmarkedUrl = "wss://a.example/v1/device";
const markedUrl = `${unmarkedUrl}?mark`;
const subdomainUrl = "wss://mark.a.example/v1/device?mark";

/** Returns a Transport's sockets and probes, once it has begun to replace a lost connection. */
async function startRedial(isSubdomain = false, text = "mark") {
  const clock = new VirtualClock();
  const { sockets, WebSocket } = createSocketClass();
  const probes: { url: string; signal: AbortSignal; startedAt: number; resolve: () => void; reject: () => void }[] = [];
  const probeServer = (url: string, signal: AbortSignal) =>
    new Promise<void>((resolve, reject) => probes.push({ url, signal, startedAt: clock.now, resolve, reject }));
  const transport = new Transport(
    { ...options, serverUrls: new ServerUrls(options.serverUrl), clock, socketConstructor: WebSocket, probeServer },
    idleListener,
  );
  await clock.advance(second);
  sockets[0]?.dispatchEvent(new Event("open"));
  sockets[0]?.deliver({ case: "welcome", value: {} });
  transport.setResumeMark({ text, isSubdomain });
  sockets[0]?.dispatchEvent(new Event("close"));
  await clock.advance(0.25 * second);
  return { transport, clock, sockets, probes };
}

test("an extra keep-alive does not follow an unanswered one", async () => {
  const { transport, clock, sockets } = await startRedial();
  const socket = sockets[1];
  assert.ok(socket);
  socket.dispatchEvent(new Event("open"));
  for (const expectedCount of [1, 2]) {
    socket.deliver({ case: "welcome", value: {} });
    transport.requestKeepAlive();
    transport.requestKeepAlive();
    await clock.advance(0);
    assert.equal(socket.listMessages("keepAlive").length, expectedCount);
  }
});

test("a dial that an outage has dropped is replaced within a second of the server's return", async () => {
  // The first dial hangs in its WebSocket, and the second in its probe.
  for (const outage of [3.1 * second, 9.5 * second]) {
    const { transport, clock, sockets, probes } = await startRedial();
    await clock.advance(outage);
    const droppedProbeCount = probes.length;
    for (let step = 0; step < 10; step++) {
      await clock.advance(0.1 * second);
      for (const probe of probes.slice(droppedProbeCount)) probe.resolve();
    }
    await clock.advance(0);
    assert.deepEqual(
      sockets.map(({ isClosed }) => isClosed),
      [true, true, false],
    );
    transport.close();
    assert.deepEqual([clock.timers.size, probes.every(({ signal }) => signal.aborted)], [0, true]);
  }
});

test("a slow dial to a server that answers HTTP is kept, and probed once", async () => {
  const { clock, sockets, probes } = await startRedial();
  await clock.advance(second);
  probes[0]?.resolve();
  await clock.advance(4 * second);
  assert.deepEqual([sockets.length, sockets[1]?.isClosed, probes.length], [2, false, 1]);
});

test("a probe may take three round trips of 1 s, and its WebSocket another three", async () => {
  const { clock, sockets, probes } = await startRedial();
  await clock.advance(9.5 * second);
  const droppedProbeCount = probes.length;
  await clock.advance(0.9 * second);
  const probe = probes[droppedProbeCount];
  assert.ok(probe);
  await clock.advance(probe.startedAt + 3.1 * second - clock.now);
  probe.resolve();
  await clock.advance(3.1 * second);
  assert.deepEqual(
    sockets.map(({ isClosed }) => isClosed),
    [true, true, false],
  );
});

test("a dial to the plain name follows a failed one to the subdomain, and yields only when that answers", async () => {
  const { clock, sockets, probes } = await startRedial(true);
  const listOpenUrls = () => sockets.filter(({ isClosed }) => !isClosed).map(({ url }) => url);
  assert.deepEqual(listOpenUrls(), [subdomainUrl]);
  sockets[1]?.dispatchEvent(new Event("error"));
  await clock.advance(0);
  assert.deepEqual(listOpenUrls(), [markedUrl]);
  for (let step = 0; step < 3; step++) {
    await clock.advance(0.9 * second);
    probes.at(-1)?.reject();
    await clock.advance(0);
    assert.equal(probes.at(-1)?.url, "https://a.example/healthz?mark");
    probes.at(-1)?.resolve();
  }
  await clock.advance(0.9 * second);
  assert.deepEqual([sockets.length, listOpenUrls()], [3, [markedUrl]]);
  assert.equal(probes.at(-1)?.url, "https://mark.a.example/healthz?mark");
  probes.at(-1)?.resolve();
  await clock.advance(0);
  assert.deepEqual(listOpenUrls(), [subdomainUrl]);
});

test("only a DNS label is used as a resume mark, so the token reaches no other host", async () => {
  const longest = "m".repeat(63);
  for (const text of [
    longest,
    `${longest}m`,
    "b.example/",
    "b.example?",
    "b.c",
    "$&",
    "mark\n",
    "-mark",
    "mark-",
    "",
  ]) {
    const { sockets } = await startRedial(true, text);
    assert.equal(sockets[1]?.url, text === longest ? `wss://${text}.a.example/v1/device?${text}` : unmarkedUrl);
  }
});

test("a frame that does not decode replaces the connection", async () => {
  const { call, clock, sockets, socket } = await joinCall();
  socket.deliverBytes(Uint8Array.of(0x12, 0x7f));
  assert.match(call.getState().error?.message ?? "", /invalid frame/);
  await clock.advance(second);
  assert.deepEqual(
    sockets.map(({ isClosed }) => isClosed),
    [true, false],
  );
});

test("a hang-up is repeated after a storage failure, and on a new connection without a Join", async () => {
  const { call, clock, sockets, socket } = await joinCall();
  const receipt = call.leave();
  const error = { code: ErrorCode.STORAGE_FAILED, retryAfterMs: 1_000 };
  socket.deliver({ case: "reply", value: { requestId: 2, result: { case: "error", value: error } } });
  await clock.advance(0.99 * second);
  assert.equal(socket.listMessages("leave").length, 1);
  await clock.advance(0.6 * second);
  assert.equal(socket.listMessages("leave").length, 2);

  socket.dispatchEvent(new Event("close"));
  await clock.advance(second);
  assert.ok(sockets[1]);
  sockets[1].dispatchEvent(new Event("open"));
  await clock.advance(0);
  assert.deepEqual(
    sockets[1].messages.map(({ body }) => body.case),
    ["hello", "leave"],
  );
  sockets[1].deliver({
    case: "reply",
    value: { requestId: 1, result: { case: "receipt", value: { isMirrored: true } } },
  });
  assert.equal((await receipt)?.isMirrored, true);
  assert.equal(clock.timers.size, 0);
});

async function startShedJoin() {
  const clock = new VirtualClock();
  const { sockets, WebSocket } = createSocketClass();
  const call = new Client({ ...options, clock, WebSocket }).startJoin("!room:a");
  const socket = await waitUntil("a dial", 5_000, () => sockets[0]);
  await socket.open();
  socket.deliver({ case: "resumeMark", value: { text: "mark" } });
  const shedJoin = async () => {
    socket.deliver({ case: "resumeMark", value: {} });
    socket.deliver({ case: "error", value: { code: ErrorCode.UNAVAILABLE, retryAfterMs: 60_000 } });
    socket.dispatchEvent(new Event("close"));
    await clock.advance(0);
  };
  return { call, clock, sockets, shedJoin };
}

test("a shed join is repeated after its hint", async () => {
  const { call, clock, sockets, shedJoin } = await startShedJoin();
  await shedJoin();
  await clock.advance(59.9 * second);
  assert.deepEqual([call.getState().phase, sockets.length], ["joining", 1]);
  await clock.advance(0.2 * second);
  assert.equal(sockets.length, 2);
});

test("dials have the server's resume mark, even before a snapshot and after a long retry hint", async () => {
  const { clock, sockets } = await startShedJoin();
  sockets[0]?.deliver({ case: "error", value: { code: ErrorCode.UNAVAILABLE, retryAfterMs: 60_000 } });
  sockets[0]?.dispatchEvent(new Event("close"));
  await clock.advance(60.1 * second);
  assert.deepEqual([sockets[0]?.url, sockets[1]?.url], [unmarkedUrl, markedUrl]);
});

test("the dials of a shed join have no resume mark, and are 8.5 s apart", async () => {
  const { clock, sockets, shedJoin } = await startShedJoin();
  await shedJoin();
  await clock.advance(68.4 * second);
  assert.equal(sockets.length, 2);
  await clock.advance(1.6 * second);
  assert.deepEqual(
    sockets.map(({ url }) => url),
    [unmarkedUrl, unmarkedUrl, unmarkedUrl],
  );
});

test("the dials of a shed join back off as first dials do", async (context) => {
  context.mock.method(Math, "random", () => 0.5);
  const { clock, sockets, shedJoin } = await startShedJoin();
  await shedJoin();
  await clock.advance(60.1 * second);
  for (const index of [1, 2]) {
    await clock.advance(7 * second);
    sockets[index]?.dispatchEvent(new Event("close"));
    await clock.advance(second);
  }
  assert.equal(sockets.length, 3);
});

for (const order of ["before", "after"]) {
  test(`a hang-up ${order} a join is shed does not wait for the hint`, async () => {
    const { call, clock, sockets, shedJoin } = await startShedJoin();
    if (order === "after") await shedJoin();
    void call.leave();
    if (order === "before") await shedJoin();
    await clock.advance(second);
    assert.equal(sockets.length, 2);
  });
}

/** Returns the start of each dial in seconds, if each fails after `dialDuration`, or times out. */
async function listFirstDialTimes(context: TestContext, dialDuration: number, fallbackUrls: string[] = []) {
  context.mock.method(Math, "random", () => 0.5);
  const clock = new VirtualClock();
  const startedAt = clock.now;
  const dialTimes: number[] = [];
  const WebSocket = class extends ScriptedSocket {
    constructor() {
      super();
      dialTimes.push((clock.now - startedAt) / second);
      clock.startTimer(dialDuration, () => this.dispatchEvent(new Event("close")));
    }
  } as unknown as new () => Socket;
  const serverUrls = new ServerUrls(options.serverUrl, fallbackUrls);
  new Transport({ ...options, serverUrls, clock, socketConstructor: WebSocket, probeServer: undefined }, idleListener);
  await clock.advance(150 * second);
  return dialTimes;
}

test("first dials that the server ends late back off from the second on, by up to twice their total duration and at most 60 s", async (context) => {
  const dialTimes = await listFirstDialTimes(context, 6 * second);
  assert.deepEqual(dialTimes.map(Math.floor), [0, 6, 24, 48, 78, 114]);
  const overlappingTimes = await listFirstDialTimes(context, 6 * second, ["https://b.example"]);
  assert.deepEqual(overlappingTimes.slice(0, 5), [0, 0.9, 3.9, 6.9, 36.9]);
});

test("first dials that end together do not back off, as when a paused server restarts", async (context) => {
  context.mock.method(Math, "random", () => 0.5);
  const clock = new VirtualClock();
  const { sockets, WebSocket } = createSocketClass();
  const serverUrls = new ServerUrls(options.serverUrl, []);
  new Transport({ ...options, serverUrls, clock, socketConstructor: WebSocket, probeServer: undefined }, idleListener);
  await clock.advance(14.5 * second);
  assert.equal(sockets.length, 2);
  for (const socket of sockets) socket.dispatchEvent(new Event("close"));
  await clock.advance(second);
  assert.equal(sockets.length, 3);
});

test("first dials that time out do not back off, so that a join completes soon after an outage", async (context) => {
  assert.equal((await listFirstDialTimes(context, 60 * second)).length, 18);
});

test("first dials that fail quickly do not back off", async (context) => {
  assert.equal((await listFirstDialTimes(context, 5 * second)).length, 30);
});

test("a hint that is handled during a dial does not delay the dial after that connection", async () => {
  const clock = new VirtualClock();
  const { sockets, WebSocket } = createSocketClass();
  const transport = new Transport(
    {
      ...options,
      serverUrls: new ServerUrls(options.serverUrl),
      clock,
      socketConstructor: WebSocket,
      probeServer: undefined,
    },
    idleListener,
  );
  const socket = await waitUntil("a dial", 5_000, () => sockets[0]);
  transport.delayRedial(60 * second);
  socket.dispatchEvent(new Event("open"));
  socket.dispatchEvent(new Event("close"));
  await clock.advance(second);
  assert.equal(sockets.length, 2);
});

test("a resume is repeated after an internal error, and a suspension ends the call", async () => {
  const { call, clock, sockets, socket } = await joinCall();
  socket.dispatchEvent(new Event("close"));
  await clock.advance(second);
  assert.ok(sockets[1]);
  const { requestId } = await sockets[1].open();
  const error = { code: ErrorCode.INTERNAL, retryAfterMs: 60_000 };
  sockets[1].deliver({ case: "reply", value: { requestId, result: { case: "error", value: error } } });
  await clock.advance(second);
  assert.equal(sockets[1].listMessages("join").length, 2);
  sockets[1].deliver({ case: "error", value: { code: ErrorCode.FORBIDDEN, message: "suspended" } });
  await clock.advance(0);
  assert.deepEqual([call.getState().phase, call.getState().error?.message], ["ended", "suspended"]);
});

test("options beyond their limits are refused by name", () => {
  const WebSocket = ScriptedSocket as unknown as new () => Socket;
  const createClient = (changes: object) =>
    new Client({ ...options, WebSocket, clock: new VirtualClock(), ...changes });
  assert.throws(() => createClient({ serverUrl: "http://a.example" }), /serverUrl/);
  assert.throws(() => createClient({ serverUrl: "http://127.0.0.1.example" }), /serverUrl/);
  assert.throws(() => createClient({ deviceId: "é".repeat(32) + "e" }), /deviceId has 65 bytes/);
  const client = createClient({ deviceId: "é".repeat(32), serverUrl: "http://[::1]:8443/" });
  client.startJoin("!room:a", { applicationData: new Uint8Array(256) }).close();
  assert.throws(() => client.startJoin("!room:a", { applicationData: new Uint8Array(257) }), /257 bytes/);
  assert.throws(() => client.pinIdentity("@user:a", "device", new Uint8Array(31)), /31 bytes/);
});

// The SDK's choice of node and its timeouts, against a scripted server in virtual time.

import assert from "node:assert/strict";
import { test } from "node:test";
import { create, toBinary } from "@bufbuild/protobuf";
import { second, Timer } from "../../src/clock.js";
import { ErrorCode } from "../../src/generated/rollcall/v1/common_pb.js";
import { ServerFrameSchema } from "../../src/generated/rollcall/v1/device_pb.js";
import { Client } from "../../src/index.js";
import { ServerUrls } from "../../src/server-urls.js";
import { SilencePolicy } from "../../src/silence.js";
import { Transport, type TransportOptions } from "../../src/transport.js";
import { createSocketClass, joinCall, options, VirtualClock, welcome } from "../support/scripted-server.js";
import { waitUntil } from "../support/wait.js";

async function startTransport(changes: Partial<TransportOptions>) {
  const clock = new VirtualClock();
  const { sockets, WebSocket: socketConstructor } = createSocketClass();
  const serverUrls = new ServerUrls(options.serverUrl);
  const ignore = () => undefined;
  new Transport(
    { ...options, serverUrls, clock, socketConstructor, probeServer: undefined, ...changes },
    { needsRoster: true, handleConnection: ignore, handleFrame: ignore, handleStatus: ignore, handleSignOut: ignore },
  );
  await clock.advance(0);
  return { clock, sockets };
}

for (const [runtime, probeServer] of [
  ["Node", undefined],
  ["a browser", () => Promise.resolve()],
] as const) {
  test(`in ${runtime}, a first dial to the only URL runs alone for 8.5 s`, async () => {
    const { clock, sockets } = await startTransport({ probeServer });
    await clock.advance(8.4 * second);
    assert.equal(sockets.length, 1);
    await clock.advance(0.2 * second);
    // A browser connects one WebSocket to a host at a time.
    assert.deepEqual(
      sockets.map(({ isClosed }) => isClosed),
      [probeServer !== undefined, false],
    );
  });
}

test("a probe can see a proxy's error page", async () => {
  const modes = new Set<string>();
  const probeServer = (_url: string, _signal: AbortSignal, mode: string) => {
    modes.add(mode);
    return Promise.reject(new Error("unreachable"));
  };
  const { clock, sockets } = await startTransport({ probeServer });
  sockets[0]?.dispatchEvent(new Event("close"));
  await clock.advance(5 * second);
  assert.deepEqual([...modes], ["cors"]);
});

test("a redial avoids the lost node under its own URL", async (context) => {
  context.mock.method(Math, "random", () => 0.5);
  const { clock, sockets, socket } = await joinCall();
  const nodeUrls = ["https://node1.example", "https://node2.example"];
  socket.deliver({ case: "welcome", value: { ...welcome, nodeUrls, ownNodeUrl: "https://node1.example" } });
  await clock.advance(second);
  socket.dispatchEvent(new Event("close"));
  await clock.advance(0.25 * second);
  assert.equal(sockets[1]?.url, "wss://node2.example/v1/device");
});

test("a redial skips a hung node that other calls have moved to the front", async () => {
  const serverUrls = new ServerUrls(options.serverUrl, ["https://b.example"]);
  const { clock, sockets } = await startTransport({ serverUrls });
  serverUrls.avoid("https://b.example");
  await clock.advance(3 * second);
  assert.deepEqual(
    sockets.map(({ url }) => new URL(url).host),
    ["a.example", "b.example"],
  );
});

test("the first dial to a second URL cancels a hung one if its probe is answered, and does not wait for that", async () => {
  for (const isAnswered of [true, false]) {
    const serverUrls = new ServerUrls(options.serverUrl, ["https://a.example:8443"]);
    const probeServer = () => (isAnswered ? Promise.resolve() : Promise.reject(new Error("blocked")));
    const { clock, sockets } = await startTransport({ serverUrls, probeServer });
    await clock.advance(3 * second);
    assert.deepEqual(
      sockets.map(({ isClosed }) => isClosed),
      [isAnswered, false],
    );
  }
});

test("one slow frame delays no failover, and a link that stays slow gets the time for its frames", () => {
  const policy = new SilencePolicy();
  const observeSlowFrame = (now: number) =>
    policy.observeFrame(now, { size: 20_000, writtenAt: now - 9 * second, pace: 0, followsRoster: true });
  observeSlowFrame(10 * second);
  assert.equal(policy.getTimeout(11 * second, false), 5 * second);
  policy.observeReplacement(20 * second);
  for (const now of [30 * second, 55 * second, 80 * second]) {
    observeSlowFrame(now);
    assert.ok(policy.getTimeout(now + second, false) > 18 * second);
  }
  assert.equal(policy.getTimeout(111 * second, false), 5 * second);
});

/** Replaces a silent connection, and sends a snapshot of 20 kB at 2 kB/s, as fragments if its Hello asks for them. */
async function receiveSlowSnapshot(deliveredShare: number) {
  const { call, clock, sockets, socket: first, publicKey } = await joinCall({ fallbackUrls: ["https://b.example"] });
  while (sockets.length === 1) await clock.advance(0.25 * second);
  const socket = sockets[1];
  assert.ok(socket);
  await socket.open();
  const { socket: onlyNodeSocket } = await joinCall();
  const [isOnlyNodeFragmented, isFirstFragmented, sendsFragments] = [onlyNodeSocket, first, socket].map(
    ({ messages }) => messages.some(({ body }) => body.case === "hello" && body.value.acceptsFragments),
  );
  assert.deepEqual([isOnlyNodeFragmented, isFirstFragmented], [false, true]);
  socket.deliver({ case: "welcome", value: { ...welcome, sendsFragments } });
  const member = { handle: 1, userId: options.userId, deviceId: options.deviceId, publicKey };
  const snapshot = { case: "snapshot" as const, value: { members: [member] } };
  if (deliveredShare < 1) socket.deliver(snapshot);
  const members = [{ ...member, applicationData: new Uint8Array(20_000) }];
  const frame = create(ServerFrameSchema, { messages: [{ body: { ...snapshot, value: { members } } }] });
  const encoded = toBinary(ServerFrameSchema, frame);
  for (let start = 0; start < deliveredShare * encoded.length; start += 2_048) {
    await clock.advance(0.9 * second);
    const [fragment, isLastFragment] = [encoded.slice(start, start + 2_048), start + 2_048 >= encoded.length];
    if (sendsFragments) socket.deliverFrame({ fragment, isLastFragment });
    else if (isLastFragment) socket.deliverBytes(encoded);
  }
  await clock.advance(0);
  return { call, clock, sockets };
}

for (const [name, deliveredShare] of Object.entries({ after: 1, during: 0.9 })) {
  test(`a device on a slow link leaves a node within 10 s that hangs ${name} a large frame, and not before`, async () => {
    const { call, clock, sockets } = await receiveSlowSnapshot(deliveredShare);
    assert.equal(sockets.length, 2, "the device has dialled while the frame was arriving");
    const expectedSize = deliveredShare === 1 ? 20_000 : 0;
    await waitUntil("the roster", 5_000, () => call.getRoster()[0]?.applicationData.length === expectedSize);
    await clock.advance(8 * second);
    assert.notEqual(sockets.length, 2, "the device has dialled no other node after 8 s of silence");
  });
}

test("a browser whose probes hang replaces its hung WebSocket within 3 s at first", async () => {
  const { clock, sockets } = await startTransport({ probeServer: () => new Promise(() => undefined) });
  sockets[0]?.dispatchEvent(new Event("open"));
  sockets[0]?.deliver({ case: "welcome", value: {} });
  while (sockets.length === 1) await clock.advance(0.1 * second);
  const listOpenDials = () => sockets.flatMap(({ isClosed }, index) => (index > 0 && !isClosed ? [index] : []));
  for (const index of [1, 2, 3]) {
    assert.deepEqual(listOpenDials(), [index]);
    await clock.advance(3 * second);
  }
});

test("a browser whose probes no longer hang, and fail, opens few WebSockets", async () => {
  let isRefused = false;
  const probeServer = () => (isRefused ? Promise.reject(new Error("refused")) : new Promise<void>(() => undefined));
  const { clock, sockets } = await startTransport({ probeServer });
  sockets[0]?.dispatchEvent(new Event("open"));
  sockets[0]?.deliver({ case: "welcome", value: {} });
  await clock.advance(40 * second);
  isRefused = true;
  await clock.advance(second);
  const earlierCount = sockets.length;
  await clock.advance(50 * second);
  const count = sockets.length - earlierCount;
  assert.ok(count <= 3, `${count} further WebSockets would make Chromium delay the next one`);
});

for (const fault of ["silent", "closed"]) {
  test(`a browser whose probes hang for minutes keeps sending SYNs, after its connection is ${fault}`, async () => {
    const { clock, sockets } = await startTransport({ probeServer: () => new Promise(() => undefined) });
    sockets[0]?.dispatchEvent(new Event("open"));
    sockets[0]?.deliver({ case: "welcome", value: {} });
    if (fault === "closed") sockets[0]?.dispatchEvent(new Event("close"));
    const lifetimes = new Map<unknown, { createdAt: number; closedAt: number }>();
    for (let now = 0; now < 200 * second; now += 0.1 * second) {
      for (const socket of sockets.slice(1).filter(({ isClosed }) => !isClosed))
        lifetimes.set(socket, { createdAt: lifetimes.get(socket)?.createdAt ?? now, closedAt: now });
      await clock.advance(0.1 * second);
    }
    assert.ok(lifetimes.size <= 55, `${lifetimes.size} WebSockets in 200 s`);
    // Chromium delays each WebSocket after the tenth by up to 5 s, and connects one at a time.
    // TCP repeats a SYN after 1, 3 and 7 s.
    for (const delays of [[0], [5], [1, 5], [5, 1]]) {
      const attempts = [...lifetimes.values()]
        .map(({ createdAt, closedAt }, index) => ({
          readyAt: createdAt + (index < 10 ? 0 : (delays[index % delays.length] ?? 0)) * second,
          closedAt,
        }))
        .sort((left, right) => left.readyAt - right.readyAt);
      let busyUntil = 0;
      const synTimes = attempts.flatMap(({ readyAt, closedAt }) => {
        const startedAt = Math.max(readyAt, busyUntil);
        busyUntil = Math.max(busyUntil, closedAt);
        return [0, 1, 3, 7]
          .map((offset) => startedAt + offset * second)
          .filter((time) => time + 0.5 * second <= closedAt);
      });
      for (let returnedAt = 15 * second; returnedAt < 180 * second; returnedAt += 0.1 * second) {
        const delay = (synTimes.find((time) => time >= returnedAt) ?? Infinity) - returnedAt;
        // P6: the grace period of 9 s, less the 5 s in which the device may not reach the server.
        assert.ok(
          delay <= 4 * second,
          `at ${returnedAt / second} s with the delays ${delays.join()}, the next SYN is ${delay / second} s away`,
        );
      }
    }
  });
}

test("a browser whose probes hang replaces its hung first dial", async () => {
  const { clock, sockets } = await startTransport({ probeServer: () => new Promise(() => undefined) });
  await clock.advance(8.6 * second);
  assert.deepEqual(
    sockets.map(({ isClosed }) => isClosed),
    [true, false],
  );
});

/** Returns how long the redials after a silence need, if every probe hangs and each handshake takes `durations.redial`. */
async function measureSlowRedial(durations: { first: number; redial: number; token: number }): Promise<number> {
  let fetchToken = () => Promise.resolve("token");
  const probeServer = () => new Promise<void>(() => undefined);
  const { clock, sockets } = await startTransport({ probeServer, token: () => fetchToken() });
  await clock.advance(durations.first);
  sockets[0]?.dispatchEvent(new Event("open"));
  sockets[0]?.deliver({ case: "welcome", value: {} });
  fetchToken = () => new Promise((resolve) => new Timer(clock, () => resolve("token")).start(durations.token));
  const createdAt: number[] = [];
  for (let step = 0; step < 3_000; step++) {
    await clock.advance(0.01 * second);
    while (createdAt.length < sockets.length - 1) createdAt.push(clock.getTime());
    const now = clock.getTime();
    if (createdAt.some((time, index) => !sockets[index + 1]?.isClosed && now - time >= durations.redial)) {
      return now - Math.min(...createdAt);
    }
  }
  return Infinity;
}

for (const [name, first, redial, token, limit] of [
  ["at a round trip of 0.99 s", 2.97, 2.97, 0, 3],
  ["at a round trip of 0.99 s with TLS 1.2", 3.96, 3.96, 0, 4],
  ["after a slow token function", 0.1, 1.5, 3, 1.6],
  ["on a network that has become slow", 0.1, 3.96, 0, 9.5],
] as const) {
  test(`a browser whose probes hang completes a handshake ${name}`, async () => {
    const duration = await measureSlowRedial({ first: first * second, redial: redial * second, token: token * second });
    assert.ok(duration <= limit * second, `the redials took ${duration / second} s, expected at most ${limit} s`);
  });
}

test("only a distant Firefox keeps a connection to the node that it would dial next", async () => {
  for (const [isFirefox, roundTrip, expectedCount] of [
    [true, 0.9, 3],
    [true, 0.1, 0],
    [false, 0.9, 0],
  ] as const) {
    const hosts: string[] = [];
    const modes: string[] = [];
    const probeServer = (url: string, _signal: AbortSignal, mode: string) => {
      if (mode === "cors") modes.push(mode);
      else hosts.push(new URL(url).host);
      return Promise.resolve();
    };
    const serverUrls = new ServerUrls(options.serverUrl, ["https://b.example", "https://c.example"]);
    const { clock, sockets } = await startTransport({ isFirefox, probeServer, serverUrls });
    sockets[0]?.dispatchEvent(new Event("open"));
    for (let index = 0; index < 25; index++) {
      await clock.advance(2 * second);
      sockets[0]?.deliverFrame({ stamp: { notBeforeUs: BigInt(clock.now - roundTrip * second) } });
    }
    const preconnectedHosts = [...hosts];
    assert.equal(modes.length, isFirefox ? 1 : 0, "only Firefox verifies its probes, and only once");
    sockets[0]?.dispatchEvent(new Event("close"));
    await clock.advance(0.25 * second);
    assert.deepEqual(preconnectedHosts, Array(expectedCount).fill(new URL(sockets[1]?.url ?? "").host));
  }
});

test("a device with several URLs sends its Join in the frame of its Hello", async () => {
  const clock = new VirtualClock();
  const { sockets, WebSocket } = createSocketClass();
  const call = new Client({ ...options, clock, WebSocket, fallbackUrls: ["https://b.example"] }).startJoin("!room:a");
  const frameCounts: number[] = [];
  for (const isWelcomed of [false, true, false]) {
    const socket = await waitUntil("a dial", 5_000, () => sockets.find(({ isClosed }) => !isClosed));
    socket.dispatchEvent(new Event("open"));
    await waitUntil("a Join", 5_000, () => socket.listMessages("join")[0]);
    frameCounts.push(socket.frameCount);
    if (isWelcomed) socket.deliver({ case: "welcome", value: welcome });
    socket.deliver({ case: "error", value: { code: ErrorCode.UNAVAILABLE } });
    socket.dispatchEvent(new Event("close"));
    await clock.advance(1.1 * second);
  }
  call.close();
  assert.deepEqual(frameCounts, [1, 1, 1]);
});

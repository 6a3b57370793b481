// A move to another node at the leader's request, against a scripted server in virtual time.

import assert from "node:assert/strict";
import { test } from "node:test";
import { second } from "../../src/clock.js";
import { ErrorCode } from "../../src/generated/rollcall/v1/common_pb.js";
import { joinCall, options, type ScriptedSocket, welcome } from "../support/scripted-server.js";
import { waitUntil } from "../support/wait.js";

const nodeUrls = ["https://node1.example", "https://node2.example"];
const unavailable = { case: "error", value: { code: ErrorCode.UNAVAILABLE } } as const;

/** Returns once the target has been dialled. `phases` has each phase that the application was told since the join. */
async function requestMove(listedUrls = nodeUrls) {
  const joined = await joinCall();
  const { call, sockets, socket, publicKey } = joined;
  const phases = new Set(["joined"]);
  call.on("state", ({ phase }) => phases.add(phase));
  socket.deliver({ case: "welcome", value: { ...welcome, nodeUrls: listedUrls, ownNodeUrl: listedUrls[0] ?? "" } });
  socket.deliver({ case: "moveRequest", value: {} });
  const target = await waitUntil("a second dial", 5_000, () => sockets[1]);
  const member = { handle: 7, userId: options.userId, deviceId: options.deviceId, publicKey };
  return {
    ...joined,
    target,
    phases,
    deliverRoster: () => target.deliver({ case: "snapshot", value: { members: [member] } }),
  };
}

type Move = Awaited<ReturnType<typeof requestMove>>;
const listTypes = ({ messages }: ScriptedSocket) => messages.map(({ body }) => body.case);

for (const isClosedFirst of [true, false]) {
  test(`a move keeps the phase if the roster comes ${isClosedFirst ? "after" : "before"} the old close`, async () => {
    const { call, clock, sockets, socket, target, phases, deliverRoster } = await requestMove();
    assert.equal(target.url, "wss://node2.example/v1/device");
    socket.deliverFrame({ keys: new Uint8Array(60) });
    await clock.advance(0);
    const { isResume, isMove } = await target.open();
    assert.ok(isResume && isMove);
    assert.equal(listTypes(socket).at(-1), "keyAcknowledgement");

    const peer = { handle: 2, userId: "@peer:a", deviceId: "device", publicKey: new Uint8Array(32).fill(9) };
    socket.deliver({ case: "delta", value: { members: [peer] } });
    await waitUntil("the old connection's delta", 5_000, () => call.getRoster().length === 2);
    if (isClosedFirst) {
      socket.deliver(unavailable);
      socket.dispatchEvent(new Event("close"));
      await clock.advance(second);
      phases.add(call.getState().phase);
    }
    deliverRoster();
    await waitUntil("the target's roster", 5_000, () => call.getRoster().length === 1);
    await clock.advance(2 * second);
    assert.deepEqual([...phases], ["joined"]);
    assert.deepEqual([socket.isClosed, target.isClosed, sockets.length], [true, false, 2]);
    assert.equal(target.listMessages("join").length, 1);
  });
}

test("a move dials the only URL again", async () => {
  assert.equal((await requestMove([])).target.url, "wss://a.example/v1/device");
});

const failures: Record<string, (move: Move) => unknown> = {
  "never opens": () => undefined,
  "does not answer the resume": ({ target }) => target.open(),
  closes: ({ target }) => target.dispatchEvent(new Event("close")),
  "refuses the token": ({ target }) => {
    target.dispatchEvent(new Event("open"));
    target.deliver({ case: "error", value: { code: ErrorCode.TOKEN_EXPIRED } });
  },
  "refuses the resume": async ({ target }) => {
    const { requestId } = await target.open();
    target.deliver({ case: "reply", value: { requestId, result: unavailable } });
    assert.ok(target.isClosed);
  },
  "opens during an update": ({ call, target }) => {
    call.update({ applicationData: Uint8Array.of(1) }).catch(() => undefined);
    target.dispatchEvent(new Event("open"));
    assert.ok(target.isClosed);
  },
};
for (const [name, fail] of Object.entries(failures)) {
  test(`the call keeps its connection if the target ${name}`, async () => {
    const move = await requestMove();
    const { clock, sockets, socket, target, phases } = move;
    await fail(move);
    for (let count = 0; count < 8; count++) {
      socket.deliver({ case: "delta", value: {} });
      await clock.advance(second);
    }
    assert.deepEqual([socket.isClosed, target.isClosed, sockets.length], [false, true, 2]);
    assert.deepEqual([...phases], ["joined"]);
  });
}

test("the move after a failed one dials another node", async () => {
  const { clock, sockets, socket, target } = await requestMove([...nodeUrls, "https://node3.example"]);
  target.dispatchEvent(new Event("close"));
  await clock.advance(second);
  socket.deliver({ case: "moveRequest", value: {} });
  const nextTarget = await waitUntil("a third dial", 5_000, () => sockets[2]);
  assert.deepEqual([target.url, nextTarget.url].sort(), [
    "wss://node2.example/v1/device",
    "wss://node3.example/v1/device",
  ]);
});

test("the loss of the connection ends a move", async () => {
  const { clock, sockets, socket, target } = await requestMove();
  await clock.advance(second);
  socket.dispatchEvent(new Event("close"));
  await clock.advance(0.25 * second);
  assert.deepEqual([target.isClosed, sockets.length], [true, 3]);
});

test("a silence ends a move whose dial hangs", async () => {
  const { clock, socket, target } = await requestMove();
  socket.deliverFrame({ heartbeatIntervalMs: 1_000 });
  await clock.advance(1.5 * second);
  assert.ok(target.isClosed);
});

test("the target of a move keeps the lease while no connection delivers a frame", async () => {
  const { clock, target } = await requestMove();
  await target.open();
  await clock.advance(20 * second);
  assert.deepEqual([target.isClosed, target.listMessages("keepAlive").length], [false, 5]);
});

test("a hang-up follows the resume of a move at once", async () => {
  const { call, target } = await requestMove();
  await target.open();
  call.leave().catch(() => undefined);
  assert.deepEqual(listTypes(target), ["hello", "join", "leave"]);
});

test("an update that the old connection has not answered is repeated after the move", async () => {
  const { call, socket, target, deliverRoster } = await requestMove();
  await target.open();
  call.update({ applicationData: Uint8Array.of(1) }).catch(() => undefined);
  socket.deliver(unavailable);
  deliverRoster();
  await waitUntil("an Update", 5_000, () => target.listMessages("update")[0]);
});

test("the call resumes at once if the server accepts the resume of an abandoned move", async () => {
  const { call, clock, sockets, socket, target, publicKey } = await requestMove();
  await target.open();
  for (let count = 0; count < 7; count++) {
    socket.deliver({ case: "delta", value: {} });
    await clock.advance(second);
  }
  assert.ok(target.isClosed);
  socket.deliver(unavailable);
  socket.dispatchEvent(new Event("close"));
  await clock.advance(0.25 * second);
  const resume = await sockets[2]?.open();
  assert.deepEqual([resume?.isResume, resume?.isMove, resume?.publicKey], [true, false, publicKey]);
  assert.notEqual(call.getState().phase, "ended");
});

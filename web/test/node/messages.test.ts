// Trusted names, sealed messages and a transfer, against real servers.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { WebSocket } from "ws";
import {
  type Call,
  Client,
  createServices,
  ErrorCode,
  JoinRule,
  MemberKind,
  type SendOptions,
} from "../../src/index.js";
import { Cluster } from "../support/cluster.js";
import { waitUntil } from "../support/wait.js";

const cluster = await Cluster.start({ serverCount: 2 });
const { rooms } = createServices({ serverUrl: cluster.getServer(0).url, token: cluster.getServer(0).token });
const calls: Call[] = [];

after(() => {
  for (const call of calls) call.close();
  return cluster.stop();
});

async function joinCall(roomId: string, serverIndex: number, user: string, ...tokenFlags: string[]) {
  const serverUrl = cluster.getServer(serverIndex).url;
  const token = (await cluster.runRollcall(serverIndex, "token", user, ...tokenFlags)).trim();
  const client = new Client({ serverUrl, token, deviceId: user, WebSocket });
  const call = await client.join(roomId, { prefersSummary: true }, AbortSignal.timeout(10_000));
  calls.push(call);
  const received: string[] = [];
  call.on("message", ({ sender, data, isForModerators }) =>
    received.push(`${sender.name}: ${new TextDecoder().decode(data)} ${isForModerators}`),
  );
  const send = async (text: string, to: SendOptions["to"]) =>
    (await call.sendMessage(new TextEncoder().encode(text), { to })).map(
      ({ member, status }) => `${member?.deviceId} ${status}`,
    );
  return {
    client,
    call,
    userId: call.getMember(call.getMembershipId() ?? "")?.userId ?? "",
    id: call.getMembershipId() ?? "",
    received,
    send,
    ...createServices({ serverUrl, token }),
  };
}

const waitForSize = (memberCount: number, ...members: { call: Call }[]) =>
  waitUntil("the whole count", 20_000, () =>
    members.every(({ call }) => call.getRosterSize().memberCount === memberCount),
  );

test("a summary shows a recorder, and messages follow a transfer", async () => {
  const { roomId } = await rooms.createRoom({ joinRule: JoinRule.PUBLIC });
  const resident = await joinCall(roomId, 1, "zoe", "--name=Zoë Adler");
  assert.deepEqual(await resident.send("nobody", "moderators"), []);
  const chair = await joinCall(roomId, 0, "alice", "--name=The Mayor");
  const recorder = await joinCall(roomId, 0, "archive", "--kind=recorder");
  await waitForSize(3, resident, chair, recorder);
  assert.deepEqual(
    resident.call
      .getRoster()
      .map(({ name, kind }) => `${name} ${MemberKind[kind]}`)
      .sort(),
    [" RECORDER", "The Mayor PERSON", "Zoë Adler PERSON"],
  );
  const [found] = (await chair.call.queryRoster({ search: "ADLER" })).members;
  assert.equal(found?.id, resident.id);

  assert.deepEqual(await resident.send("question", "moderators"), ["alice delivered"]);
  assert.deepEqual(await chair.send("answer", [resident.id, "0".repeat(64)]), ["zoe delivered", "undefined absent"]);
  await cluster.runRollcall(1, "message", roomId, "from Go", "--as=go");
  await assert.rejects(chair.send("x".repeat(1025), "moderators"), RangeError);
  await assert.rejects(chair.send("", []), RangeError);
  chair.client.pinIdentity(recorder.userId, "archive", new Uint8Array(32));
  assert.deepEqual(await chair.send("pinned", [recorder.id]), ["archive rejected"]);

  await resident.rooms.joinRoom({ roomId });
  await waitUntil("the transfer", 20_000, () =>
    rooms.transferRoom({ roomId, userId: resident.userId }).then(
      () => true,
      () => false,
    ),
  );
  await waitUntil("the new owner", 20_000, () => resident.call.getRoom()?.owner === resident.userId);
  await resident.rooms.setPowerLevel({ roomId, userId: chair.userId, level: 0n });
  await waitUntil("the demotion", 20_000, () => chair.call.getRoom()?.ownLevel === 0);
  assert.deepEqual(await recorder.send("later", "moderators"), ["zoe delivered"]);
  assert.deepEqual(chair.received, ["Zoë Adler: question true", ": from Go true"]);
  assert.deepEqual(resident.received, ["The Mayor: answer false", ": later true"]);
});

test("each message of a flood is delivered once or refused", async () => {
  const { roomId } = await rooms.createRoom({ joinRule: JoinRule.PUBLIC });
  const [chair, resident] = [await joinCall(roomId, 0, "alice"), await joinCall(roomId, 1, "zoe")];
  await waitForSize(2, resident, chair);
  const outcomes = await Promise.allSettled(
    Array.from({ length: 200 }, (_, index) => resident.send(`${index}`, "moderators")),
  );
  const delivered = outcomes.flatMap((outcome, index) => {
    if (outcome.status === "fulfilled") return `: ${index} true`;
    assert.equal((outcome.reason as { code: ErrorCode }).code, ErrorCode.RATE_LIMITED);
    return [];
  });
  assert.ok(delivered.length >= 20 && delivered.length < outcomes.length);
  assert.deepEqual(chair.received.sort(), delivered.sort());
});

// A lobby's roster, against scripted answers in virtual time.

import assert from "node:assert/strict";
import { test } from "node:test";
import { create, type MessageInitShape } from "@bufbuild/protobuf";
import type { Connection, MessageBody } from "../../src/connection.js";
import { type LobbyRoster, LobbyRosterSchema } from "../../src/generated/rollcall/v1/device_pb.js";
import { LobbyRoom } from "../../src/lobby-room.js";
import type { Device } from "../../src/session.js";
import { options, VirtualClock } from "../support/scripted-server.js";
import { waitUntil } from "../support/wait.js";

const createMember = (handle: number) => ({
  handle,
  userId: `@user${handle}:a`,
  deviceId: "device",
  publicKey: new Uint8Array(32).fill(handle),
});

function openRoom() {
  const clock = new VirtualClock();
  const requests: { requestId: number; counter: bigint | undefined }[] = [];
  const send = (body: MessageBody, requestId: number) =>
    body.case === "lobbyRequest" && requests.push({ requestId, counter: body.value.version?.counter });
  const room = new LobbyRoom({ ...options, clock } as unknown as Device, "!room:a", true, () => undefined);
  const connect = () => room.start({ send } as unknown as Connection);
  const answerRequest = (counter: bigint, fields: Exclude<MessageInitShape<typeof LobbyRosterSchema>, LobbyRoster>) => {
    const roster = create(LobbyRosterSchema, { hasNames: true, ...fields });
    const version = { $typeName: "rollcall.v1.RosterVersion", replicaId: 1n, counter } as const;
    room.handleRoster(
      { ...roster, requestId: requests.at(-1)?.requestId ?? 0, isKnown: true, version },
      { writtenAt: clock.now, convertTime: Number },
    );
  };
  connect();
  return { room, clock, requests, connect, answerRequest };
}

// P4: the first key would go to a member that has left, under a confirmation that follows its leave.
test("a difference applies only to the roster that its request names", async () => {
  const { room, clock, requests, connect, answerRequest } = openRoom();
  answerRequest(1n, { isComplete: true, members: [createMember(1)], memberCount: 1 });
  await room.prepared.promise;
  await clock.advance(2_000_000);
  answerRequest(2n, { members: [createMember(2)], memberCount: 2 });
  // The next connection opens while that answer's IDs are being computed.
  connect();
  await waitUntil("the next request", 5_000, () => requests[2]);
  // Member 2 has left, and member 3 has joined. A difference from counter 1 does not mention member 2.
  const removedHandles = requests[2]?.counter === 2n ? [2] : [];
  answerRequest(3n, { members: [createMember(3)], removedHandles, memberCount: 2 });
  const listUsers = () => room.getPreview().members.map(({ userId }) => userId);
  await waitUntil("the last answer", 5_000, () => listUsers().includes("@user3:a"));
  assert.deepEqual(listUsers(), ["@user1:a", "@user3:a"]);
  room.stop();
});

test("a lobby lists a call of the greatest size", async () => {
  const { room, answerRequest } = openRoom();
  const members = Array.from({ length: 24_000 }, (_, index) => ({ ...createMember(9), handle: index + 1 }));
  // Without names, members of one public key share one agreement.
  answerRequest(1n, { hasNames: false, members });
  assert.equal((await room.prepared.promise).isKnown, true);
  room.stop();
});

test("a preview has an error while its next answer is overdue", async () => {
  const { room, clock, answerRequest } = openRoom();
  answerRequest(1n, { isComplete: true });
  await room.prepared.promise;
  await clock.advance(3_900_000);
  assert.equal(room.getPreview().error, undefined);
  await clock.advance(100_000);
  assert.match(String(room.getPreview().error), /out of date/);
  answerRequest(2n, {});
  await waitUntil("a current preview", 5_000, () => !room.getPreview().error);
  room.stop();
});

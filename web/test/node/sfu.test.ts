// SFU tickets and the rosters for an SFU, against real servers.

import assert from "node:assert/strict";
import { createPublicKey, verify } from "node:crypto";
import { after, test } from "node:test";
import { WebSocket } from "ws";
import {
  type Call,
  Client,
  createServices,
  decodeMembershipId,
  encodeMembershipId,
  ErrorCode,
  followRosters,
  JoinRule,
  LeaveReason,
  type RosterEvent,
} from "../../src/index.js";
import { Cluster } from "../support/cluster.js";

const cluster = await Cluster.start({ serverCount: 2 });
const sfuServer = cluster.getServer(0);
const { rooms } = createServices({ serverUrl: sfuServer.url, token: sfuServer.token });
const services = createServices({ serverUrl: sfuServer.url, token: sfuServer.admin_token });
const sfuUrl = "https://sfu.example.test";
const calls: Call[] = [];

after(() => {
  for (const call of calls) call.close();
  return cluster.stop();
});

async function startJoin(roomId: string, user: string): Promise<Call> {
  const token = await cluster.issueToken(1, user);
  const call = new Client({ serverUrl: cluster.getServer(1).url, token, deviceId: "node", WebSocket }).startJoin(
    roomId,
  );
  calls.push(call);
  return call;
}

test("a ticket is a JWT under the key that the directory lists", { timeout: 60_000 }, async () => {
  const { roomId } = await rooms.createRoom({ joinRule: JoinRule.PUBLIC });
  await rooms.setRoomSetting({ roomId, name: "sfu_url", value: `${sfuUrl}/` });
  const call = await startJoin(roomId, "anna");
  const { ticket, ...rest } = await call.getSfuTicket();
  assert.deepEqual(rest, { sfuUrl, membershipId: call.getMembershipId(), maySend: true });

  const [header = "", payload = "", signature = ""] = ticket.split(".");
  const decodeJson = (text: string) => JSON.parse(Buffer.from(text, "base64url").toString()) as Record<string, unknown>;
  const { iat, exp, ...claims } = decodeJson(payload);
  const iss = cluster.getServer(1).name;
  assert.deepEqual(decodeJson(header), { alg: "EdDSA", typ: "rollcall-sfu+jwt" });
  assert.equal(Number(exp) - Number(iat), 60);
  assert.deepEqual(claims, {
    ...{ iss, sub: `@anna:${iss}`, aud: [sfuUrl], room: roomId, membership: call.getMembershipId() },
    ...{ device: "node", kind: "person", may_send: true },
  });
  const directory = new TextDecoder().decode((await services.admin.getDirectory({})).directory);
  const [, currentKey = ""] = /\bcurrent_key = ['"](.+)['"]/.exec(directory.slice(directory.indexOf(iss))) ?? [];
  const x = Buffer.from(currentKey, "base64").toString("base64url");
  const key = createPublicKey({ format: "jwk", key: { kty: "OKP", crv: "Ed25519", x } });
  assert.ok(verify(null, Buffer.from(`${header}.${payload}`), key, Buffer.from(signature, "base64url")));
});

test("a ticket needs an audience and a membership, and waits for its server", { timeout: 60_000 }, async () => {
  const { roomId } = await rooms.createRoom({ joinRule: JoinRule.PUBLIC });
  const call = await startJoin(roomId, "bert");
  await assert.rejects(call.getSfuTicket(), { code: ErrorCode.NOT_FOUND, message: /sfu_url/ });
  const restart = cluster.restartServer(1);
  assert.equal((await call.getSfuTicket({ sfuUrl })).sfuUrl, sfuUrl);
  await restart;
  await call.leave();
  await assert.rejects(call.getSfuTicket({ sfuUrl }));
});

test("followRosters continues with a snapshot after a restart", { timeout: 60_000 }, async () => {
  const { roomId } = await rooms.createRoom({ joinRule: JoinRule.PUBLIC });
  const events = followRosters(services, { roomIds: [roomId] });
  async function readEvent(type: RosterEvent["type"]): Promise<string[]> {
    let event = (await events.next()).value;
    while (event.type !== type) event = (await events.next()).value;
    return "changes" in event ? event.changes.map((change) => decodeMembershipId(change.membershipId)) : [];
  }
  assert.deepEqual(await readEvent("snapshot"), []);
  const [leaver, membershipIds] = [await startJoin(roomId, "carl"), await readEvent("changes")];
  assert.deepEqual(membershipIds, [leaver.getMembershipId()]);
  await leaver.waitJoined();
  const restart = cluster.restartServer(0);
  await readEvent("interruption");
  await restart;
  if ((await readEvent("snapshot")).length === 0) await readEvent("changes"); // The member was still absent.
  await leaver.leave();
  assert.deepEqual(await readEvent("changes"), membershipIds);
  const { states } = await services.admin.getMembershipStates({
    roomId,
    membershipIds: membershipIds.map(encodeMembershipId),
  });
  assert.equal(states[0]?.leaveReason, LeaveReason.HANG_UP);
  await events.return(undefined as never);
});

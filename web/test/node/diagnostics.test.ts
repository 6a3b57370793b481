// The causes of missing media, and the operator's view and control, against real servers.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { WebSocket } from "ws";
import {
  type Call,
  type Cause,
  Client,
  createServices,
  DenialCause,
  FindingCause,
  JoinRule,
  RemovedError,
} from "../../src/index.js";
import { Cluster } from "../support/cluster.js";
import { ReverseProxy } from "../support/proxy.js";
import { waitUntil } from "../support/wait.js";

const [timeoutMs, testOptions] = [30_000, { timeout: 120_000 }];
const cluster = await Cluster.start({ serverCount: 3 });
const home = cluster.getServer(0);
const { rooms } = createServices({ serverUrl: home.url, token: home.token });
const { admin } = createServices({ serverUrl: home.url, token: home.admin_token });
const calls: Call[] = [];

after(() => {
  for (const call of calls) call.close();
  return cluster.stop();
});

async function joinCall(roomId: string, serverIndex: number, user: string, serverUrl?: string) {
  const { url, name } = cluster.getServer(serverIndex);
  const token = await cluster.issueToken(serverIndex, user);
  const client = new Client({ serverUrl: serverUrl ?? url, token, deviceId: "node", WebSocket });
  const call = await client.join(roomId, { isSender: true });
  calls.push(call);
  return { client, call, userId: `@${user}:${name}` };
}

function waitForCause(call: Call, userId: string, expected: Cause | undefined) {
  return waitUntil(`the cause ${expected} for ${userId}`, timeoutMs, () =>
    call.getDiagnostics().senders.some(({ member, cause }) => member.userId === userId && cause === expected),
  );
}

function waitForFindings(roomId: string, ...expected: FindingCause[]) {
  return waitUntil(`the findings ${expected.join()}`, timeoutMs, async () => {
    const { findings } = await admin.diagnoseCall({ roomId });
    return findings.map(({ cause }) => cause).join() === expected.join() && findings;
  });
}

const listWithheld = (call: Call) => call.getDiagnostics().withheld.map(({ member, cause }) => [member.userId, cause]);

test("a stale pin and the stage are named, and the operator's removal is final", testOptions, async () => {
  const { roomId } = await rooms.createRoom({ joinRule: JoinRule.PUBLIC });
  const ann = await joinCall(roomId, 0, "ann");
  ann.client.pinIdentity(`@bob:${cluster.getServer(1).name}`, "node", new Uint8Array(32).fill(1));
  const bob = await joinCall(roomId, 1, "bob");
  await waitForCause(ann.call, bob.userId, "pin-mismatch");
  await waitForCause(bob.call, ann.userId, "missing-key");
  assert.deepEqual(listWithheld(ann.call), [[bob.userId, "pin-mismatch"]]);
  const findings = await waitForFindings(roomId, FindingCause.STALE_PIN);
  assert.deepEqual(findings && [findings[0]?.subject, findings[0]?.userIds], [bob.userId, [ann.userId]]);

  ann.client.unpinIdentity(bob.userId, "node");
  await waitForCause(bob.call, ann.userId, undefined);
  await waitForFindings(roomId);
  assert.equal(ann.call.getDiagnostics().sendCause, undefined);
  ann.call.stopSpeaking();
  assert.equal(ann.call.getDiagnostics().sendCause, "not-speaking");
  await ann.call.update({ isSender: false });
  await waitUntil("a listener", timeoutMs, () => ann.call.getDiagnostics().sendCause === "listener");
  await rooms.setRoomSetting({ roomId, name: "send_level", value: "50" });
  await waitUntil("no right to send", timeoutMs, () => bob.call.getDiagnostics().sendCause === "not-permitted");

  await admin.removeLocalMember({ roomId, userId: ann.userId });
  await waitUntil("the end of the call", timeoutMs, () => ann.call.getState().phase === "ended");
  const { error } = ann.call.getState();
  assert.equal(error instanceof RemovedError && error.denial?.cause, DenialCause.REMOVED_BY_OPERATOR);
});

test("a silent device, its missing key and a lost server are named", testOptions, async (context) => {
  const { roomId } = await rooms.createRoom({ joinRule: JoinRule.PUBLIC });
  const proxy = await ReverseProxy.start(home.url);
  context.after(() => proxy.stop());
  const [ann, silent] = [await joinCall(roomId, 0, "ann"), await joinCall(roomId, 0, "sam", proxy.mapUrl(home.url))];
  const remote = await joinCall(roomId, 2, "rita");
  await waitForCause(ann.call, remote.userId, undefined);
  proxy.isHung = true;
  cluster.killServer(2);
  const joiner = await joinCall(roomId, 0, "joiner");
  await waitForCause(joiner.call, silent.userId, "missing-key");
  await waitForCause(ann.call, remote.userId, "server-unconfirmed");
  assert.deepEqual(listWithheld(ann.call), [[remote.userId, "server-unconfirmed"]]);
  await waitUntil("a muted device", timeoutMs, () => silent.call.getDiagnostics().sendCause === "disconnected");
  await waitForCause(silent.call, ann.userId, "disconnected");
});

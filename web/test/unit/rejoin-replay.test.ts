import assert from "node:assert/strict";
import { test } from "node:test";
import { concatBytes } from "../../src/bytes.js";
import { computeMembershipId, exportPublicKey } from "../../src/identity.js";
import { LeaveReason } from "../../src/index.js";
import { encryptBundle } from "../../src/keyring/bundle.js";
import { KeyRing, type MemberEntry } from "../../src/keyring/key-ring.js";
import { joinCall, options } from "../support/scripted-server.js";
import { waitUntil } from "../support/wait.js";

// The sender gives both memberships the same ratchet step, as it may within 1 s.
test("a rejoin keeps the replay windows", async (context) => {
  const { call, clock, socket } = await joinCall();
  context.after(() => call.close());
  const roomId = "!room:a";
  const keyPair = (await crypto.subtle.generateKey("X25519", false, ["deriveBits"])) as CryptoKeyPair;
  const peer = { handle: 2, userId: "@peer:b", deviceId: "device", publicKey: await exportPublicKey(keyPair) };
  const sender = await computeMembershipId(roomId, peer);
  const drawRandomBytes = (size: number) => new Uint8Array(size);
  const ring = new KeyRing({
    roomId,
    id: sender,
    privateKey: keyPair.privateKey,
    getTime: clock.getTime,
    drawRandomBytes,
  });
  const createUpdate = (entry: Pick<MemberEntry, "id" | "handle" | "publicKey">) => ({
    writtenAt: clock.now,
    removals: [],
    members: [{ ...entry, origin: 0, isSender: true, isBlocked: false }],
    confirmations: [{ origin: 0, confirmedAt: clock.now, linkEpoch: 0 }],
  });
  ring.applySnapshot(createUpdate({ ...peer, id: sender }));

  async function deliverKey(joinIndex: number): Promise<Uint8Array> {
    const { body } = await waitUntil("a Join", 5_000, () => socket.listMessages("join")[joinIndex]);
    assert.equal(body.case, "join");
    const own = {
      handle: joinIndex + 3,
      userId: options.userId,
      deviceId: options.deviceId,
      publicKey: body.value.publicKey,
    };
    ring.applyDelta(createUpdate({ ...own, id: await computeMembershipId(roomId, own) }));
    const [bundle] = await Promise.all(ring.poll().bundles.map(encryptBundle));
    assert.ok(bundle);
    const header = new DataView(new ArrayBuffer(12));
    header.setUint32(0, peer.handle);
    header.setBigUint64(4, bundle.keyIndex);
    socket.deliver({ case: "snapshot", value: { members: [own, { ...peer, isSender: true }] } });
    socket.deliverFrame({
      keys: concatBytes(new Uint8Array(header.buffer), bundle.ciphertexts),
      acknowledgeKeys: true,
    });
    await waitUntil("the key's installation", 5_000, () => socket.listMessages("keyAcknowledgement")[joinIndex]);
    return own.publicKey;
  }

  const publicKey = await deliverKey(0);
  const data = await ring.encrypt(new Uint8Array(1));
  await call.decrypt({ sender, data });
  socket.deliver({ case: "membershipEnded", value: { reason: LeaveReason.LEASE_EXPIRED, publicKey } });
  await deliverKey(1);
  await assert.rejects(call.decrypt({ sender, data }), { code: "replay" });
});

import assert from "node:assert/strict";
import { test } from "node:test";
import {
  computeSafetyCode,
  exportPublicKey,
  generateIdentityKey,
  signMembership,
  verifyMembership,
} from "../../src/identity.js";

const [firstId, secondId] = ["01".padEnd(64, "0"), "02".padEnd(64, "0")];

test("the safety code matches the example of the protocol document, in any order", async () => {
  assert.equal(await computeSafetyCode([secondId, firstId]), "45891 07795 17447 61024 65943 44053");
});

test("an identity signature is valid for its own membership only", async () => {
  const identityKey = await generateIdentityKey();
  const publicKey = await exportPublicKey(identityKey);
  const signature = await signMembership(identityKey, firstId);
  assert.equal(await verifyMembership(publicKey, signature, firstId), true);
  assert.equal(await verifyMembership(publicKey, signature, secondId), false);
  assert.equal(await verifyMembership(publicKey.subarray(1), signature, firstId), false);
});

// Membership IDs, identity signatures and the safety code.

import { type Bytes, concatBytes, decodeHex, decodeInteger, encodeHex, encodeText, ScratchBuffer } from "./bytes.js";

/** One stay of one device in one call: 32 bytes as 64 lowercase hexadecimal digits. */
export type MembershipId = string;

export const decodeMembershipId: (bytes: Uint8Array) => MembershipId = encodeHex;
export const encodeMembershipId: (id: MembershipId) => Bytes = decodeHex;

const membershipIdLabel = encodeText("rollcall.v1 membership id");
const signatureLabel = encodeText("rollcall.v1 membership");
const safetyCodeLabel = encodeText("rollcall.v1 safety code");
const senderCodeLabel = encodeText("rollcall.v1 sender code");
const scratch = new ScratchBuffer();

/** Returns an Ed25519 key pair. A browser can store it in IndexedDB without `isExtractable`. */
export function generateIdentityKey(isExtractable = false): Promise<CryptoKeyPair> {
  return crypto.subtle.generateKey("Ed25519", isExtractable, ["sign", "verify"]);
}

export async function exportPublicKey(keyPair: CryptoKeyPair): Promise<Bytes> {
  return new Uint8Array(await crypto.subtle.exportKey("raw", keyPair.publicKey));
}

export async function computeMembershipId(
  roomId: string,
  { userId, deviceId, publicKey }: { userId: string; deviceId: string; publicKey: Uint8Array },
): Promise<MembershipId> {
  scratch.appendBytes(membershipIdLabel).appendField(roomId).appendField(userId).appendField(deviceId);
  return encodeHex(await computeDigest(scratch.appendField(publicKey).takeBytes()));
}

/** The X25519 key pair of one membership. */
export interface MembershipKey {
  readonly id: MembershipId;
  readonly publicKey: Bytes;
  readonly privateKey: CryptoKey;
}

export async function createMembershipKey(
  roomId: string,
  { userId, deviceId }: { userId: string; deviceId: string },
): Promise<MembershipKey> {
  const keyPair = (await crypto.subtle.generateKey("X25519", false, ["deriveKey", "deriveBits"])) as CryptoKeyPair;
  const publicKey = await exportPublicKey(keyPair);
  const id = await computeMembershipId(roomId, { userId, deviceId, publicKey });
  return { id, publicKey, privateKey: keyPair.privateKey };
}

export async function signMembership(identityKey: CryptoKeyPair, id: MembershipId): Promise<Bytes> {
  return new Uint8Array(await crypto.subtle.sign("Ed25519", identityKey.privateKey, createSignedMessage(id)));
}

export async function verifyMembership(
  publicKey: Uint8Array,
  signature: Uint8Array,
  id: MembershipId,
): Promise<boolean> {
  try {
    const key = await crypto.subtle.importKey("raw", publicKey.slice(), "Ed25519", false, ["verify"]);
    return await crypto.subtle.verify("Ed25519", key, signature.slice(), createSignedMessage(id));
  } catch {
    return false; // The key is malformed.
  }
}

export const computeSafetyCode = (ids: MembershipId[]): Promise<string> => computeCode(safetyCodeLabel, ids);
export const computeSenderCode = (ids: MembershipId[]): Promise<string> => computeCode(senderCodeLabel, ids);

/** It is empty without `ids`. */
async function computeCode(label: Bytes, ids: MembershipId[]): Promise<string> {
  if (ids.length === 0) return "";
  const digest = await computeDigest(concatBytes(label, decodeHex(ids.toSorted().join(""))));
  const groups = Array.from({ length: 6 }, (_, index) => decodeInteger(digest.subarray(5 * index, 5 * index + 5)));
  return groups.map((group) => String(group % 100_000n).padStart(5, "0")).join(" ");
}

function createSignedMessage(id: MembershipId): Bytes {
  return concatBytes(signatureLabel, decodeHex(id));
}

async function computeDigest(data: Bytes): Promise<Bytes> {
  return new Uint8Array(await crypto.subtle.digest("SHA-256", data));
}

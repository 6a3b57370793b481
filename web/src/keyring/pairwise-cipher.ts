// The cryptography between two memberships. It is a function of plain data, so any thread can run any job.

import { type Bytes, concatBytes, decodeHex, encodeText, ScratchBuffer } from "../bytes.js";
import { createHkdfParameters } from "../sframe.js";

const label = encodeText("rollcall.v1 pairwise key");
const keySize = 16;
const scratch = new ScratchBuffer();

/** The own membership's side of every pairwise channel. */
export interface LocalKey {
  readonly roomId: string;
  readonly id: string;
  readonly privateKey: CryptoKey;
}

/** The encryption of an own media key, or the decryption of one of the peer's. */
export interface KeyOperation {
  readonly method: "encrypt" | "decrypt";
  readonly index: bigint;
  readonly input: Bytes;
}

/** The work for one peer. */
export interface PairwiseJob {
  readonly peerId: string;
  readonly publicKey: Bytes;
  /** The pairwise keys from an earlier result, if any. They save the key agreement. */
  readonly keys: Bytes | undefined;
  readonly operations: readonly KeyOperation[];
}

export interface PairwiseResult {
  /** The key for sending and then the one for receiving. Empty if the peer's public key is unusable. */
  readonly keys: Bytes;
  /** One for each operation. Undefined without keys, or if a ciphertext does not authenticate. */
  readonly outputs: readonly (Bytes | undefined)[];
}

export interface PairwiseBatch {
  readonly local: LocalKey;
  readonly jobs: readonly PairwiseJob[];
}

export function runPairwiseBatch({ local, jobs }: PairwiseBatch): Promise<PairwiseResult[]> {
  const infoPrefix = scratch.appendBytes(label).appendField(local.roomId).takeBytes().slice();
  const ownId = decodeHex(local.id);

  const deriveKeys = async ({ peerId, publicKey }: PairwiseJob): Promise<Bytes> => {
    const { subtle } = crypto;
    const algorithm = { name: "X25519", public: await subtle.importKey("raw", publicKey, "X25519", true, []) };
    // WebCrypto refuses an all-zero shared secret.
    const secret = await subtle.deriveKey(algorithm, local.privateKey, "HKDF", false, ["deriveBits"]);
    const expandSecret = async (senderId: Bytes, recipientId: Bytes) => {
      const info = scratch.appendBytes(infoPrefix).appendBytes(senderId).appendBytes(recipientId).takeBytes();
      return new Uint8Array(await subtle.deriveBits(createHkdfParameters("SHA-256", info), secret, 8 * keySize));
    };
    const otherId = decodeHex(peerId);
    return concatBytes(await expandSecret(ownId, otherId), await expandSecret(otherId, ownId));
  };

  return Promise.all(
    jobs.map(async (job) => {
      const keys = job.keys ?? (await deriveKeys(job).catch(() => new Uint8Array()));
      return { keys, outputs: await Promise.all(job.operations.map((operation) => runOperation(keys, operation))) };
    }),
  );
}

async function runOperation(keys: Bytes, { method, index, input }: KeyOperation): Promise<Bytes | undefined> {
  try {
    const keyBytes = method === "encrypt" ? keys.subarray(0, keySize) : keys.subarray(keySize);
    const key = await crypto.subtle.importKey("raw", keyBytes, "AES-GCM", false, [method]);
    const iv = scratch.appendUint16(0).appendUint16(0).appendUint64(index).takeBytes().slice();
    return new Uint8Array(await crypto.subtle[method]({ name: "AES-GCM", iv }, key, input));
  } catch {
    return undefined;
  }
}

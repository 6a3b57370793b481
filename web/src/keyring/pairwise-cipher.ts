// The cryptography between two memberships. It is a function of plain data, so any thread can run any job.

import { type Bytes, concatBytes, decodeHex, encodeText, ScratchBuffer } from "../bytes.js";
import { createHkdfParameters } from "../sframe.js";
import { seedSize } from "./buckets.js";
import type { RecordKind } from "./key-records.js";
import { getGeneration, secretSize } from "./media-key.js";

const label = encodeText("rollcall.v1 pairwise key");
const seedLabel = encodeText("rollcall.v1 seed");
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
  /** The default is "plain". The decryption of each kind gives a media key. */
  readonly kind?: RecordKind;
  readonly index: bigint;
  readonly input: Bytes;
}

/** The bucket key that the peer has given this device, and the index of the record that set or erased it. */
export interface ReceivedBucket {
  readonly key: Bytes | undefined;
  readonly index: bigint;
  /** Opens a record that the enrolment of `index` has overtaken, as it can after the loss of a node. */
  readonly previousKey?: Bytes | undefined;
}

/** The work for one peer. */
export interface PairwiseJob {
  /** Undefined in a lobby without names. The job then has no operation, and computes only `sharedSecret`. */
  readonly peerId: string | undefined;
  readonly publicKey: Bytes;
  /** From an earlier result, if any. */
  readonly sharedSecret?: Bytes | undefined;
  /** The pairwise keys from an earlier result, if any. They save the key agreement. */
  readonly keys: Bytes | undefined;
  readonly bucket: ReceivedBucket | undefined;
  readonly operations: readonly KeyOperation[];
}

export interface PairwiseResult {
  /** The key for sending and then the one for receiving. Empty if the peer's public key is unusable. */
  readonly keys: Bytes | undefined;
  /** The result of X25519 for a job without `peerId`, unless the public key is unusable. */
  readonly sharedSecret?: Bytes | undefined;
  readonly bucket: ReceivedBucket | undefined;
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

  const { subtle } = crypto;
  // WebCrypto refuses an all-zero shared secret.
  const createAlgorithm = async ({ publicKey }: PairwiseJob) => ({
    name: "X25519",
    public: await subtle.importKey("raw", publicKey, "X25519", true, []),
  });
  const computeSharedSecret = async (job: PairwiseJob) =>
    new Uint8Array(await subtle.deriveBits(await createAlgorithm(job), local.privateKey, 256));

  const deriveKeys = async (peerId: string, job: PairwiseJob): Promise<Bytes> => {
    const secret = job.sharedSecret
      ? await subtle.importKey("raw", job.sharedSecret, "HKDF", false, ["deriveBits"])
      : await subtle.deriveKey(await createAlgorithm(job), local.privateKey, "HKDF", false, ["deriveBits"]);
    const expandSecret = async (senderId: Bytes, recipientId: Bytes) => {
      const info = scratch.appendBytes(infoPrefix).appendBytes(senderId).appendBytes(recipientId).takeBytes();
      return new Uint8Array(await subtle.deriveBits(createHkdfParameters("SHA-256", info), secret, 8 * keySize));
    };
    const otherId = decodeHex(peerId);
    return concatBytes(await expandSecret(ownId, otherId), await expandSecret(otherId, ownId));
  };

  return Promise.all(
    jobs.map(async (job) => {
      if (job.peerId === undefined) {
        const sharedSecret = await computeSharedSecret(job).catch(() => undefined);
        return { keys: undefined, sharedSecret, bucket: undefined, outputs: [] };
      }
      const keys = job.keys ?? (await deriveKeys(job.peerId, job).catch(() => new Uint8Array()));
      return runOperations(keys, job.peerId, job);
    }),
  );
}

/** Runs the operations in their order, since an enrolment has the key of the bucket records that follow it. */
async function runOperations(
  keys: Bytes,
  peerId: string,
  { bucket, operations }: PairwiseJob,
): Promise<PairwiseResult> {
  const outputs: (Bytes | undefined)[] = [];
  for (const operation of operations) {
    const { method, kind = "plain", index } = operation;
    const pairwiseKey = method === "encrypt" ? keys.subarray(0, keySize) : keys.subarray(keySize);
    const bucketKey = bucket?.previousKey && index < bucket.index ? bucket.previousKey : bucket?.key;
    const key = kind === "bucket" ? bucketKey : pairwiseKey;
    const output = key && (await runCipher(key, operation));
    const isOpened = output !== undefined && method === "decrypt";
    if (isOpened && kind === "enrolment" && index > (bucket?.index ?? 0n))
      bucket = { key: output.slice(seedSize), index, previousKey: bucket?.key };
    // After a plain record, the sender has dissolved the bucket, whose other holders may leave.
    if (isOpened && kind === "plain" && bucket?.key && index >= bucket.index) bucket = { key: undefined, index };
    const hasSeed = isOpened && kind !== "plain";
    outputs.push(hasSeed ? await deriveSeededSecret(output.slice(0, seedSize), decodeHex(peerId), index) : output);
  }
  return { keys, bucket, outputs };
}

/** Resolves to undefined if `keyBytes` is empty, or a ciphertext does not authenticate. */
export async function runCipher(
  keyBytes: Bytes,
  { method, kind, index, input }: KeyOperation,
): Promise<Bytes | undefined> {
  try {
    const key = await crypto.subtle.importKey("raw", keyBytes, "AES-GCM", false, [method]);
    const iv = scratch
      .appendUint16(0)
      .appendUint16(Number(kind === "enrolment"))
      .appendUint64(index)
      .takeBytes()
      .slice();
    return new Uint8Array(
      await crypto.subtle[method]({ name: "AES-GCM", iv, tagLength: kind === "bucket" ? 96 : 128 }, key, input),
    );
  } catch {
    return undefined;
  }
}

/** Returns step 0 of the generation of `index`. */
export async function deriveSeededSecret(seed: Bytes, senderId: Bytes, index: bigint): Promise<Bytes> {
  const material = await crypto.subtle.importKey("raw", seed, "HKDF", false, ["deriveBits"]);
  const info = scratch
    .appendBytes(seedLabel)
    .appendBytes(senderId)
    .appendUint64(BigInt(getGeneration(index)))
    .takeBytes();
  return new Uint8Array(
    await crypto.subtle.deriveBits(createHkdfParameters("SHA-256", info), material, 8 * secretSize),
  );
}

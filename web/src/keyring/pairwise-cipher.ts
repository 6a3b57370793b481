// The cryptography between two memberships. It is a function of plain data, so any thread can run any job.

import { BytePool, type Bytes, decodeHex, emptyBytes, encodeText, ScratchBuffer } from "../bytes.js";
import { createHkdfParameters, importKeyMaterial } from "../sframe.js";
import { seedSize } from "./buckets.js";
import type { RecordKind } from "./key-records.js";
import { getGeneration, secretSize } from "./media-key.js";

const label = encodeText("rollcall.v1 pairwise key");
const seedLabel = encodeText("rollcall.v1 seed");
const keyAlgorithm = { name: "AES-GCM", length: 128 };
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

/** The work for one peer. The first job has its public key, and the later ones the result of the key agreement. */
export interface PairwiseJob {
  /** Undefined in a lobby without names. The job then has no operation. */
  readonly peerId: string | undefined;
  readonly publicKey: Bytes | undefined;
  readonly sharedSecret: Bytes | undefined;
  readonly bucket: ReceivedBucket | undefined;
  readonly operations: readonly KeyOperation[];
}

/** Its byte arrays share a buffer with the other results of the batch, so a long-lived one must be copied. */
export interface PairwiseResult {
  /** The result of X25519 if the job had `publicKey`. Empty if that is unusable. */
  readonly sharedSecret: Bytes | undefined;
  readonly bucket: ReceivedBucket | undefined;
  /** One for each operation. Undefined if the public key is unusable, or a ciphertext does not authenticate. */
  readonly outputs: readonly (Bytes | undefined)[];
}

export interface PairwiseBatch {
  readonly local: LocalKey;
  readonly jobs: readonly PairwiseJob[];
}

export function runPairwiseBatch({ local, jobs }: PairwiseBatch): Promise<PairwiseResult[]> {
  const infoPrefix = scratch.appendBytes(label).appendField(local.roomId).takeBytes().slice();
  const ownId = decodeHex(local.id);
  const pool = new BytePool();
  const { subtle } = crypto;

  const agreeKey = async (publicKey: Bytes): Promise<Bytes> => {
    try {
      const algorithm = { name: "X25519", public: await subtle.importKey("raw", publicKey, "X25519", true, []) };
      return pool.copyBytes(new Uint8Array(await subtle.deriveBits(algorithm, local.privateKey, 256)));
    } catch {
      return emptyBytes; // WebCrypto refuses an all-zero shared secret.
    }
  };

  const derivePairwiseKey = (material: CryptoKey, peerId: Bytes, method: KeyOperation["method"]) => {
    const isOwn = method === "encrypt";
    scratch
      .appendBytes(infoPrefix)
      .appendBytes(isOwn ? ownId : peerId)
      .appendBytes(isOwn ? peerId : ownId);
    return subtle.deriveKey(createHkdfParameters("SHA-256", scratch.takeBytes()), material, keyAlgorithm, false, [
      method,
    ]);
  };

  // The operations run in their order, since an enrolment has the key of the bucket records that follow it.
  const runJob = async (job: PairwiseJob): Promise<PairwiseResult> => {
    const sharedSecret = job.publicKey && (await agreeKey(job.publicKey));
    const secret = sharedSecret ?? job.sharedSecret;
    let { bucket } = job;
    if (!secret?.length || job.peerId === undefined || job.operations.length === 0)
      return { sharedSecret, bucket, outputs: job.operations.map(() => undefined) };
    const peerId = decodeHex(job.peerId);
    const outputs: (Bytes | undefined)[] = [];
    let material: CryptoKey | undefined;
    for (const operation of job.operations) {
      const { method, kind = "plain", index } = operation;
      let output: Bytes | undefined;
      if (kind === "bucket") {
        const key = bucket?.previousKey && index < bucket.index ? bucket.previousKey : bucket?.key;
        output = key && (await runBucketCipher(key, operation));
      } else {
        material ??= await importKeyMaterial(secret);
        output = await runCipher(await derivePairwiseKey(material, peerId, method), operation);
      }
      if (output && method === "decrypt") {
        if (kind === "enrolment" && index > (bucket?.index ?? 0n))
          bucket = { key: output.slice(seedSize), index, previousKey: bucket?.key };
        // After a plain record, the sender has dissolved the bucket, whose other holders may leave.
        if (kind === "plain" && bucket?.key && index >= bucket.index) bucket = { key: undefined, index };
        if (kind !== "plain") output = await deriveSeededSecret(output.slice(0, seedSize), peerId, index);
      }
      outputs.push(output && pool.copyBytes(output));
    }
    return { sharedSecret, bucket, outputs };
  };

  return Promise.all(jobs.map(runJob));
}

/** Resolves to undefined if a ciphertext does not authenticate. */
export async function runBucketCipher(keyBytes: Bytes, operation: KeyOperation): Promise<Bytes | undefined> {
  return runCipher(await crypto.subtle.importKey("raw", keyBytes, "AES-GCM", false, [operation.method]), operation);
}

async function runCipher(key: CryptoKey, { method, kind, index, input }: KeyOperation): Promise<Bytes | undefined> {
  const iv = scratch
    .appendUint16(0)
    .appendUint16(Number(kind === "enrolment"))
    .appendUint64(index)
    .takeBytes()
    .slice();
  try {
    return new Uint8Array(
      await crypto.subtle[method]({ name: "AES-GCM", iv, tagLength: kind === "bucket" ? 96 : 128 }, key, input),
    );
  } catch {
    return undefined;
  }
}

/** Returns step 0 of the generation of `index`. */
export async function deriveSeededSecret(seed: Bytes, senderId: Bytes, index: bigint): Promise<Bytes> {
  const material = await importKeyMaterial(seed);
  const info = scratch
    .appendBytes(seedLabel)
    .appendBytes(senderId)
    .appendUint64(BigInt(getGeneration(index)))
    .takeBytes();
  return new Uint8Array(
    await crypto.subtle.deriveBits(createHkdfParameters("SHA-256", info), material, 8 * secretSize),
  );
}

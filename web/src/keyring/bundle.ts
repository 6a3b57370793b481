// Carries out the encryption of a bundle that the ring has planned.

import { mapInBatches, yieldToEventLoop } from "../batches.js";
import { type Bytes, concatBytes } from "../bytes.js";
import type { KeyIndex } from "./media-key.js";
import { runBucketCipher } from "./pairwise-cipher.js";
import { smallCallSize } from "./policy.js";
import type { BundlePlan } from "./sender.js";

/** The fields of a `KeyBundle`. */
export interface Bundle {
  readonly keyIndex: KeyIndex;
  readonly recipients: number[];
  readonly ciphertexts: Bytes;
  readonly reportId: number;
  readonly canDeferReport: boolean;
  readonly slackMs: number;
  readonly bucketSizes: number[];
  readonly enrolmentCount: number;
}

/** One ciphertext, which is undefined if its recipient's public key is unusable, and its part of `recipients`. */
interface Section {
  readonly recipients: readonly number[];
  readonly ciphertext: Bytes | undefined;
}

/** Encrypts a planned bundle. It leaves out recipients whose public keys are unusable. */
export async function encryptBundle({ key, recipients, bucketPlan, ...reporting }: BundlePlan): Promise<Bundle> {
  const { seed = new Uint8Array(), buckets = [], enrolments = [] } = bucketPlan ?? {};
  if (recipients.length + enrolments.length > smallCallSize) await yieldToEventLoop();
  const operation = { method: "encrypt", kind: "plain", index: key.index, input: await key.secret } as const;
  const [bucketSections, enrolmentSections, plainSections] = await Promise.all([
    mapInBatches(buckets, async ({ key, handles }) => ({
      recipients: handles.map((handle, index) => handle - (handles[index - 1] ?? 0)),
      ciphertext: await runBucketCipher(key, { ...operation, kind: "bucket", input: seed }),
    })).then(omitFailures),
    Promise.all(
      enrolments.map(async ({ key, handle, peer }) => ({
        recipients: [handle],
        ciphertext: await peer.channel.runOperation({ ...operation, kind: "enrolment", input: concatBytes(seed, key) }),
      })),
    ).then(omitFailures),
    Promise.all(
      recipients.map(async ({ handle, peer }) => ({
        recipients: [handle],
        ciphertext: await peer.channel.runOperation(operation),
      })),
    ).then(omitFailures),
  ]);
  const sections = [...bucketSections, ...enrolmentSections, ...plainSections];
  const ciphertexts = new Uint8Array(sections.reduce((size, { ciphertext }) => size + ciphertext.length, 0));
  let offset = 0;
  for (const { ciphertext } of sections) {
    ciphertexts.set(ciphertext, offset);
    offset += ciphertext.length;
  }
  return {
    keyIndex: key.index,
    recipients: sections.flatMap((section) => section.recipients),
    ciphertexts,
    bucketSizes: bucketSections.map((section) => section.recipients.length),
    enrolmentCount: enrolmentSections.length,
    ...reporting,
  };
}

function omitFailures(sections: Section[]): (Section & { readonly ciphertext: Bytes })[] {
  return sections.flatMap(({ recipients, ciphertext }) => (ciphertext ? [{ recipients, ciphertext }] : []));
}

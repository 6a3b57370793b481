// LiveKit's worker uses a key until the page replaces it, which a blocked or frozen page does not. The guard runs in
// that worker, and makes each encryption fail unless its key is valid (P4).

import { createValidityCheck, type KeyValidity } from "../exported-key.js";

export interface KeyPermit extends KeyValidity {
  readonly fingerprint: string;
}

/** Permits a key, next to the one that it follows. Without a permit, no key may be used. */
export interface GuardMessage {
  readonly kind: "rollcallPermit";
  readonly permit: KeyPermit | undefined;
}

const encrypt = crypto.subtle.encrypt.bind(crypto.subtle);

/** Identifies an AES-GCM key that cannot be exported. The result never leaves the device. */
export async function computeFingerprint(key: CryptoKey): Promise<string> {
  return new Uint8Array(await encrypt({ name: "AES-GCM", iv: new Uint8Array(12) }, key, new Uint8Array())).join();
}

export class KeyGuard {
  readonly #fingerprints = new WeakMap<CryptoKey, string>();
  /** The newest permit first. The previous one covers the frames that LiveKit encrypts while it switches. */
  #permits: { readonly fingerprint: string; readonly isValid: () => boolean }[] = [];

  setPermit(permit: KeyPermit | undefined): void {
    const previous = this.#permits.filter(({ fingerprint }) => fingerprint !== permit?.fingerprint).slice(0, 1);
    this.#permits = permit
      ? [{ fingerprint: permit.fingerprint, isValid: createValidityCheck(permit) }, ...previous]
      : [];
  }

  readonly encrypt: SubtleCrypto["encrypt"] = async (algorithm, key, plaintext) => {
    const ciphertext = await encrypt(algorithm, key, plaintext);
    const fingerprint = this.#fingerprints.get(key) ?? (await computeFingerprint(key));
    this.#fingerprints.set(key, fingerprint);
    if (this.#permits.some((permit) => permit.fingerprint === fingerprint && permit.isValid())) return ciphertext;
    throw new Error("the call has no valid key, so the frame is dropped");
  };
}

// Maps the keys of a call to the 8-bit key indexes of LiveKit's frame format, here called slots. Package
// client/livekit states the rules, which both SDKs share.

import { TaskQueue } from "../batches.js";
import type { Bytes } from "../bytes.js";
import type { Call } from "../call.js";
import { type Clock, millisecond, Timer } from "../clock.js";
import { convertToError, FrameError } from "../errors.js";
import type { ExportedKey } from "../exported-key.js";
import type { MembershipId } from "../identity.js";
import { createKeyIndex, getGeneration, getStep, type KeyIndex, MediaKey, secretSize } from "../keyring/media-key.js";
import { encodeHeader } from "../sframe.js";

const stepCount = 10;
const generationCount = 25;
export const slotCount = stepCount * generationCount;

export const getSlot = (index: KeyIndex): number =>
  (getGeneration(index) % generationCount) * stepCount + getStep(index);

export interface SlotEngine {
  /** Installs a key of another member. */
  setReceiverKey(sender: MembershipId, slot: number, secret: Bytes): Promise<void>;
  /** Encrypts with `key` until its validity ends. Without a key, no frame may leave. */
  setSenderKey(key: ExportedKey | undefined): Promise<void>;
}

interface InstalledKeys {
  readonly indexesBySlot: Map<number, KeyIndex>;
  readonly expiryTimer: Timer;
  /** Each sender has its own, so that a key does not wait for the later steps of other senders. */
  readonly queue: TaskQueue;
}

/** Keeps the slots of `engine` equal to the keys that `call` would use. */
export class KeySlots {
  readonly #installedBySender = new Map<MembershipId, InstalledKeys>();
  readonly #senderQueue: TaskQueue;
  readonly #senderExpiryTimer: Timer;
  readonly #removeListeners: (() => void)[];
  #isClosed = false;

  constructor(
    private readonly call: Call,
    private readonly engine: SlotEngine,
    private readonly clock: Clock,
    private readonly onError: (error: Error) => void,
  ) {
    this.#senderQueue = new TaskQueue((error) => onError(convertToError(error)));
    this.#senderExpiryTimer = new Timer(clock, () => this.#updateSenderKey());
    this.#removeListeners = [
      call.on("senderKey", () => this.#updateSenderKey()),
      call.on("receiverKey", (sender) => this.#updateReceiverKeys(sender)),
      call.on("state", () => this.#updateAllKeys()),
      call.on("roster", (changes) => {
        for (const { member } of changes) {
          if (member.isSender || this.#installedBySender.has(member.id)) this.#updateReceiverKeys(member.id);
        }
      }),
    ];
    this.#updateAllKeys();
  }

  /** Asks `sender` for its keys, with a backoff. The call does that for a frame whose generation it lacks. */
  requestKey(sender: MembershipId): void {
    this.call.decrypt({ sender, data: encodeHeader(createKeyIndex(2 ** 32 - 1), 0n) }).catch(() => undefined);
  }

  /** Erases every key in the engine. */
  close(): void {
    this.#isClosed = true;
    for (const removeListener of this.#removeListeners) removeListener();
    this.#updateAllKeys();
  }

  #updateAllKeys(): void {
    this.#updateSenderKey();
    const senders = this.call.getRoster().flatMap(({ id, isSender }) => (isSender ? id : []));
    for (const sender of new Set([...senders, ...this.#installedBySender.keys()])) this.#updateReceiverKeys(sender);
  }

  #updateSenderKey(): void {
    void this.#senderQueue.add(async () => {
      const key = this.#isClosed ? undefined : await this.call.exportStepLimitedKey(stepCount).catch(ignoreFrameError);
      if (key) this.#senderExpiryTimer.start((key.validForMs + 1) * millisecond);
      else this.#senderExpiryTimer.stop();
      await this.engine.setSenderKey(key);
    });
  }

  #updateReceiverKeys(sender: MembershipId): void {
    const installed = this.#installedBySender.get(sender) ?? {
      indexesBySlot: new Map<number, KeyIndex>(),
      expiryTimer: new Timer(this.clock, () => this.#updateReceiverKeys(sender)),
      queue: new TaskQueue((error) => this.onError(convertToError(error))),
    };
    this.#installedBySender.set(sender, installed);
    void installed.queue.add(async () => {
      const keys = this.#isClosed ? [] : await this.call.exportReceiverKeys(sender);
      const validKeys = keys.filter(({ validForMs }) => validForMs > 0);
      const validForMs = Math.min(...validKeys.map((key) => key.validForMs));
      if (validForMs < Infinity) installed.expiryTimer.start(validForMs * millisecond);
      else installed.expiryTimer.stop();

      const keysBySlot = expandSteps(validKeys);
      for (const [slot, key] of keysBySlot) {
        if (installed.indexesBySlot.get(slot) === key.index) continue;
        await this.engine.setReceiverKey(sender, slot, await key.secret);
        installed.indexesBySlot.set(slot, key.index);
      }
      // A key provider cannot delete a key, so a random one replaces it.
      for (const slot of installed.indexesBySlot.keys()) {
        if (keysBySlot.has(slot)) continue;
        await this.engine.setReceiverKey(sender, slot, crypto.getRandomValues(new Uint8Array(secretSize)));
        installed.indexesBySlot.delete(slot);
      }
      if (keysBySlot.size === 0 && installed.queue.length === 1) this.#installedBySender.delete(sender);
    });
  }
}

/** Returns each step that a sender can reach from `keys`, which are in ascending order. A later key takes the slot. */
function expandSteps(keys: readonly ExportedKey[]): Map<number, MediaKey> {
  const keysBySlot = new Map<number, MediaKey>();
  for (const { index, secret } of keys) {
    for (let key = new MediaKey(index, Promise.resolve(secret)); getStep(key.index) < stepCount; key = key.getNext()) {
      keysBySlot.set(getSlot(key.index), key);
    }
  }
  return keysBySlot;
}

function ignoreFrameError(error: unknown): undefined {
  if (!(error instanceof FrameError)) throw error;
  return undefined;
}

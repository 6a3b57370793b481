import {
  BaseKeyProvider,
  createKeyMaterialFromBuffer,
  deriveKeys,
  ParticipantEvent,
  type Room,
  RoomEvent,
} from "livekit-client";
import type { Bytes } from "../bytes.js";
import type { Call } from "../call.js";
import { SystemClock } from "../clock.js";
import type { ExportedKey } from "../exported-key.js";
import type { MembershipId } from "../identity.js";
import { computeFingerprint, type GuardMessage, type KeyPermit } from "./key-guard.js";
import { getSlot, KeySlots, slotCount, type SlotEngine } from "./key-slots.js";

/** Encrypts a LiveKit room with LiveKit's own frame cryptor, and supplies that with the keys of a call. */
export class KeyProviderEncryption extends BaseKeyProvider implements SlotEngine {
  readonly e2eeOptions: { keyProvider: BaseKeyProvider; worker: Worker };
  #room: Room | undefined;
  #slots: KeySlots | undefined;
  /** That of the key which LiveKit encrypts with. It is undefined while the device must not send. */
  #fingerprint: string | undefined;

  constructor(
    private readonly call: Call,
    worker: Worker,
    private readonly onError: (error: Error) => void,
  ) {
    super({ sharedKey: false, ratchetWindowSize: 0, failureTolerance: -1, keyringSize: slotCount });
    this.e2eeOptions = { keyProvider: this, worker };
    worker.addEventListener("error", () => onError(new Error("livekit-worker.js failed, so no frame passes")));
  }

  attachRoom(room: Room): void {
    this.#room = room;
    this.#slots = new KeySlots(this.call, this, new SystemClock(), this.onError);
    room.localParticipant.on(ParticipantEvent.LocalTrackPublished, () => this.#updateTracks());
    room.on(
      RoomEvent.EncryptionError,
      (_, participant) => participant && this.#slots?.requestKey(participant.identity),
    );
    room.on(RoomEvent.TrackSubscribed, () => refuseClearTracks(room));
    room.on(RoomEvent.ParticipantEncryptionStatusChanged, () => refuseClearTracks(room));
  }

  close(): void {
    this.#slots?.close();
    this.e2eeOptions.worker.terminate();
  }

  async setReceiverKey(sender: MembershipId, slot: number, secret: Bytes): Promise<void> {
    this.onSetEncryptionKey(await createKeyMaterialFromBuffer(secret.slice().buffer), sender, slot);
  }

  async setSenderKey(key: ExportedKey | undefined): Promise<void> {
    const previous = this.#fingerprint;
    if (key) {
      const { sender, index, secret, validUntilMs, validForMs } = key;
      const material = await createKeyMaterialFromBuffer(secret.slice().buffer);
      const fingerprint = await computeFingerprint((await deriveKeys(material, this.getOptions())).encryptionKey);
      this.#fingerprint = fingerprint;
      this.#postPermit({ fingerprint, validUntilMs, validForMs });
      if (fingerprint !== previous) this.onSetEncryptionKey(material, sender, getSlot(index));
    } else {
      this.#fingerprint = undefined;
      this.#postPermit(undefined);
    }
    if (!previous !== !key) this.#updateTracks();
  }

  #postPermit(permit: KeyPermit | undefined): void {
    this.e2eeOptions.worker.postMessage({ kind: "rollcallPermit", permit } satisfies GuardMessage);
  }

  /** The guard already drops the frames of a device without a key, but LiveKit would log an error for each. */
  #updateTracks(): void {
    for (const { track } of this.#room?.localParticipant.trackPublications.values() ?? []) {
      (this.#fingerprint ? track?.resumeUpstream() : track?.pauseUpstream())?.catch(this.onError);
    }
  }
}

/** LiveKit would play a track that its publisher or the SFU declares to be unencrypted, whoever may send (P9). */
function refuseClearTracks(room: Room): void {
  for (const participant of room.remoteParticipants.values()) {
    for (const publication of participant.trackPublications.values()) {
      if (publication.isEncrypted) continue;
      publication.track?.stop();
      publication.setSubscribed(false);
    }
  }
}

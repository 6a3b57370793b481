import { type BaseE2EEManager, ParticipantEvent, type Room, RoomEvent, type Track } from "livekit-client";
import type { Call } from "../call.js";
import { convertToError } from "../errors.js";
import { attachReceiver, attachSender, type SenderAttachment } from "../webrtc.js";

/**
 * Encrypts a LiveKit room with Rollcall's transforms. It registers as the room's E2EE manager, because LiveKit then
 * marks the tracks as encrypted, and turns off RED and every sender that it would not announce.
 */
export class SframeEncryption {
  /** Every peer connection of the room must have it. */
  static readonly rtcConfig = { encodedInsertableStreams: true };
  readonly e2eeOptions: { e2eeManager: BaseE2EEManager };
  readonly #attachments = new Map<Track, SenderAttachment>();
  #injectedTrailer: Uint8Array | undefined;
  #isClosed = false;

  constructor(
    private readonly call: Call,
    private readonly onError: (error: Error) => void,
  ) {
    const refuseData = () => Promise.reject(new Error("LiveKit's data messages are not encrypted for this call"));
    const e2eeManager: BaseE2EEManager = {
      isEnabled: true,
      isDataChannelEncryptionEnabled: true,
      setup: () => undefined,
      setupEngine: () => undefined,
      // eslint-disable-next-line @typescript-eslint/no-deprecated -- The interface requires it.
      setParticipantCryptorEnabled: () => undefined,
      setSifTrailer: (trailer) => (this.#injectedTrailer = trailer),
      encryptData: refuseData,
      handleEncryptedData: refuseData,
      on: () => e2eeManager,
      off: () => e2eeManager,
    };
    this.e2eeOptions = { e2eeManager };
  }

  attachRoom(room: Room): void {
    const { call, onError } = this;
    const connection = { getConfiguration: () => SframeEncryption.rtcConfig };
    room.localParticipant.on(ParticipantEvent.LocalSenderCreated, (sender, track) => {
      // An exception makes the publication fail before its sender is negotiated.
      this.#attachTrack(track, () => attachSender(call, connection, sender, { onError }));
    });
    room.on(RoomEvent.TrackSubscribed, (track, _, { identity }) => {
      const { receiver } = track;
      const options = { onError, injectedTrailer: this.#injectedTrailer };
      try {
        if (receiver) this.#attachTrack(track, () => attachReceiver(call, connection, receiver, identity, options));
      } catch (error) {
        track.stop();
        onError(convertToError(error));
      }
    });
    room.on(RoomEvent.TrackUnsubscribed, (track) => this.#detachTrack(track));
    room.localParticipant.on(ParticipantEvent.LocalTrackUnpublished, ({ track }) => track && this.#detachTrack(track));
    room.on(RoomEvent.Disconnected, () => this.#detachAllTracks());
  }

  close(): void {
    this.#isClosed = true;
    this.#detachAllTracks();
  }

  #attachTrack(track: Track, createAttachment: () => SenderAttachment): void {
    this.#detachTrack(track);
    this.#attachments.set(track, createAttachment());
    if (this.#isClosed) this.#detachTrack(track);
  }

  #detachTrack(track: Track): void {
    this.#attachments.get(track)?.close();
    this.#attachments.delete(track);
  }

  #detachAllTracks(): void {
    for (const track of this.#attachments.keys()) this.#detachTrack(track);
  }
}

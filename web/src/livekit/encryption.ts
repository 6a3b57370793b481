import {
  type BaseE2EEManager,
  EngineEvent,
  LocalTrack,
  ParticipantEvent,
  type RemoteParticipant,
  type RemoteTrack,
  type RemoteTrackPublication,
  type Room,
  RoomEvent,
  type Track,
} from "livekit-client";
import type { Call } from "../call.js";
import { convertToError } from "../errors.js";
import { attachReceiver, attachSender, type PageFormat, type SenderAttachment } from "../webrtc.js";

const connection = { getConfiguration: () => RoomEncryption.rtcConfig };

interface Subscription {
  readonly receiver: RTCRtpReceiver;
  readonly publication: RemoteTrackPublication;
  readonly attachment: SenderAttachment;
}

/**
 * Encrypts a LiveKit room with Rollcall's transforms. It registers as the room's E2EE manager, because LiveKit then
 * marks the tracks as encrypted, and turns off RED and every sender that it would not announce.
 *
 * Each RTP receiver has a transform from its creation on, and that has the keys of the one participant whose publication
 * shows the receiver's track. It uses no event of the room for that, because the SFU can delay those with a resume.
 */
export class RoomEncryption {
  /** Every peer connection of the room must have it. */
  static readonly rtcConfig = { encodedInsertableStreams: true };
  readonly e2eeOptions: { e2eeManager: BaseE2EEManager };
  readonly #senderAttachments = new Map<Track, SenderAttachment>();
  readonly #subscriptions = new Map<RemoteTrack, Subscription>();
  readonly #followedParticipants = new WeakSet<RemoteParticipant>();
  #room: Room | undefined;
  #injectedTrailer: Uint8Array | undefined;
  #isClosed = false;

  constructor(
    private readonly call: Call,
    private readonly format: PageFormat,
    private readonly onError: (error: Error) => void,
  ) {
    const refuseData = () => Promise.reject(new Error("LiveKit's data messages are not encrypted for this call"));
    const e2eeManager: BaseE2EEManager = {
      isEnabled: true,
      isDataChannelEncryptionEnabled: true,
      setup: () => undefined,
      setupEngine: (engine) => {
        engine.prependListener(EngineEvent.MediaTrackAdded, (_track, _stream, receiver) =>
          this.#blockReceiver(receiver),
        );
      },
      handleParticipantUpdates: (infos) => infos.forEach(({ identity }) => this.#followParticipant(identity)),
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
    this.#room = room;
    // An exception makes the publication fail before its sender is negotiated.
    room.localParticipant.on(ParticipantEvent.LocalSenderCreated, (sender, track) => this.#attachSender(sender, track));
    room.localParticipant.on(ParticipantEvent.LocalTrackUnpublished, ({ track }) => track && this.#detachSender(track));
    room.on(RoomEvent.Disconnected, () => this.#detachAllTracks());
  }

  close(): void {
    this.#isClosed = true;
    this.#detachAllTracks();
  }

  #attachSender(sender: RTCRtpSender, track: Track): void {
    // A publication that fails loses its sender without an event.
    for (const other of this.#senderAttachments.keys()) {
      if (other === track || (other instanceof LocalTrack && !other.sender)) this.#detachSender(other);
    }
    const { call, format, onError } = this;
    this.#senderAttachments.set(track, attachSender(call, connection, sender, { format, onError }));
    if (this.#isClosed) this.#detachSender(track);
  }

  #detachSender(track: Track): void {
    this.#senderAttachments.get(track)?.close();
    this.#senderAttachments.delete(track);
  }

  /** Firefox plays the frames of a receiver that has no transform. */
  #blockReceiver(receiver: RTCRtpReceiver): void {
    if (receiver.transform) return;
    this.#attachReceiver(receiver, "")?.close();
  }

  #followParticipant(identity: string): void {
    const participant = this.#room?.remoteParticipants.get(identity);
    if (!participant || this.#followedParticipants.has(participant)) return;
    this.#followedParticipants.add(participant);
    participant
      .prependListener(ParticipantEvent.TrackSubscribed, (track, publication) => {
        this.#addSubscription(track, publication, identity);
      })
      .on(ParticipantEvent.TrackUnsubscribed, (track) => this.#removeSubscription(track));
  }

  #addSubscription(track: RemoteTrack, publication: RemoteTrackPublication, identity: string): void {
    const { receiver } = track;
    if (!receiver) return;
    // The SFU can give a receiver to a second publication, whose frames the first would then show.
    for (const [previousTrack, previous] of this.#subscriptions) {
      if (previous.receiver !== receiver) continue;
      this.#removeSubscription(previousTrack);
      if (previous.publication.track === previousTrack) previous.publication.setTrack(undefined);
    }
    const attachment = this.#attachReceiver(receiver, identity);
    if (attachment) this.#subscriptions.set(track, { receiver, publication, attachment });
    if (this.#isClosed) this.#removeSubscription(track);
  }

  #attachReceiver(receiver: RTCRtpReceiver, identity: string): SenderAttachment | undefined {
    const { call, format, onError } = this;
    try {
      const options = { format, onError, injectedTrailer: this.#injectedTrailer };
      return attachReceiver(call, connection, receiver, identity, options);
    } catch (error) {
      // LiveKit's own `stop` only disables the track, until the SFU unmutes it.
      receiver.track.stop();
      onError(convertToError(error));
      return undefined;
    }
  }

  #removeSubscription(track: RemoteTrack): void {
    this.#subscriptions.get(track)?.attachment.close();
    this.#subscriptions.delete(track);
  }

  #detachAllTracks(): void {
    for (const track of this.#senderAttachments.keys()) this.#detachSender(track);
    for (const track of this.#subscriptions.keys()) this.#removeSubscription(track);
  }
}

// The page of livekit-frames.test.ts: a member with the attachment, or a peer with nothing but LiveKit's client.

import { type Call, Client } from "@rollcall/client";
import { attachLiveKit, type LiveKitOptions } from "@rollcall/client/livekit";
import {
  BaseKeyProvider,
  createKeyMaterialFromBuffer,
  EngineEvent,
  type RemoteTrack,
  Room,
  Track,
  type VideoCodec,
} from "livekit-client";
import type { ExportedKey } from "../../src/exported-key.js";
import { getGeneration, getStep, MediaKey } from "../../src/keyring/media-key.js";

const connectOptions = { rtcConfig: { iceServers: [] } };
let call: Call;
let room: Room;

/** Feeds LiveKit's own cryptor by the rules of the Go SDK's LiveKitKeys. */
class KeyProvider extends BaseKeyProvider {
  constructor() {
    super({ sharedKey: false, ratchetWindowSize: 0, failureTolerance: -1, keyringSize: 250 });
  }

  async installKey({ sender, index, secret }: ExportedKey, lastStep = getStep(index)): Promise<void> {
    for (let key = new MediaKey(index, Promise.resolve(secret)); getStep(key.index) <= lastStep; key = key.getNext()) {
      const material = await createKeyMaterialFromBuffer((await key.secret).slice().buffer);
      this.onSetEncryptionKey(material, sender, (getGeneration(key.index) % 25) * 10 + getStep(key.index));
    }
  }
}

function listRemoteTracks(): { identity: string; track: RemoteTrack }[] {
  return [...room.remoteParticipants.values()].flatMap(({ identity, trackPublications }) =>
    [...trackPublications.values()].flatMap(({ track }) => (track ? { identity, track } : [])),
  );
}

const peer = {
  async joinCall(serverUrl: string, token: string, roomId: string): Promise<string> {
    call = await new Client({ serverUrl, token, deviceId: crypto.randomUUID() }).join(roomId, { isSender: true });
    return call.getMembershipId() ?? "";
  },

  async attach(encryption: NonNullable<LiveKitOptions["encryption"]>): Promise<void> {
    const media = attachLiveKit(call, { encryption, connectOptions });
    room = media.room;
    await media.waitConnected();
    // A dishonest SFU ignores an unsubscription.
    room.engine.client.sendUpdateSubscription = () => Promise.resolve();
  },

  /** With `isDeclaredEncrypted`, it sends clear frames on tracks that LiveKit announces as encrypted. */
  async connectWithoutKeys(url: string, token: string, isDeclaredEncrypted: boolean): Promise<void> {
    room = new Room();
    await room.connect(url, token, connectOptions);
    if (isDeclaredEncrypted) await room.localParticipant.setE2EEEnabled(true);
  },

  async connectWithLiveKitCryptor(url: string, token: string): Promise<void> {
    const keyProvider = new KeyProvider();
    room = new Room({ encryption: { keyProvider, worker: new Worker("e2ee-worker.js", { type: "module" }) } });
    await room.setE2EEEnabled(true);
    await room.connect(url, token, connectOptions);
    const installKeys = async () => {
      for (const key of await call.exportReceiverKeys()) await keyProvider.installKey(key, 9);
      await keyProvider.installKey(await call.exportStepLimitedKey(10));
    };
    for (const name of ["senderKey", "receiverKey"] as const)
      call.on(name, () => void installKeys().catch(console.warn));
    await installKeys();
  },

  async publishVideo(videoCodec: VideoCodec): Promise<void> {
    const canvas = Object.assign(document.createElement("canvas"), { width: 160, height: 90 });
    setInterval(() => canvas.getContext("2d")?.fillRect(160 * Math.random(), 0, 1, 90), 100);
    for (const track of canvas.captureStream().getTracks()) {
      await room.localParticipant.publishTrack(track, { videoCodec, simulcast: false, backupCodec: false });
    }
  },

  async publishAudio(): Promise<void> {
    const context = new AudioContext();
    const [oscillator, destination] = [new OscillatorNode(context), context.createMediaStreamDestination()];
    oscillator.connect(destination);
    oscillator.start();
    for (const track of destination.stream.getTracks()) await room.localParticipant.publishTrack(track, { red: false });
  },

  async setMuted(isMuted: boolean): Promise<void> {
    for (const publication of room.localParticipant.trackPublications.values()) {
      await (isMuted ? publication.mute() : publication.unmute());
    }
  },

  /** Delivers the participant updates by which an SFU declares the tracks of `identity` to be clear, one after another. */
  async declareClear(identity: string): Promise<void> {
    const participant = room.remoteParticipants.get(identity) as unknown as {
      participantInfo: Parameters<Room["localParticipant"]["updateInfo"]>[0];
    };
    const info = participant.participantInfo.clone();
    const unsubscribedTrack = info.tracks[0]?.clone();
    if (unsubscribedTrack) info.tracks.unshift(Object.assign(unsubscribedTrack, { sid: "TR_unsubscribed" }));
    for (const track of info.tracks) {
      Object.assign(track, { encryption: 0 });
      room.engine.emit(EngineEvent.ParticipantUpdate, [info.clone()]);
      await new Promise((resolve) => setTimeout(resolve, 100));
    }
  },

  /** Makes the room buffer its events, as it does for as long as an SFU prolongs a resume. */
  startResume: () => void room.engine.emit(EngineEvent.Resuming),

  /** Announces the receiver of the video of `source` as that of `target` too, as an SFU's offer can. */
  shareReceiver(source: string, target: string): void {
    const { track } =
      listRemoteTracks().find(({ identity, track }) => identity === source && track.kind === Track.Kind.Video) ?? {};
    const participant = room.remoteParticipants.get(target);
    const [sid] = participant?.videoTrackPublications.keys() ?? [];
    if (!track?.receiver || !sid) throw new Error("expected a video track of both participants");
    participant?.addSubscribedMediaTrack(
      track.mediaStreamTrack,
      sid,
      new MediaStream([track.mediaStreamTrack]),
      track.receiver,
    );
  },

  /** Plays each track of `sender` that an application can reach, and returns what has arrived and been decoded. */
  async readTracks(sender: string) {
    const results = listRemoteTracks()
      .filter(({ identity }) => identity === sender)
      .map(async ({ track }) => {
        if (track.attachedElements.length === 0) document.body.append(track.attach());
        const result = { packetCount: 0, isDecoded: false };
        (await track.receiver?.getStats())?.forEach((report: Partial<Record<string, number>> & RTCStats) => {
          if (report.type !== "inbound-rtp") return;
          result.packetCount = report.packetsReceived ?? 0;
          result.isDecoded = (report.framesDecoded ?? 0) > 0 || (report.totalAudioEnergy ?? 0) > 0.001;
        });
        return result;
      });
    return Promise.all(results);
  },
};

export type Peer = typeof peer;
Object.assign(window, { peer });

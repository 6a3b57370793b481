// Sound and pictures through LiveKit. The page evaluates this module only in a room whose sfu_url names a gateway.

import type { Call, MembershipId } from "@rollcall/client";
import { ConnectionState, type Participant, ParticipantEvent, RoomEvent, Track } from "livekit-client";
import { attachLiveKit, type LiveKitAttachment } from "../../../src/livekit.js";
import { getWorker, sframePageFormat } from "../../../src/webrtc.js";
import type { AudioVideo, Playback, Source } from "./audio-video.js";
import { SoundMeter } from "./sound-meter.js";

/** More than the interval of the page's renders, so that no sound is missed. */
const samples = new Float32Array(8_192);

export function startWorker(): void {
  getWorker(sframePageFormat);
}

export class SfuMedia implements AudioVideo {
  readonly sources: Source[] = ["microphone", "camera"];
  readonly #attachment: LiveKitAttachment;
  readonly #selection = { microphone: false, camera: false };
  readonly #videos = new WeakMap<Track, HTMLVideoElement>();
  /** By the decrypted audio track. */
  readonly #analyses = new WeakMap<MediaStreamTrack, { analyser: AnalyserNode; meter: SoundMeter }>();
  #context: AudioContext | undefined;
  #lastError = "";

  constructor(call: Call) {
    this.#attachment = attachLiveKit(call, { onError: (error) => (this.#lastError = error.message) });
    this.#attachment.room
      .on(RoomEvent.Connected, () => (this.#lastError = ""))
      .on(RoomEvent.TrackSubscribed, (track) => track.kind === Track.Kind.Audio && track.attach())
      .on(RoomEvent.TrackUnsubscribed, (track) => track.detach());
    // The SFU can mute a device, and LiveKit mutes one that fails.
    this.#attachment.room.localParticipant.on(ParticipantEvent.TrackMuted, ({ source }) => {
      void this.setCapturing(source === Track.Source.Camera ? "camera" : "microphone", false);
    });
  }

  get failure(): string {
    const { state } = this.#attachment.room;
    if (this.#lastError) return `Sound or video failed: ${this.#lastError}`;
    return state === ConnectionState.Connected ? "" : "Connecting to the media server…";
  }

  get isPlaybackBlocked(): boolean {
    return !this.#attachment.room.canPlaybackAudio;
  }

  resumePlayback(): void {
    this.#attachment.room.startAudio().catch(console.warn);
    this.#context?.resume().catch(console.warn);
  }

  isCapturing(source: Source): boolean {
    return this.#selection[source];
  }

  setCapturing(source: Source, isEnabled: boolean): Promise<void> {
    this.#selection[source] = isEnabled;
    if (isEnabled) this.#lastError = "";
    this.#attachment.setDevices({ [source]: isEnabled });
    return Promise.resolve();
  }

  listPlaybacks(): Map<MembershipId, Playback> {
    const { localParticipant, remoteParticipants } = this.#attachment.room;
    const playbacks = new Map<MembershipId, Playback>();
    for (const participant of [localParticipant, ...remoteParticipants.values()]) {
      if (!participant.isMicrophoneEnabled && !participant.isCameraEnabled) continue;
      playbacks.set(participant.identity, {
        isAudible: this.#isAudible(participant),
        video: this.#getVideo(participant),
      });
    }
    return playbacks;
  }

  close(): void {
    void this.#attachment.close();
    if (this.#context?.state !== "closed") this.#context?.close().catch(console.warn);
  }

  /** LiveKit's own `isSpeaking` comes from the packets' headers, so it is true also if nothing decrypts. */
  #isAudible(participant: Participant): boolean {
    const track = participant.getTrackPublication(Track.Source.Microphone)?.track?.mediaStreamTrack;
    if (!track) return false;
    let analysis = this.#analyses.get(track);
    if (!analysis) {
      this.#context ??= new AudioContext();
      analysis = { analyser: new AnalyserNode(this.#context, { fftSize: samples.length }), meter: new SoundMeter() };
      this.#context.createMediaStreamSource(new MediaStream([track])).connect(analysis.analyser);
      this.#analyses.set(track, analysis);
    }
    analysis.analyser.getFloatTimeDomainData(samples);
    analysis.meter.addSamples(samples);
    return analysis.meter.isAudible;
  }

  #getVideo(participant: Participant): HTMLVideoElement | undefined {
    const track = participant.getTrackPublication(Track.Source.Camera)?.track;
    if (!track || track.isMuted) return undefined;
    if (!this.#videos.has(track)) this.#videos.set(track, track.attach() as HTMLVideoElement);
    return this.#videos.get(track);
  }
}

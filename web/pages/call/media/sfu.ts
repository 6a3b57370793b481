// Sound and pictures through LiveKit. The page loads this module only in a room whose sfu_url names a gateway.

import type { Call, MembershipId } from "@rollcall/client";
import { ConnectionState, type Participant, RoomEvent, Track } from "livekit-client";
import { attachLiveKit, type LiveKitAttachment } from "../../../src/livekit.js";
import type { AudioVideo, Playback, Source } from "./audio-video.js";

export class SfuMedia implements AudioVideo {
  readonly sources: Source[] = ["microphone", "camera"];
  readonly #attachment: LiveKitAttachment;
  readonly #selection = { microphone: false, camera: false };
  readonly #videos = new WeakMap<Track, HTMLVideoElement>();
  #lastError = "";

  constructor(call: Call) {
    this.#attachment = attachLiveKit(call, { onError: (error) => (this.#lastError = error.message) });
    this.#attachment.room
      .on(RoomEvent.Connected, () => (this.#lastError = ""))
      .on(RoomEvent.TrackSubscribed, (track) => track.kind === Track.Kind.Audio && track.attach())
      .on(RoomEvent.TrackUnsubscribed, (track) => track.detach());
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
  }

  isCapturing(source: Source): boolean {
    return this.#selection[source];
  }

  setCapturing(source: Source, isEnabled: boolean): Promise<void> {
    this.#selection[source] = isEnabled;
    if (isEnabled) this.#lastError = "";
    this.#attachment.setDevices({ ...this.#selection });
    return Promise.resolve();
  }

  listPlaybacks(): Map<MembershipId, Playback> {
    const { localParticipant, remoteParticipants } = this.#attachment.room;
    const playbacks = new Map<MembershipId, Playback>();
    for (const participant of [localParticipant, ...remoteParticipants.values()]) {
      if (!participant.isMicrophoneEnabled && !participant.isCameraEnabled) continue;
      playbacks.set(participant.identity, { isAudible: participant.isSpeaking, video: this.#getVideo(participant) });
    }
    return playbacks;
  }

  close(): void {
    void this.#attachment.close();
  }

  #getVideo(participant: Participant): HTMLVideoElement | undefined {
    const track = participant.getTrackPublication(Track.Source.Camera)?.track;
    if (!track || track.isMuted) return undefined;
    if (!this.#videos.has(track)) this.#videos.set(track, track.attach() as HTMLVideoElement);
    return this.#videos.get(track);
  }
}

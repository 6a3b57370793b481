import {
  type LocalTrack,
  ParticipantEvent,
  type Room,
  type ScreenShareCaptureOptions,
  Track,
  type TrackPublishOptions,
} from "livekit-client";
import { convertToError } from "../errors.js";
import type { LocalTracks } from "./local-tracks.js";

/** Replaces LiveKit's `setScreenShareEnabled`, which ends a share only after a reconnection, and loses that to a slow picker. */
export class ScreenPublisher {
  /** The running `#shareScreen` that began after the last `stopSharing`. */
  #attempt: Promise<void> | undefined;
  #stopCount = 0;

  constructor(
    private readonly room: Room,
    private readonly tracks: LocalTracks,
  ) {}

  async startSharing(captureOptions?: ScreenShareCaptureOptions, publishOptions?: TrackPublishOptions): Promise<void> {
    const [track] = this.tracks.listTracks(Track.Source.ScreenShare);
    if (!track) this.#attempt ??= this.#shareScreen(captureOptions, publishOptions);
    await Promise.all([this.#attempt, track?.unmute()]);
  }

  stopSharing(): void {
    this.#stopCount++;
    this.#attempt = undefined;
    for (const source of [Track.Source.ScreenShare, Track.Source.ScreenShareAudio]) {
      for (const track of this.tracks.listTracks(source)) this.tracks.endTrack(track);
    }
  }

  async #shareScreen(captureOptions?: ScreenShareCaptureOptions, publishOptions?: TrackPublishOptions): Promise<void> {
    const { localParticipant } = this.room;
    const stopCount = this.#stopCount;
    const isCurrent = () => stopCount === this.#stopCount;
    let captured: LocalTrack[] = [];
    try {
      captured = await localParticipant.createScreenTracks({ ...captureOptions });
      if (isCurrent()) await Promise.all(captured.map((track) => this.tracks.publishTrack(track, publishOptions)));
      else for (const track of captured) this.tracks.endTrack(track);
    } catch (error) {
      for (const track of captured) this.tracks.endTrack(track);
      if (captured.length === 0) localParticipant.emit(ParticipantEvent.MediaDevicesError, convertToError(error));
      if (isCurrent()) throw error;
    } finally {
      if (isCurrent()) this.#attempt = undefined;
    }
  }
}

import {
  type AudioCaptureOptions,
  ConnectionError,
  ConnectionState,
  type LocalTrack,
  ParticipantEvent,
  type Room,
  RoomEvent,
  type ScreenShareCaptureOptions,
  Track,
  TrackEvent,
  type TrackPublishOptions,
  type VideoCaptureOptions,
} from "livekit-client";
import { convertToError } from "../errors.js";
import { LocalTracks } from "./local-tracks.js";
import { ScreenPublisher } from "./screen.js";
import { getSourceTrack, isWithheld, setMuted } from "./track-mutes.js";

export interface DeviceSelection {
  readonly camera?: boolean;
  readonly microphone?: boolean;
}

type CaptureOptions = AudioCaptureOptions & VideoCaptureOptions;

interface Device {
  readonly source: Track.Source;
  readonly kind: "audio" | "video";
  /** Only a call of the application sets it to true. */
  isSelected: boolean;
  /** It has no `deviceId`; see `#setDeviceId`. */
  captureOptions?: CaptureOptions | undefined;
  publishOptions?: TrackPublishOptions | undefined;
  /** What the application has last set on a track of the hardware, such as a blur. */
  processor?: CaptureOptions["processor"];
  /** The latest attempt to capture and publish the device. It resolves to its failure, if any. */
  attempt?: Promise<Error | undefined>;
  /** Whether that attempt still waits for the browser. */
  isRequested?: boolean;
  /** What that attempt has captured, until the track ends. */
  track?: LocalTrack | undefined;
  /** The `#changeCount` at the start of an attempt that has failed. The next one waits for a change. */
  failedChangeCount?: number | undefined;
}

/**
 * Captures and publishes a device exactly while the application has selected it and the member may send. `#update`
 * compares that with the tracks after every event, and waits for nothing, so no pending operation delays a mute.
 */
export class DevicePublisher {
  readonly #devices: Record<keyof DeviceSelection, Device> = {
    camera: { source: Track.Source.Camera, kind: "video", isSelected: false },
    microphone: { source: Track.Source.Microphone, kind: "audio", isSelected: false },
  };
  readonly #tracks: LocalTracks;
  /** Counts the changes of the connection and of the right to send. */
  #changeCount = 0;
  #maySend = false;
  #isClosed = false;

  /** `hasRight` says whether Rollcall lets the member send. Call `handleRightsChange` when that may have changed. */
  constructor(
    private readonly room: Room,
    private readonly hasRight: () => boolean,
    private readonly onError: (error: Error) => void,
    reconnect: () => void,
  ) {
    const deselectTrack = ({ source }: Pick<Track, "source">) => {
      const device = this.#findDevice(source);
      if (device) device.isSelected = false;
    };
    const followedTracks = new WeakSet<Track>();
    const followProcessor = (track: LocalTrack) => {
      const device = this.#findDevice(track.source);
      if (!device || followedTracks.has(track)) return;
      followedTracks.add(track);
      const adoptProcessor = (processor: unknown) => {
        if (!track.isUserProvided) device.processor = processor as CaptureOptions["processor"];
      };
      if (track !== device.track && track.getProcessor()) adoptProcessor(track.getProcessor());
      track.on(TrackEvent.TrackProcessorUpdate, adoptProcessor);
    };
    this.#tracks = new LocalTracks(room, followProcessor, deselectTrack, () => this.#update(), reconnect);
    room.localParticipant.on(ParticipantEvent.ParticipantPermissionsChanged, () => this.handleRightsChange());
    room.localParticipant.on(ParticipantEvent.LocalTrackPublished, ({ track }) => {
      track?.off(TrackEvent.Restarted, this.#adoptDeviceId).on(TrackEvent.Restarted, this.#adoptDeviceId);
      this.#adoptDeviceId(track);
    });
    room.on(RoomEvent.ConnectionStateChanged, () => {
      this.#changeCount++;
      this.handleRightsChange();
    });
    this.#redirectLiveKitMethods();
  }

  setSelection(selection: DeviceSelection): void {
    for (const name of ["camera", "microphone"] as const) {
      const isSelected = selection[name];
      if (isSelected !== undefined) this.#selectDevice(this.#devices[name], isSelected);
    }
  }

  handleRightsChange(): void {
    const { state, localParticipant } = this.room;
    const isConnected = state !== ConnectionState.Disconnected && state !== ConnectionState.Connecting;
    const maySend =
      !this.#isClosed && isConnected && this.hasRight() && localParticipant.permissions?.canPublish === true;
    if (maySend !== this.#maySend) this.#changeCount++;
    this.#maySend = maySend;
    this.#update();
  }

  close(): void {
    this.#isClosed = true;
    this.handleRightsChange();
    this.#tracks.close();
  }

  /** LiveKit's own methods would be a second selection, which a reconnection or a prompt can reorder with this one. */
  #redirectLiveKitMethods(): void {
    const { localParticipant } = this.room;
    const screen = new ScreenPublisher(this.room, this.#tracks);
    localParticipant.setTrackEnabled = async (source, isEnabled, captureOptions, publishOptions) => {
      const device = this.#findDevice(source);
      if (!device) {
        if (isEnabled) await screen.startSharing(captureOptions as ScreenShareCaptureOptions, publishOptions);
        else screen.stopSharing();
        return localParticipant.getTrackPublication(source);
      }
      if (captureOptions) {
        const { deviceId, ...otherOptions } = captureOptions as CaptureOptions;
        if (deviceId ?? otherOptions.facingMode) this.#setDeviceId(device, deviceId);
        device.captureOptions = otherOptions;
        if ("processor" in otherOptions) device.processor = undefined;
      }
      device.publishOptions = publishOptions ?? device.publishOptions;
      this.#selectDevice(device, isEnabled);
      const error = isEnabled ? await device.attempt : undefined;
      if (error && device.failedChangeCount !== undefined) throw error;
      return localParticipant.getTrackPublication(source);
    };
    localParticipant.enableCameraAndMicrophone = async () => {
      await Promise.all([localParticipant.setCameraEnabled(true), localParticipant.setMicrophoneEnabled(true)]);
    };
  }

  #findDevice(source: Track.Source): Device | undefined {
    return Object.values(this.#devices).find((device) => device.source === source);
  }

  /** Names the hardware of the next capture. `room.switchActiveDevice` writes the same field, so the latest choice applies. */
  #setDeviceId({ kind }: Device, deviceId: ConstrainDOMString | undefined): void {
    Object.assign(this.room.options[`${kind}CaptureDefaults`] ?? {}, { deviceId });
  }

  /** The application also chooses the hardware by publishing a track of `createLocalTracks`, or by restarting one. */
  readonly #adoptDeviceId = (track?: Track): void => {
    const device = track && this.#findDevice(track.source);
    const captured = device && this.#tracks.listTracks(device.source).find((other) => other === track);
    const deviceId = captured?.isUserProvided === false && captured.getSourceTrackSettings().deviceId;
    if (device && deviceId) this.#setDeviceId(device, deviceId);
  };

  #selectDevice(device: Device, isSelected: boolean): void {
    for (const track of this.#tracks.listTracks(device.source)) {
      if (!track.isUserProvided) {
        if (!isSelected || isWithheld(track)) this.#tracks.endTrack(track);
        continue;
      }
      setMuted(track, !isSelected);
      // These follow the application's own calls that still wait for the track's locks.
      Promise.all(isSelected ? [track.unmute(), track.resumeUpstream()] : [track.mute()]).catch(this.onError);
    }
    device.isSelected = isSelected;
    device.failedChangeCount = undefined;
    this.#update();
  }

  #update(): void {
    this.#tracks.removeLostTracks();
    const { state } = this.room;
    for (const device of Object.values(this.#devices)) {
      // The application has replaced its source.
      if (device.track?.isUserProvided) device.track = undefined;
      const { track } = device;
      // A publication that a reconnection interrupts would fail only at its timeout.
      const isInterrupted =
        track && state === ConnectionState.Reconnecting && this.#tracks.getPhase(track) === "publishing";
      if (track && (!this.#maySend || isInterrupted || !this.#tracks.getPhase(track))) this.#endCapture(device);

      const tracks = this.#tracks.listTracks(device.source);
      const isMissing = !device.isRequested && tracks.every((other) => this.#tracks.getPhase(other) === "retained");
      const isPossible = state === ConnectionState.Connected && device.failedChangeCount !== this.#changeCount;
      if (!device.isSelected || !this.#maySend || !isMissing || !isPossible) continue;
      const retained = tracks.at(-1);
      device.attempt = retained ? this.#republishTrack(device, retained) : this.#startCapture(device);
    }
  }

  #endCapture(device: Device): void {
    const { track } = device;
    if (!track) return;
    device.track = undefined;
    // A device that the application or the SFU has muted must not return with the next connection.
    if (this.#tracks.getPhase(track) && isWithheld(track)) device.isSelected = false;
    this.#tracks.endTrack(track);
  }

  async #republishTrack(device: Device, track: LocalTrack): Promise<Error | undefined> {
    // A failure runs `#update` before it arrives here.
    device.failedChangeCount = this.#changeCount;
    try {
      if (getSourceTrack(track).readyState === "ended") {
        const remedy = "publish another, or unpublish it to use the hardware";
        throw new Error(`the track that was published as the ${device.source} has ended: ${remedy}`);
      }
      await this.#tracks.publishTrack(track);
      device.failedChangeCount = undefined;
      return undefined;
    } catch (cause) {
      if (cause instanceof ConnectionError) device.failedChangeCount = undefined;
      return this.#reportError(cause);
    } finally {
      queueMicrotask(() => this.#update());
    }
  }

  #reportError(cause: unknown): Error {
    const error = convertToError(cause);
    queueMicrotask(() => this.onError(error));
    return error;
  }

  async #startCapture(device: Device): Promise<Error | undefined> {
    const changeCount = this.#changeCount;
    let track: LocalTrack | undefined;
    try {
      track = await this.#requestTrack(device);
      device.isRequested = false;
      if (!track) return undefined;
      // The application may have published a track of its own meanwhile.
      if (!device.isSelected || !this.#maySend || this.#tracks.listTracks(device.source).length > 0) {
        this.#tracks.endTrack(track);
        return undefined;
      }
      device.track = track;
      await this.#tracks.publishTrack(track, device.publishOptions);
      return undefined;
    } catch (cause) {
      if (!track) device.isRequested = false;
      // The track has been ended meanwhile, so its failure concerns nobody.
      if (track && device.track !== track) return undefined;
      // A ConnectionError is the timeout of a request that got no answer, and that spaces the attempts.
      if (!(cause instanceof ConnectionError)) device.failedChangeCount = changeCount;
      return this.#reportError(cause);
    } finally {
      this.#update();
    }
  }

  async #requestTrack(device: Device): Promise<LocalTrack | undefined> {
    const { localParticipant } = this.room;
    device.isRequested = true;
    try {
      const { captureOptions, processor } = device;
      const options = processor ? { ...captureOptions, processor } : captureOptions;
      return (await localParticipant.createTracks({ [device.kind]: options ?? true }))[0];
    } catch (error) {
      localParticipant.emit(ParticipantEvent.MediaDevicesError, convertToError(error), `${device.kind}input`);
      throw error;
    }
  }
}

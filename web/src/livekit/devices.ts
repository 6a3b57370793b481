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
    this.#tracks = new LocalTracks(room, deselectTrack, () => this.#update(), reconnect);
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
    let hasProvidedTrack = false;
    for (const track of this.#tracks.listTracks(device.source)) {
      if (this.#tracks.getPhase(track) === "unpublished") this.#tracks.endTrack(track);
      else if (track.isUserProvided) {
        // Such as a canvas. It cannot be captured again, and the hardware must not replace it.
        hasProvidedTrack = true;
        (isSelected ? track.unmute() : track.mute()).catch(this.onError);
      } else if (!isSelected || track.isMuted) this.#tracks.endTrack(track);
    }
    if (device.track && !this.#tracks.getPhase(device.track)) this.#endCapture(device);
    device.isSelected = isSelected && (device.isSelected || !hasProvidedTrack);
    device.failedChangeCount = undefined;
    this.#update();
  }

  #update(): void {
    this.#tracks.removeLostTracks();
    const { state } = this.room;
    for (const device of Object.values(this.#devices)) {
      const { track } = device;
      // A publication that a reconnection interrupts would fail only at its timeout.
      const isInterrupted =
        track && state === ConnectionState.Reconnecting && this.#tracks.getPhase(track) === "publishing";
      if (track && (!this.#maySend || isInterrupted || !this.#tracks.getPhase(track))) this.#endCapture(device);

      const isMissing = !device.isRequested && this.#tracks.listTracks(device.source).length === 0;
      const isPossible = state === ConnectionState.Connected && device.failedChangeCount !== this.#changeCount;
      if (device.isSelected && this.#maySend && isMissing && isPossible) device.attempt = this.#startCapture(device);
    }
  }

  #endCapture(device: Device): void {
    const { track } = device;
    if (!track) return;
    device.track = undefined;
    // A device whose track was muted, by the application or by the SFU, must not return with the next connection.
    if (track.isMuted) device.isSelected = false;
    this.#tracks.endTrack(track);
  }

  async #startCapture(device: Device): Promise<Error | undefined> {
    const changeCount = this.#changeCount;
    let track: LocalTrack | undefined;
    try {
      track = await this.#requestTrack(device);
      device.isRequested = false;
      if (!track) return undefined;
      if (!device.isSelected || !this.#maySend) {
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
      const error = convertToError(cause);
      queueMicrotask(() => this.onError(error));
      return error;
    } finally {
      this.#update();
    }
  }

  async #requestTrack(device: Device): Promise<LocalTrack | undefined> {
    const { localParticipant } = this.room;
    device.isRequested = true;
    try {
      return (await localParticipant.createTracks({ [device.kind]: device.captureOptions ?? true }))[0];
    } catch (error) {
      localParticipant.emit(ParticipantEvent.MediaDevicesError, convertToError(error), `${device.kind}input`);
      throw error;
    }
  }
}

import { ConnectionState, type Room, RoomEvent, Track, type TrackPublication } from "livekit-client";
import { TaskQueue } from "../batches.js";
import { convertToError } from "../errors.js";

export interface DeviceSelection {
  readonly camera?: boolean;
  readonly microphone?: boolean;
}

/** Publishes the selected devices again after LiveKit has unpublished them: on a disconnection, or a lost permission. */
export class DevicePublisher {
  readonly #devices;

  constructor(
    private readonly room: Room,
    onError: (error: Error) => void,
  ) {
    // Each device has its own queue, so that a prompt for the camera does not delay muting the microphone.
    const createDevice = (source: Track.Source, setEnabled: (isEnabled: boolean) => Promise<unknown>) => ({
      source,
      setEnabled,
      isSelected: false,
      queue: new TaskQueue((error) => onError(convertToError(error))),
    });
    const { localParticipant } = room;
    this.#devices = {
      camera: createDevice(Track.Source.Camera, (isEnabled) => localParticipant.setCameraEnabled(isEnabled)),
      microphone: createDevice(Track.Source.Microphone, (isEnabled) =>
        localParticipant.setMicrophoneEnabled(isEnabled),
      ),
    };
    for (const device of Object.values(this.#devices)) {
      // A device that was muted through LiveKit's own API must stay off after a rejoin.
      const adoptState = ({ source, isMuted }: TrackPublication) => {
        if (source === device.source && device.queue.length === 0) device.isSelected = !isMuted;
      };
      localParticipant
        .on("trackMuted", adoptState)
        .on("trackUnmuted", adoptState)
        .on("localTrackPublished", adoptState);
      const restoreDevice = () =>
        void device.queue.add(async () => {
          const isMissing = device.isSelected && !localParticipant.getTrackPublication(device.source);
          if (isMissing && this.#canPublish()) await device.setEnabled(true);
        });
      localParticipant.on("participantPermissionsChanged", restoreDevice);
      room.on(RoomEvent.ConnectionStateChanged, restoreDevice);
    }
  }

  setSelection(selection: DeviceSelection): void {
    for (const name of ["camera", "microphone"] as const) {
      const [device, isSelected] = [this.#devices[name], selection[name]];
      if (isSelected === undefined) continue;
      device.isSelected = isSelected;
      void device.queue.add(async () => {
        const isPublished = this.room.localParticipant.getTrackPublication(device.source) !== undefined;
        if (isPublished || this.#canPublish()) await device.setEnabled(device.isSelected);
      });
    }
  }

  #canPublish(): boolean {
    return this.room.state === ConnectionState.Connected && this.room.localParticipant.permissions?.canPublish === true;
  }
}

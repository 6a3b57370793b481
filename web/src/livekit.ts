// Carries the media of a call through LiveKit. This is the only entry point that imports livekit-client.

import {
  ConnectionState,
  type Participant,
  Room,
  type RoomConnectOptions,
  RoomEvent,
  type RoomOptions,
} from "livekit-client";
import { bindMethods } from "./bind.js";
import type { Call } from "./call.js";
import { millisecond, second, SystemClock } from "./clock.js";
import { convertToError } from "./errors.js";
import { Deferred } from "./events.js";
import { type DeviceSelection, DevicePublisher } from "./livekit/devices.js";
import { RoomEncryption } from "./livekit/encryption.js";
import { stepCount } from "./livekit/frame-format.js";
import { fetchAccess, isRefusal } from "./livekit/gateway.js";
import type { Member } from "./roster.js";
import { getWorker, type PageFormat, sframePageFormat } from "./webrtc.js";

export type { DeviceSelection };

const minRetryDelay = 250 * millisecond;
const maxRetryDelay = 8 * second;

const keyProviderPageFormat: PageFormat = {
  workerName: "livekit-worker.js",
  // Bundlers find a worker's file only in this exact form of `new Worker(new URL(...))`.
  createWorker: () => new Worker(new URL("./livekit-worker.js", import.meta.url), { type: "module" }),
  exportSenderKey: async (call) => ({ ...(await call.exportStepLimitedKey(stepCount)), firstCounter: 0n }),
};

export interface LiveKitOptions {
  /** The URL of `rollcall livekit`. The default is the room's setting `sfu_url`. */
  readonly sfuUrl?: string;
  /**
   * The frame format, which all devices of a call must share. The default is "sframe". "keyProvider" is LiveKit's own,
   * and the only one that its native SDKs have. With it, a join rotates each sender's key.
   */
  readonly encryption?: "sframe" | "keyProvider";
  readonly roomOptions?: Omit<RoomOptions, "e2ee" | "encryption">;
  readonly connectOptions?: RoomConnectOptions;
  /** Receives each failure to connect, to publish or to encrypt. The default is `console.error`. */
  readonly onError?: (error: Error) => void;
}

/**
 * Connects a new LiveKit room as the present membership of `call`, and keeps it connected until the call ends. It
 * returns before it connects, so listeners that are added to `room` at once see every track.
 */
export function attachLiveKit(call: Call, options: LiveKitOptions = {}): LiveKitAttachment {
  return new LiveKitAttachment(call, options);
}

export class LiveKitAttachment {
  /** Stays the same object across rejoins. Every track that is published on it is encrypted. */
  readonly room: Room;
  readonly #call: Call;
  readonly #options: LiveKitOptions;
  readonly #onError: (error: Error) => void;
  readonly #encryption: RoomEncryption;
  readonly #devices: DevicePublisher;
  /** LiveKit's own `room.disconnect`. */
  readonly #disconnectRoom: () => Promise<void>;
  readonly #clock = new SystemClock();
  readonly #firstConnection = new Deferred<void>();
  readonly #removeListeners: (() => void)[];
  /** The membership and the SFU that `#connection` serves. It is empty while the call has no membership. */
  #target = "";
  /** Whether the room stays disconnected until the call has reconnected. */
  #isPaused = false;
  #controller = new AbortController();
  #connection: Promise<void>;
  #closure: Promise<void> | undefined;

  /** @internal */
  constructor(call: Call, options: LiveKitOptions) {
    bindMethods(this, LiveKitAttachment.prototype);
    const { encryption = "sframe", onError = console.error } = options;
    [this.#call, this.#options, this.#onError] = [call, options, onError];
    const format = getFormat(encryption);
    // The node that has served the page may be lost before the first track.
    getWorker(format);
    this.#encryption = new RoomEncryption(call, format, onError);
    const roomOptions = { disconnectOnPageLeave: false, ...options.roomOptions };
    this.room = new Room({ ...roomOptions, encryption: this.#encryption.e2eeOptions });
    this.#disconnectRoom = this.room.disconnect;
    // LiveKit's own `disconnect` does nothing between two connections, and the next one would publish again.
    this.room.disconnect = () => this.close();
    // LiveKit calls that for a frozen page too, whatever the option says, but the call outlives a freeze.
    if (!roomOptions.disconnectOnPageLeave) Object.assign(this.room, { onPageLeave: () => undefined });
    this.#encryption.attachRoom(this.room);
    const hasRight = () => this.#target !== "" && call.getStage().maySend;
    this.#devices = new DevicePublisher(this.room, hasRight, onError, () => void this.#disconnectRoom().catch(onError));
    this.#connection = this.room.setE2EEEnabled(true);
    this.#removeListeners = [
      call.on("state", () => this.#followCall()),
      call.on("room", () => this.#followCall()),
      call.on("stage", () => this.#devices.handleRightsChange()),
    ];
    const followCall = () => this.#followCall();
    this.room.on(RoomEvent.ConnectionStateChanged, followCall);
    this.#removeListeners.push(() => this.room.off(RoomEvent.ConnectionStateChanged, followCall));
    // An export limits the key's steps. Without a published track, the first frame would wait for a rotation.
    if (format === keyProviderPageFormat) {
      this.#removeListeners.push(
        call.on("senderKey", () => void format.exportSenderKey(call, 0).catch(() => undefined)),
      );
    }
    this.#followCall();
  }

  /**
   * Resolves at the first connection. It rejects if the room has no gateway, if that refuses the device, or if the
   * attachment closes first. The attachment retries after every failure, until it closes.
   */
  waitConnected(signal?: AbortSignal): Promise<void> {
    return this.#firstConnection.wait(signal);
  }

  /**
   * Turns the given devices on or off. One that is on is captured and published whenever the member has the right to
   * send, also after a rejoin. Its frames leave only while the call can encrypt; see `Call.startSpeaking`. One that
   * is off is neither captured nor published. LiveKit's `setCameraEnabled` and `setMicrophoneEnabled` do the same.
   */
  setDevices(selection: DeviceSelection): void {
    this.#devices.setSelection(selection);
  }

  /** Returns the roster's entry. Show its name, and not the participant's, which LiveKit could change. */
  findMember(participant: Participant): Member | undefined {
    return this.#call.getMember(participant.identity);
  }

  /** Stops the devices and disconnects, as `room.disconnect` and the end of the call do. It does not leave the call. */
  close(): Promise<void> {
    if (this.#closure) return this.#closure;
    for (const removeListener of this.#removeListeners) removeListener();
    this.#firstConnection.reject(this.#call.getState().error ?? new Error("the LiveKit attachment is closed"));
    this.#devices.close();
    this.#controller.abort();
    this.#encryption.close();
    return (this.#closure = this.#connection);
  }

  #followCall(): void {
    const { phase } = this.#call.getState();
    if (phase === "leaving" || phase === "ended") return void this.close();
    const sfuUrl = this.#options.sfuUrl ?? this.#call.getRoom()?.settings.sfu_url;
    const target = phase === "joining" ? "" : JSON.stringify([this.#call.getMembershipId(), sfuUrl]);
    // P6: a browser connects one WebSocket to an address at a time, so a hung dial of LiveKit could block the call's.
    const isPaused = phase === "reconnecting" && (this.#isPaused || this.room.state !== ConnectionState.Connected);
    if (target === this.#target && isPaused === this.#isPaused) return;
    [this.#target, this.#isPaused] = [target, isPaused];
    this.#devices.handleRightsChange();
    this.#controller.abort();
    const { signal } = (this.#controller = new AbortController());
    if (target && !isPaused) this.#connection = this.#connection.then(() => this.#stayConnected(signal));
  }

  /** Returns once `signal` has aborted and the room is disconnected. */
  async #stayConnected(signal: AbortSignal): Promise<void> {
    let disconnection: Promise<void> | undefined;
    signal.addEventListener("abort", () => {
      disconnection = this.#disconnectRoom().catch(this.#onError);
    });
    for (let delay = minRetryDelay; !signal.aborted; delay = Math.min(2 * delay, maxRetryDelay)) {
      const startedAt = this.#clock.getTime();
      await this.#runConnection(signal).catch((error: unknown) => {
        if (signal.aborted) return;
        if (isRefusal(error)) this.#firstConnection.reject(convertToError(error));
        this.#onError(convertToError(error));
      });
      if (this.#clock.getTime() > startedAt + maxRetryDelay) delay = minRetryDelay;
      const timeout = new Deferred<void>();
      const cancelTimer = this.#clock.startTimer(delay * (0.5 + Math.random() / 2), timeout.resolve);
      await timeout.wait(signal).catch(cancelTimer);
    }
    await disconnection;
  }

  /** Returns when LiveKit has ended the connection, and will not restore it by itself. */
  async #runConnection(signal: AbortSignal): Promise<void> {
    const { sfuUrl, connectOptions } = this.#options;
    const { url, token } = await fetchAccess(this.#call, sfuUrl, signal);
    signal.throwIfAborted();
    const rtcConfig = { ...connectOptions?.rtcConfig, ...RoomEncryption.rtcConfig };
    await this.room.connect(url, token, { ...connectOptions, rtcConfig });
    if (this.room.state === ConnectionState.Disconnected) return;
    this.#firstConnection.resolve();
    await new Promise((resolve) => this.room.once(RoomEvent.Disconnected, resolve));
  }
}

function getFormat(encryption: string): PageFormat {
  if (encryption === "sframe") return sframePageFormat;
  if (encryption === "keyProvider") return keyProviderPageFormat;
  throw new RangeError(`encryption is "${encryption}", expected "sframe" or "keyProvider"`);
}

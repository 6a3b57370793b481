import { bindMethods } from "./bind.js";
import { type Bytes, encodeText } from "./bytes.js";
import { Call, type JoinOptions } from "./call.js";
import { type Clock, SystemClock } from "./clock.js";
import type { SocketConstructor } from "./connection.js";
import { exportPublicKey, generateIdentityKey } from "./identity.js";
import { Lobby } from "./lobby.js";
import { probeServer } from "./probe.js";
import { ServerUrls } from "./server-urls.js";
import type { ServerOptions } from "./services.js";
import type { Device } from "./session.js";

const maxDeviceIdSize = 64;
const identityKeySize = 32;

export interface ClientOptions extends ServerOptions {
  /** Distinguishes the devices of a user. A join replaces the membership that the same device had in that call. */
  readonly deviceId: string;
  /** Saves one round trip on the first join. It must be the user of `token`. */
  readonly userId?: string;
  /** Signs the device's memberships; see `generateIdentityKey`. The default is a new key, which nobody can have pinned. */
  readonly identityKey?: CryptoKeyPair;
  /** Defaults to the global class. Node 20 has none, and needs the one of the `ws` package. */
  readonly WebSocket?: SocketConstructor;
  readonly clock?: Clock;
}

/** One device of one user. Each Call has its own connection. */
export class Client {
  readonly #device: Device;
  readonly #pins = new Map<string, Bytes>();
  /** The calls that have not ended. */
  readonly #calls = new Set<Call>();
  #lobby: Lobby | undefined;

  /** Validates `options`. It does no I/O. */
  constructor(options: ClientOptions) {
    bindMethods(this, Client.prototype);
    const serverUrls = new ServerUrls(options.serverUrl, options.fallbackUrls);
    const deviceIdSize = encodeText(options.deviceId).length;
    if (deviceIdSize === 0 || deviceIdSize > maxDeviceIdSize) {
      throw new RangeError(`deviceId has ${deviceIdSize} bytes, expected 1 to ${maxDeviceIdSize}`);
    }
    if (!options.WebSocket && typeof WebSocket === "undefined") {
      throw new TypeError('this runtime has no WebSocket: set the option WebSocket to the class of the "ws" package');
    }
    let identityKey =
      options.identityKey &&
      Promise.resolve({ publicKey: options.identityKey.publicKey, privateKey: options.identityKey.privateKey });
    this.#device = {
      serverUrls,
      transports: new Set(),
      token: options.token,
      deviceId: options.deviceId,
      userId: options.userId ?? "",
      clock: options.clock ?? new SystemClock(),
      socketConstructor: options.WebSocket ?? WebSocket,
      // The health check avoids Chromium's delay of new WebSockets. A custom class has no such delay, and may have TLS
      // settings that `fetch` lacks.
      probeServer: options.WebSocket ? undefined : probeServer,
      isFirefox: typeof navigator !== "undefined" && navigator.userAgent.includes("Firefox/"),
      getIdentityKey: () => (identityKey ??= generateIdentityKey()),
      findPin: (userId, deviceId) => this.#pins.get(formatPinKey(userId, deviceId)),
    };
  }

  /** Without the option `userId`, it is empty until a call has connected. */
  getUserId(): string {
    return this.#device.userId;
  }

  /**
   * Returns the server's known URLs. The first is that of the node that last answered a connection, or the next to try.
   * @internal
   */
  getServerUrls(): Required<Pick<ServerOptions, "serverUrl" | "fallbackUrls">> {
    const [serverUrl = "", ...fallbackUrls] = this.#device.serverUrls.listUrls();
    return { serverUrl, fallbackUrls };
  }

  /**
   * Tells the client that the device has another network, or has one again. Each call and the lobby then test their
   * connection, and dial another if it has not answered after 0.4 s. One without a connection dials at once. A browser's
   * `online` event does the same by itself.
   */
  notifyNetworkChange(): void {
    for (const transport of this.#device.transports ?? []) transport.handleNetworkChange();
  }

  /** Returns the public key that others pin for this device. */
  async getIdentityKey(): Promise<Bytes> {
    return exportPublicKey(await this.#device.getIdentityKey());
  }

  /**
   * Dials and authenticates ahead of a join, and stays connected until `close`. The next `join` or `startJoin` takes
   * the connection, and then has the roster after one round trip. Until then, this returns the same Lobby.
   */
  connect(): Lobby {
    if (!this.#lobby?.isOpen) this.#lobby = new Lobby(this.#device);
    return this.#lobby;
  }

  /**
   * Like `connect`, for a device that is about to join `roomId`. Meanwhile the server loads or enters the room, and the
   * device agrees keys with the members. They see nothing of it, and it gets no media key. `isSender` is the expected
   * option of the join: a listener's lobby reads only the senders, and a wrong value only costs time.
   */
  openLobby(roomId: string, { isSender = false } = {}): Lobby {
    const lobby = this.connect();
    lobby.setRoom(roomId, isSender);
    return lobby;
  }

  /**
   * Joins the call of a room, and the room itself if the user may. It retries until the join is
   * acknowledged or refused, or `signal` aborts. After an abort the call hangs up in the background.
   */
  async join(roomId: string, options: JoinOptions = {}, signal?: AbortSignal): Promise<Call> {
    const call = this.startJoin(roomId, options);
    try {
      await call.waitJoined(signal);
      return call;
    } catch (error) {
      const close = () => call.close();
      call.leave().then(close, close);
      throw error;
    }
  }

  /** Like `join`, but returns without waiting, so listeners that are added at once see every event. */
  startJoin(roomId: string, options: JoinOptions = {}): Call {
    const call = new Call(this.#device, roomId, options, this.#lobby);
    this.#lobby = undefined;
    this.#calls.add(call);
    call.on("state", ({ phase }) => phase === "ended" && this.#calls.delete(call));
    return call;
  }

  /**
   * Requires every membership of a device, in present and future calls, to be signed by `identityKey`.
   * The application stores its pins, and sets them again on a new Client.
   */
  pinIdentity(userId: string, deviceId: string, identityKey: Uint8Array): void {
    if (identityKey.length !== identityKeySize) {
      throw new RangeError(`identityKey has ${identityKey.length} bytes, expected ${identityKeySize}`);
    }
    this.#pins.set(formatPinKey(userId, deviceId), Uint8Array.from(identityKey));
    for (const call of this.#calls) call.applyPin(userId, deviceId);
  }

  unpinIdentity(userId: string, deviceId: string): void {
    this.#pins.delete(formatPinKey(userId, deviceId));
    for (const call of this.#calls) call.applyPin(userId, deviceId);
  }
}

function formatPinKey(userId: string, deviceId: string): string {
  return JSON.stringify([userId, deviceId]);
}

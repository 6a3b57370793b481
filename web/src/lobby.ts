import { bindMethods } from "./bind.js";
import { millisecond } from "./clock.js";
import type { Connection } from "./connection.js";
import type { FrameDates } from "./dating.js";
import { convertToError, ServerError } from "./errors.js";
import { Deferred, Emitter } from "./events.js";
import type { ServerFrame } from "./generated/rollcall/v1/device_pb.js";
import { emptyPreview, LobbyRoom, type Preview } from "./lobby-room.js";
import { applyWelcome, type Device, type LobbyParts } from "./session.js";
import { Transport } from "./transport.js";

/** An authenticated connection that has no call yet. Get one from a Client. */
export class Lobby {
  /** Undefined once the lobby has ended, or a join has taken it. */
  #transport: Transport | undefined;
  readonly #device: Device;
  readonly #connected = new Deferred<string>();
  readonly #events = new Emitter<{ preview: Preview }>();
  #room: LobbyRoom | undefined;
  /** It has the cause if anything but `close` or a join has ended the lobby. */
  #previewWithoutRoom = emptyPreview;
  /** The connection of the last Welcome. */
  #welcomedConnection: Connection | undefined;

  /** @internal */
  constructor(device: Device) {
    bindMethods(this, Lobby.prototype);
    this.#device = device;
    this.#transport = new Transport(device, {
      needsRoster: false,
      handleConnection: () => undefined,
      handleFrame: (connection, frame, dates) => this.#handleFrame(connection, frame, dates),
      handleStatus: () => undefined,
      handleSignOut: (error) => this.#fail(error),
    });
    // A failure is reported by the join.
    device.getIdentityKey().catch(() => undefined);
  }

  /** @internal */
  get isOpen(): boolean {
    return this.#transport !== undefined;
  }

  /** Resolves to the user ID once the server has accepted the token. A refusal is a ServerError, and ends the lobby. */
  waitConnected(signal?: AbortSignal): Promise<string> {
    return this.#connected.wait(signal);
  }

  /** It is empty before the first answer, without `Client.openLobby`, and after the join. */
  getPreview(): Preview {
    return this.#room?.getPreview() ?? this.#previewWithoutRoom;
  }

  /**
   * Resolves once the server has answered, and the device has agreed keys with the members in that answer. It rejects
   * with a refusal that is not retryable.
   */
  async waitPrepared(signal?: AbortSignal): Promise<Preview> {
    const room = this.#room;
    await this.waitConnected(signal);
    if (!room) throw new Error("the lobby has no room: call openLobby, and wait before the join");
    return room.prepared.wait(signal);
  }

  /** Adds a listener for each answer or error, and returns a function that removes it. */
  on(name: "preview", listener: (preview: Preview) => void): () => void {
    return this.#events.on(name, listener);
  }

  /** @internal */
  setRoom(roomId: string, isSender: boolean): void {
    this.#room?.stop();
    this.#room = new LobbyRoom(this.#device, roomId, isSender, () => this.#events.emit("preview", this.getPreview()));
    if (this.#welcomedConnection) this.#room.start(this.#welcomedConnection);
  }

  /** Drops the connection, unless a join has taken it. */
  close(): void {
    this.#end(new Error("the lobby is closed"));
  }

  /** @internal */
  takeParts(): LobbyParts | undefined {
    const [transport, room] = [this.#transport, this.#room];
    this.#transport = this.#room = undefined;
    room?.stop();
    return transport && { transport, room };
  }

  /**
   * Settles `waitConnected` by the join that took the transport before the server had answered.
   * @internal
   */
  followJoin(joined: Promise<unknown>): void {
    joined.then(() => this.#connected.resolve(this.#device.userId), this.#connected.reject);
  }

  #handleFrame(connection: Connection, { messages }: ServerFrame, dates: FrameDates): void {
    try {
      for (const { body } of messages) {
        if (body.case === "welcome") {
          applyWelcome(this.#device, body.value);
          this.#connected.resolve(body.value.userId);
          this.#welcomedConnection = connection;
          this.#room?.start(connection);
        } else if (body.case === "lobbyRoster") {
          this.#room?.handleRoster(body.value, dates);
        } else if (body.case === "reply") {
          this.#room?.handleReply(body.value);
        } else if (body.case === "nodeList") {
          this.#device.serverUrls.setNodeUrls(body.value.nodeUrls);
        } else if (body.case === "error") {
          const refusal = new ServerError(body.value);
          if (!refusal.isRetryable) throw refusal;
          this.#transport?.delayRedial(refusal.retryAfterMs * millisecond);
        }
      }
    } catch (error) {
      this.#fail(convertToError(error));
    }
  }

  #fail(error: Error): void {
    if (this.#room) this.#events.emit("preview", (this.#previewWithoutRoom = { ...emptyPreview, error }));
    this.#end(error);
  }

  #end(cause: Error): void {
    if (!this.#transport) return;
    this.takeParts()?.transport.close();
    this.#connected.reject(cause);
  }
}

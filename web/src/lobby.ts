import { bindMethods } from "./bind.js";
import { millisecond } from "./clock.js";
import { convertToError, ServerError } from "./errors.js";
import { Deferred } from "./events.js";
import type { ServerFrame } from "./generated/rollcall/v1/device_pb.js";
import { applyWelcome, type Device } from "./session.js";
import { Transport } from "./transport.js";

/** An authenticated connection that has no call yet. Get one from a Client. */
export class Lobby {
  /** Undefined once the lobby has ended, or a join has taken it. */
  #transport: Transport | undefined;
  readonly #device: Device;
  readonly #connected = new Deferred<string>();

  /** @internal */
  constructor(device: Device) {
    bindMethods(this, Lobby.prototype);
    this.#device = device;
    this.#transport = new Transport(device, {
      needsRoster: false,
      handleConnection: () => undefined,
      handleFrame: (_, frame) => this.#handleFrame(frame),
      handleStatus: () => undefined,
      handleSignOut: (error) => this.#end(error),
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

  /** Drops the connection, unless a join has taken it. */
  close(): void {
    this.#end(new Error("the lobby is closed"));
  }

  /** @internal */
  takeTransport(): Transport | undefined {
    const transport = this.#transport;
    this.#transport = undefined;
    return transport;
  }

  /**
   * Settles `waitConnected` by the join that took the transport before the server had answered.
   * @internal
   */
  followJoin(joined: Promise<unknown>): void {
    joined.then(() => this.#connected.resolve(this.#device.userId), this.#connected.reject);
  }

  #handleFrame({ messages }: ServerFrame): void {
    try {
      for (const { body } of messages) {
        if (body.case === "welcome") {
          applyWelcome(this.#device, body.value);
          this.#connected.resolve(body.value.userId);
        } else if (body.case === "nodeList") {
          this.#device.serverUrls.setNodeUrls(body.value.nodeUrls);
        } else if (body.case === "error") {
          const refusal = new ServerError(body.value);
          if (!refusal.isRetryable) throw refusal;
          this.#transport?.delayRedial(refusal.retryAfterMs * millisecond);
        }
      }
    } catch (error) {
      this.#end(convertToError(error));
    }
  }

  #end(cause: Error): void {
    if (!this.#transport) return;
    this.takeTransport()?.close();
    this.#connected.reject(cause);
  }
}

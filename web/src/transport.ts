import { type Clock, millisecond, second, Timer } from "./clock.js";
import { Connection, type ConnectionListener, type SocketConstructor } from "./connection.js";
import type { FrameDates } from "./dating.js";
import { convertToError } from "./errors.js";
import type { ServerFrame } from "./generated/rollcall/v1/device_pb.js";
import { getToken, type ServerOptions } from "./services.js";

/** The protocol's 4 s, less a margin for a late timer. */
const keepAliveInterval = 3.9 * second;
const silenceTimeout = 2.5 * second;
/** A script sees no bytes until a whole message has arrived, and a snapshot can be large. */
const snapshotSilenceTimeout = 10 * second;
const maxRedialInterval = second;
const redialTimeout = 6 * second;
const firstDialTimeout = 15 * second;
/**
 * P6: TCP repeats a dropped connection attempt after 1, 3 and 7 s, which can miss a restarted server's
 * grace period. A dial that hangs is therefore probed at this interval, which is below the first of those.
 */
const probeInterval = 0.9 * second;
/** One in this many dials skips the probe, in case something blocks HTTP requests but not WebSockets. */
const unprobedDialPeriod = 32;

export interface TransportOptions extends ServerOptions {
  readonly deviceId: string;
  readonly clock: Clock;
  readonly socketConstructor: SocketConstructor;
  /**
   * Rejects unless the server answers HTTP. Browsers delay each WebSocket by up to 5 s after repeated
   * failures, so a redial probes first and opens one only when it can succeed.
   */
  readonly probeServer: ((signal: AbortSignal, query: string) => Promise<void>) | undefined;
}

export interface TransportListener {
  /** `connection` has sent its Hello, and replaces any earlier one. */
  handleConnection(connection: Connection): void;
  handleFrame(connection: Connection, frame: ServerFrame, dates: FrameDates): void;
  /** `failure` has changed. */
  handleStatus(): void;
}

interface Dial {
  readonly startedAt: number;
  readonly abortController: AbortController;
  /** Aborts the latest probe that the dial's delay has caused. */
  probeAbortController?: AbortController;
  connection?: Connection;
  token?: string;
}

/** Keeps one responsive connection to the home server, and sends keep-alives. It waits for no cryptography. */
export class Transport implements ConnectionListener {
  /** Why there is no responsive connection. Undefined while there is one, and before the first failure. */
  failure: Error | undefined;
  /** The newest open connection. */
  active: Connection | undefined;
  /** A silent connection that still gets keep-alives, until its replacement has delivered a frame. */
  #standby: Connection | undefined;
  #dial: Dial | undefined;
  #dialCount = 0;
  #earliestDialTime = 0;
  #hasConnected = false;
  #query = "";
  /** P6: until it is echoed, the server dates frames by the WebSocket upgrade, which a slow dial may have read late. */
  #needsEcho = false;
  readonly #keepAliveTimer: Timer;
  readonly #silenceTimer: Timer;
  readonly #redialTimer: Timer;
  readonly #dialTimeoutTimer: Timer;
  readonly #probeTimer: Timer;

  constructor(
    private readonly options: TransportOptions,
    private readonly listener: TransportListener,
  ) {
    const { clock } = options;
    this.#keepAliveTimer = new Timer(clock, () => this.sendKeepAlive());
    this.#silenceTimer = new Timer(clock, () =>
      this.#handleFailure(new Error("the server does not answer keep-alives")),
    );
    this.#redialTimer = new Timer(clock, () => void this.#startDial());
    this.#dialTimeoutTimer = new Timer(clock, () => this.#failDial(new Error("the connection attempt timed out")));
    this.#probeTimer = new Timer(clock, () => this.#probeDuringDial());
    void this.#startDial();
  }

  sendKeepAlive(): void {
    this.#standby?.send({ case: "keepAlive", value: {} });
    this.active?.send({ case: "keepAlive", value: {} });
    this.#expectAnswer();
  }

  /** Postpones the next dial, as a closing server asks. */
  delayRedial(delay: number): void {
    this.#earliestDialTime = Math.max(this.#earliestDialTime, this.options.clock.getTime() + delay);
    if (this.#redialTimer.isRunning) this.#scheduleDial();
  }

  /** Gives later dials priority on a busy server. It sees the mark in time only behind a proxy that ends TLS. */
  setResumeMark(isMarked: boolean): void {
    this.#query = isMarked ? "?rollcall-resume" : "";
  }

  /** Undoes `delayRedial`. */
  cancelRedialDelay(): void {
    this.#earliestDialTime = Math.min(this.#earliestDialTime, this.options.clock.getTime() + maxRedialInterval);
    if (this.#redialTimer.isRunning) this.#scheduleDial();
  }

  close(): void {
    this.#cancelDial();
    this.#keepAliveTimer.stop();
    this.#silenceTimer.stop();
    this.#standby?.close();
    this.active?.close();
    this.active = this.#standby = undefined;
  }

  handleOpen(connection: Connection): void {
    const dial = this.#dial;
    if (dial?.connection !== connection || dial.token === undefined) return;
    this.#endDial();
    this.setResumeMark(true);
    // P6: the dial may have preceded a hint, which must not delay a resume.
    this.cancelRedialDelay();
    this.#needsEcho = this.options.clock.getTime() - dial.startedAt >= keepAliveInterval;
    if (this.#standby) this.active?.close();
    else this.#standby = this.active;
    this.active = connection;
    this.#hasConnected = true;
    connection.send({ case: "hello", value: { token: dial.token, deviceId: this.options.deviceId } });
    this.#silenceTimer.stop();
    this.#expectAnswer();
    this.listener.handleConnection(connection);
  }

  handleFrame(connection: Connection, frame: ServerFrame, dates: FrameDates): void {
    if (connection !== this.active) return;
    this.#silenceTimer.stop();
    this.#cancelDial();
    this.#standby?.close();
    this.#standby = undefined;
    this.#dialCount = 0;
    if (this.#needsEcho) this.sendKeepAlive();
    this.#needsEcho = false;
    this.listener.handleFrame(connection, frame, dates);
    if (!this.failure) return;
    this.failure = undefined;
    this.listener.handleStatus();
  }

  handleLoss(connection: Connection, error: Error): void {
    if (connection === this.#dial?.connection) {
      this.#failDial(error);
    } else if (connection === this.#standby) {
      this.#standby = undefined;
    } else if (connection === this.active) {
      this.active = undefined;
      this.#silenceTimer.stop();
      this.#handleFailure(error);
    }
  }

  #expectAnswer(): void {
    this.#keepAliveTimer.start(keepAliveInterval);
    if (!this.active || this.#silenceTimer.isRunning) return;
    this.#silenceTimer.start(this.active.hasSnapshot ? silenceTimeout : snapshotSilenceTimeout);
  }

  #handleFailure(error: Error): void {
    this.failure = error;
    if (!this.#dial && !this.#redialTimer.isRunning) this.#scheduleDial();
    this.listener.handleStatus();
  }

  #scheduleDial(): void {
    this.#redialTimer.start(
      Math.max(this.#earliestDialTime - this.options.clock.getTime(), Math.random() * 250 * millisecond),
    );
  }

  async #startDial(needsProbe = this.#dialCount++ % unprobedDialPeriod !== 0): Promise<void> {
    const { clock, serverUrl, socketConstructor, probeServer } = this.options;
    const dial: Dial = { startedAt: clock.getTime(), abortController: new AbortController() };
    this.#dial = dial;
    this.#earliestDialTime = clock.getTime() + ((1 + Math.random()) * maxRedialInterval) / 2;
    this.#dialTimeoutTimer.start(this.#hasConnected ? redialTimeout : firstDialTimeout);
    if (this.#hasConnected) this.#probeTimer.start(probeInterval);
    try {
      if (needsProbe) await probeServer?.(dial.abortController.signal, this.#query);
      dial.token = await getToken(this.options);
      if (this.#dial !== dial) return;
      dial.connection = new Connection(
        socketConstructor,
        `${serverUrl.replace(/^http/, "ws")}/v1/device${this.#query}`,
        clock,
        this,
      );
    } catch (error) {
      if (this.#dial === dial) this.#failDial(convertToError(error));
    }
  }

  /** Replaces the dial once a probe is answered after one that was not: the server has then just returned. */
  #probeDuringDial(): void {
    const dial = this.#dial;
    if (!dial || !this.options.probeServer) return;
    const unanswered = dial.probeAbortController;
    unanswered?.abort();
    dial.probeAbortController = new AbortController();
    const { signal } = dial.probeAbortController;
    this.#probeTimer.start(probeInterval);
    const handleAnswer = () => {
      if (signal.aborted) return;
      this.#probeTimer.stop();
      if (!unanswered) return;
      this.#cancelDial();
      void this.#startDial(false);
    };
    this.options.probeServer(signal, this.#query).then(handleAnswer, () => undefined);
  }

  #failDial(error: Error): void {
    this.#cancelDial();
    this.#handleFailure(error);
  }

  #cancelDial(): void {
    this.#redialTimer.stop();
    this.#dial?.connection?.close();
    this.#endDial();
  }

  #endDial(): void {
    this.#dialTimeoutTimer.stop();
    this.#probeTimer.stop();
    this.#dial?.abortController.abort();
    this.#dial?.probeAbortController?.abort();
    this.#dial = undefined;
  }
}

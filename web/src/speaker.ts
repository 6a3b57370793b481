import { type Clock, second, Timer } from "./clock.js";
import { convertToError, FrameError } from "./errors.js";
import { Deferred } from "./events.js";
import type { Session } from "./session.js";
import { mayDistributeKeys, maySend } from "./stage.js";

/** How long a device stays a sender after it has stopped speaking, since a reply often follows. */
const senderRetention = 60 * second;

/**
 * Turns a listener into a sender and back. Only the application's calls change `isMuted`, and they do so before they
 * wait, so no reply or earlier call can undo a mute.
 */
export class Speaker {
  /** Lasts until a `start` succeeds. */
  #isPaused = false;
  /** Lasts from an update to a listener until any request to be a sender. */
  #isListening = false;
  /** The running calls of `start` that began after the last mute. */
  readonly #starts = new Set<object>();
  /** Exists while a caller waits for the device to be a sender that may encrypt. */
  #readiness: Deferred<void> | undefined;
  /** The update that `#readiness` waits for, until it has settled. */
  #update: object | undefined;
  readonly #retentionTimer: Timer;

  constructor(
    private readonly session: Session,
    clock: Clock,
    private readonly onChange: () => void,
  ) {
    this.#retentionTimer = new Timer(clock, () => session.willBeSender && session.update({ isSender: false }));
  }

  /** Whether the application's calls forbid sending. */
  get isMuted(): boolean {
    return this.#starts.size === 0 && (this.#isPaused || this.#isListening);
  }

  prepare(): Deferred<void> {
    if (!this.#isPermitted(false)) throw new FrameError("not-permitted");
    return this.#becomeSender();
  }

  async start(signal: AbortSignal | undefined): Promise<void> {
    if (!this.#isPermitted(true)) throw new FrameError("not-permitted");
    signal?.throwIfAborted();
    const readiness = this.#becomeSender();
    const start = {};
    this.#starts.add(start);
    this.session.skipsFirstKeyWait = this.#readiness !== undefined;
    this.session.membership?.poll();
    this.onChange();
    try {
      await readiness.wait(signal);
      if (this.#starts.has(start)) this.#isPaused = false;
    } finally {
      if (this.#starts.delete(start) && this.isMuted) this.stop();
    }
  }

  stop(): void {
    this.#isPaused = true;
    this.#starts.clear();
    if (this.session.stage === "active") this.#retentionTimer.start(senderRetention);
    this.onChange();
  }

  /** Follows each update in which the application states `isSender`. */
  handleUpdate(isSender: boolean): void {
    this.#isListening = !isSender;
    if (!isSender) this.#starts.clear();
    this.onChange();
  }

  /** Must follow every change of the session. */
  handleChange(): void {
    const { session } = this;
    if (session.stage !== "active") {
      this.#retentionTimer.stop();
      this.#settleReadiness(session.error ?? new Error("the device left the call"));
    } else if (this.#readiness && !this.#isPermitted(session.skipsFirstKeyWait)) {
      this.#settleReadiness(new FrameError("not-permitted"));
    } else if (session.membership?.canSend && session.willBeSender && !session.hasQueuedListenerUpdate) {
      this.#settleReadiness();
    } else if (!session.willBeSender && !this.#update) {
      this.#settleReadiness(new Error("a later update has made the device a listener"));
    }
  }

  #isPermitted(isStarting: boolean): boolean {
    return (isStarting ? maySend : mayDistributeKeys)(this.session.membership?.stageRole ?? "speaker");
  }

  #becomeSender(): Deferred<void> {
    const { session } = this;
    if (session.stage !== "active") throw new Error("the call has ended");
    this.#retentionTimer.stop();
    // A device that would not send without this request is paused.
    this.#isPaused ||= this.#isListening || !session.willBeSender;
    this.#isListening = false;
    const readiness = (this.#readiness ??= new Deferred());
    if (!session.willBeSender) {
      const update = (this.#update = session.update({ isSender: true }));
      void update.promise
        .then(() => undefined, convertToError)
        .then((refusal) => {
          if (this.#update !== update) return;
          this.#update = undefined;
          if (refusal) this.#settleReadiness(refusal);
          else this.handleChange();
        });
      // This overlaps the update's round trip.
      session.membership?.ring.agreeWithMembers();
    }
    this.handleChange();
    return readiness;
  }

  #settleReadiness(error?: Error): void {
    if (error) this.#readiness?.reject(error);
    else this.#readiness?.resolve();
    this.#readiness = this.#update = undefined;
    this.session.skipsFirstKeyWait = false;
  }
}

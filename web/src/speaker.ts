import { type Clock, second, Timer } from "./clock.js";
import { FrameError } from "./errors.js";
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
  /** The callers that wait for the device to be a sender that may encrypt, and whether each one starts. */
  readonly #waiters = new Map<Deferred<void>, boolean>();
  readonly #retentionTimer: Timer;

  constructor(
    private readonly session: Session,
    clock: Clock,
    private readonly onChange: () => void,
  ) {
    session.skipsFirstKeyWait = () => this.#starts.size > 0;
    this.#retentionTimer = new Timer(clock, () => session.willBeSender && session.update({ isSender: false }));
  }

  /** Whether the application's calls forbid sending. */
  get isMuted(): boolean {
    return this.#starts.size === 0 && (this.#isPaused || this.#isListening);
  }

  prepare(): Deferred<void> {
    if (!this.#isPermitted(false)) throw new FrameError("not-permitted");
    const readiness = this.#becomeSender(false);
    this.handleChange();
    return readiness;
  }

  async start(signal: AbortSignal | undefined): Promise<void> {
    if (!this.#isPermitted(true)) throw new FrameError("not-permitted");
    signal?.throwIfAborted();
    const readiness = this.#becomeSender(true);
    this.#starts.add(readiness);
    this.session.membership?.poll();
    this.onChange();
    try {
      await readiness.wait(signal);
      if (this.#starts.has(readiness)) this.#isPaused = false;
    } finally {
      this.#waiters.delete(readiness);
      if (this.#starts.delete(readiness) && this.isMuted) this.stop();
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
    if (session.stage !== "active") this.#retentionTimer.stop();
    for (const [readiness, isStarting] of this.#waiters) {
      const failure = this.#findFailure(isStarting);
      if (failure) readiness.reject(failure);
      else if (session.membership?.canSend && !session.hasPendingListenerUpdate) readiness.resolve();
      else continue;
      this.#waiters.delete(readiness);
    }
  }

  #findFailure(isStarting: boolean): Error | undefined {
    const { stage, error, willBeSender, updateRefusal } = this.session;
    if (stage !== "active") return error ?? new Error("the device left the call");
    if (!this.#isPermitted(isStarting)) return new FrameError("not-permitted");
    return willBeSender ? undefined : (updateRefusal ?? new Error("a later update has made the device a listener"));
  }

  #isPermitted(isStarting: boolean): boolean {
    return (isStarting ? maySend : mayDistributeKeys)(this.session.membership?.stageRole ?? "speaker");
  }

  #becomeSender(isStarting: boolean): Deferred<void> {
    const { session } = this;
    if (session.stage !== "active") throw new Error("the call has ended");
    this.#retentionTimer.stop();
    // A device that would not send without this request is paused.
    this.#isPaused ||= this.#isListening || !session.willBeSender;
    this.#isListening = false;
    if (!session.willBeSender) {
      session.update({ isSender: true });
      // This overlaps the update's round trip.
      session.membership?.ring.agreeWithMembers();
    }
    const readiness = new Deferred<void>();
    this.#waiters.set(readiness, isStarting);
    return readiness;
  }
}

import { type Clock, second, Timer } from "./clock.js";
import { convertToError, FrameError } from "./errors.js";
import { Deferred } from "./events.js";
import type { Session } from "./session.js";
import { mayDistributeKeys, maySend } from "./stage.js";

/** How long a device stays a sender after it has stopped speaking, since a reply often follows. */
const senderRetention = 60 * second;

/** Turns a listener into a sender and back. */
export class Speaker {
  /** Makes encryption fail with "not-speaking". */
  isPaused = false;
  /** Exists while a caller waits for the device to be a sender that may encrypt. */
  #readiness: Deferred<void> | undefined;
  /** The update that `#readiness` waits for, until it has settled. */
  #update: object | undefined;
  readonly #retentionTimer: Timer;

  constructor(
    private readonly session: Session,
    clock: Clock,
  ) {
    this.#retentionTimer = new Timer(clock, () => session.willBeSender && session.update({ isSender: false }));
  }

  prepare(): Deferred<void> {
    if (!this.#isPermitted(false)) throw new FrameError("not-permitted");
    this.isPaused ||= !this.session.willBeSender;
    return this.#becomeSender();
  }

  start(): Deferred<void> {
    if (!this.#isPermitted(true)) throw new FrameError("not-permitted");
    const readiness = this.#becomeSender();
    this.isPaused = false;
    this.session.skipsFirstKeyWait = this.#readiness !== undefined;
    this.session.membership?.poll();
    return readiness;
  }

  stop(): void {
    this.isPaused = true;
    if (this.session.stage === "active") this.#retentionTimer.start(senderRetention);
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

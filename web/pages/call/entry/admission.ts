// A join that is refused for now: the page waits in the waiting room, or for the call to open, and then joins again.

import { type Call, type Client, DenialCause, ServerError, waitForAdmission } from "@rollcall/client";
import { sleep } from "../../dom.js";
import { describeJoinFailure } from "../failures.js";
import type { Room } from "../room.js";
import type { CallStatus } from "../status.js";

/** Bounds the rate of joins while a server's answers disagree. */
const minJoinSpacingMs = 1_000;

const createWaitStatus = (label: string, text: string): CallStatus => ({
  severity: "warning",
  label,
  notice: { text: `${text} Keep this page open: it joins by itself.`, canStopWaiting: true },
});
const knocking = createWaitStatus("Waiting", "You are in the waiting room, until a moderator admits you.");
const closed = createWaitStatus("Not open yet", "The call is closed, until a moderator opens it.");
const stopped: CallStatus = {
  severity: "neutral",
  label: "Left",
  notice: { text: "You stopped waiting.", canRejoin: true },
};

export class AdmissionWait {
  /** Replaces the status of the refused call. */
  status: CallStatus | undefined;
  #controller = new AbortController();

  constructor(
    private readonly client: Client,
    private readonly room: Room,
  ) {}

  /** Calls `joinAgain` once a refusal of `call` no longer applies. */
  followCall(call: Call, joinAgain: () => void): void {
    this.#controller.abort();
    const [{ signal }, spacing] = [(this.#controller = new AbortController()), sleep(minJoinSpacingMs)];
    // A wait's status stays during the next attempt, so that a repeated refusal does not flicker.
    if (!this.status?.notice?.canStopWaiting) this.status = undefined;
    call.on("state", ({ phase, error }) => {
      if (signal.aborted || phase === "joining") return;
      const cause = phase === "ended" && error instanceof ServerError ? error.denial?.cause : undefined;
      this.status =
        cause === DenialCause.MUST_KNOCK ? knocking : cause === DenialCause.CALL_CLOSED ? closed : undefined;
      if (!this.status) return;
      const { services, roomId } = this.room;
      const wait =
        this.status === closed ? this.#waitForOpening(signal) : waitForAdmission(services, roomId, { signal });
      Promise.all([wait, spacing]).then(
        () => signal.aborted || joinAgain(),
        (refusal: unknown) => {
          if (!signal.aborted)
            this.status = { severity: "error", label: "Not admitted", notice: describeJoinFailure(refusal) };
        },
      );
    });
    signal.addEventListener("abort", () => {
      if (call.getState().phase === "joining") call.leave().catch(console.warn);
    });
  }

  stop(): void {
    this.#controller.abort();
    this.status = stopped;
  }

  #waitForOpening(signal: AbortSignal): Promise<void> {
    const lobby = this.client.openLobby(this.room.roomId);
    signal.addEventListener("abort", () => lobby.close());
    return new Promise((resolve, reject) => {
      // The lobby asks no more after a final refusal, so the next join says what to do about it.
      lobby.on("preview", ({ isKnown, isClosed, error }) => {
        if ((isKnown && !isClosed) || (error instanceof ServerError && !error.isRetryable)) resolve();
      });
      lobby.waitConnected(signal).catch(reject);
    });
  }
}

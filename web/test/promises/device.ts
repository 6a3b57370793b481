// A device of the TypeScript SDK that writes its requests and observations to a RunRecord.

import { setTimeout as sleep } from "node:timers/promises";
import { encodeHex } from "../../src/bytes.js";
import {
  type Call,
  Client,
  type ClientOptions,
  type Frame,
  FrameError,
  type JoinOptions,
  parseFrameHeader,
} from "../../src/index.js";
import { NetworkPath } from "./network-path.js";
import {
  type DeviceRecord,
  formatGeneration,
  type FrameRecord,
  type MembershipRecord,
  type RunRecord,
} from "./record.js";

const ignoreError = () => undefined;

function getErrorCode(error: unknown): string {
  if (error instanceof FrameError) return error.code;
  throw error;
}

/** One call of a device, through its automatic rejoins. */
export class RecordedCall {
  #membership: MembershipRecord | undefined;
  /** When `#membership` was last known to be the present one. */
  #checkedAtMs = performance.now();
  #endRequestedAtMs: number | undefined;
  #intent: FrameRecord["intent"];
  /** Counts the calls that change `#intent`. */
  #changeCount = 0;
  /** Until then, a frame can overtake its key. */
  #holdUntilMs = 0;
  #version = 0;

  constructor(
    private readonly record: RunRecord,
    private readonly device: DeviceRecord,
    readonly call: Call,
    isSender: boolean,
  ) {
    this.#intent = isSender ? "speaking" : "muted";
    call.on("state", () => this.getMembership());
    call.on("receiverKey", (sender) => void this.#recordKeys(sender));
    call.on("roster", (changes) => {
      const [observer, atMs] = [this.getMembership(), performance.now()];
      for (const change of changes) {
        const reason = change.kind === "removed" ? change.reason : undefined;
        if (observer && change.kind !== "updated")
          record.rosterEvents.push({ observer, atMs, id: change.member.id, reason });
      }
    });
  }

  /** Returns the last membership, after it has recorded any rejoin or end. */
  getMembership(): MembershipRecord | undefined {
    const [id, { phase }, nowMs] = [this.call.getMembershipId(), this.call.getState(), performance.now()];
    const previous = this.#membership;
    if (previous && (id !== previous.id || phase === "ended") && !this.#endRequestedAtMs) previous.lostAtMs ??= nowMs;
    if (id && id !== previous?.id) {
      const times = { requestedAtMs: this.#checkedAtMs, endRequestedAtMs: this.#endRequestedAtMs };
      this.#membership = { id, device: this.device, ...times, versions: [], keyIndexes: new Map() };
      this.record.memberships.push(this.#membership);
    }
    if (id) this.#checkedAtMs = nowMs;
    if (this.#membership && phase === "joined") this.#membership.joinedAtMs ??= nowMs;
    return this.#membership;
  }

  sampleRoster(): void {
    const observer = this.getMembership();
    if (!observer) return;
    const versionsById = new Map(this.call.getRoster().map(({ id, applicationData }) => [id, applicationData[0] ?? 0]));
    const [{ phase }, { isSummary }] = [this.call.getState(), this.call.getRosterSize()];
    this.record.rosterSamples.push({ observer, atMs: performance.now(), phase, isSummary, versionsById });
  }

  /** Encrypts a frame, and passes it to each receiver after its delay. */
  async sendFrame(deliveries: readonly { receiver: RecordedCall; delayMs: number }[]): Promise<void> {
    const [sender, startMs, changeCount, earlierIntent] = [
      this.getMembership(),
      performance.now(),
      this.#changeCount,
      this.#intent,
    ];
    if (!sender) return;
    const plaintext = crypto.getRandomValues(new Uint8Array(8));
    const frame = await this.call.encrypt(plaintext).catch(getErrorCode);
    const intent = changeCount === this.#changeCount ? earlierIntent : "unknown";
    const result = typeof frame === "string" ? frame : parseFrameHeader(frame.data).keyIndex;
    const sent: FrameRecord = { sender, startMs, endMs: performance.now(), intent, result, receptions: [] };
    this.record.frames.push(sent);
    if (typeof frame === "string") return;
    const mustHold = startMs < this.#holdUntilMs;
    await Promise.all(
      deliveries.map(async ({ receiver, delayMs }) => {
        await sleep(delayMs);
        const membership = receiver.getMembership();
        const outcome = await receiver.#decryptFrame(frame, plaintext, mustHold);
        if (membership) sent.receptions.push({ receiver: membership, atMs: performance.now(), outcome });
      }),
    );
  }

  /** Calls a method that mutes or unmutes. It may overlap others. */
  async changeSpeaking(method: "start" | "prepare" | "stop" | "listen", signal?: AbortSignal): Promise<void> {
    const changeCount = ++this.#changeCount;
    if (method === "prepare") {
      // It mutes nobody, but an unmute that it overlaps no longer counts.
      await this.call.prepareToSpeak(signal).catch(ignoreError);
    } else if (method === "start") {
      this.#intent = "unknown";
      const hasStarted = await this.call.startSpeaking(signal).then(() => true, ignoreError);
      if (!hasStarted || changeCount !== this.#changeCount) return;
      [this.#intent, this.#holdUntilMs] = ["speaking", performance.now() + 5_000];
    } else {
      this.#intent = "muted";
      if (method === "stop") this.call.stopSpeaking();
      else await this.call.update({ isSender: false }, signal).catch(ignoreError);
    }
  }

  async updateVersion(): Promise<void> {
    const [membership, version] = [this.getMembership(), ++this.#version];
    const receipt = await this.call.update({ applicationData: Uint8Array.of(version) }).catch(ignoreError);
    if (receipt && membership === this.getMembership())
      membership?.versions.push({ version, acknowledgedAtMs: performance.now() });
  }

  /** Ends the call. `sendRequest` resolves once that is acknowledged. Without it, the device crashes. */
  async endCall(sendRequest?: () => Promise<unknown>): Promise<void> {
    if (this.#endRequestedAtMs) return;
    const membership = this.getMembership();
    this.#endRequestedAtMs = performance.now();
    if (membership) membership.endRequestedAtMs = this.#endRequestedAtMs;
    const receipt = await sendRequest?.().catch(ignoreError);
    if (membership && receipt) membership.leftAtMs = performance.now();
    await this.#recordKeys();
    this.call.close();
    if (membership && !receipt) membership.crashedAtMs = performance.now();
  }

  #decryptFrame(frame: Frame, expected: Uint8Array, mustHold: boolean): Promise<string> {
    return (mustHold ? this.call.decryptOrHold(frame) : this.call.decrypt(frame)).then(
      (plaintext) => (encodeHex(plaintext) === encodeHex(expected) ? "ok" : "wrong-plaintext"),
      getErrorCode,
    );
  }

  async #recordKeys(sender?: string): Promise<void> {
    const membership = this.getMembership();
    for (const key of await this.call.exportReceiverKeys(sender)) {
      const generation = formatGeneration(key.sender, key.index);
      if (key.index <= (membership?.keyIndexes.get(generation) ?? key.index))
        membership?.keyIndexes.set(generation, key.index);
      this.record.secrets.add(encodeHex(key.secret));
    }
  }
}

export class RecordedDevice implements DeviceRecord {
  readonly #path: NetworkPath;
  readonly #client: Client;
  /** The last call. */
  current: RecordedCall | undefined;

  constructor(
    private readonly record: RunRecord,
    readonly name: string,
    readonly serverIndex: number,
    delayMs: number,
    options: ClientOptions,
  ) {
    this.#path = new NetworkPath(delayMs, (data) => record.uploads.push(data));
    this.#client = new Client({ ...options, WebSocket: this.#path.createSocketClass() });
  }

  startJoin(roomId: string, options: JoinOptions): RecordedCall {
    return (this.current = new RecordedCall(
      this.record,
      this,
      this.#client.startJoin(roomId, options),
      options.isSender ?? false,
    ));
  }

  /** Cuts the device off until `wait` has settled. */
  async cutPath(wait: () => Promise<unknown>): Promise<void> {
    const endFault = this.record.beginFault(this);
    this.#path.setCut(true);
    try {
      await wait();
    } finally {
      this.#path.setCut(false);
      endFault();
    }
  }

  resetConnections(): void {
    this.record.beginFault(this)();
    this.#path.resetConnections();
  }
}

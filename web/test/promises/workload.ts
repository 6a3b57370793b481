// A seeded run of devices of the TypeScript SDK against real servers, with faults of both.

import { setTimeout as sleep } from "node:timers/promises";
import { type Clock, createServices, decodeMembershipId, JoinRule, SystemClock } from "../../src/index.js";
import type { Cluster } from "../support/cluster.js";
import { waitUntil } from "../support/wait.js";
import { type RecordedCall, RecordedDevice } from "./device.js";
import { RunRecord } from "./record.js";

/** The device whose clock stops while it is cut off, so that it breaks P4. */
export const plantedDeviceName = "planted";
const serverCount = 3;
const randomDeviceCount = 9;
/** A longer delay of the test's event loop or of a server's answer is recorded as a fault. */
const maxStallMs = 1_000;
const timeoutMs = 120_000;

type Choose = <Value>(values: readonly Value[]) => Value;

/** Each actor has a generator of its own, so that its choices do not depend on the others' timing. */
function createChooser(seed: number, actorIndex: number): Choose {
  let state = seed * 1_000 + actorIndex;
  return (values) => {
    state = (state + 0x9e3779b9) | 0;
    let mixed = Math.imul(state ^ (state >>> 16), 0x85ebca6b);
    mixed = Math.imul(mixed ^ (mixed >>> 13), 0xc2b2ae35);
    return values[((mixed ^ (mixed >>> 16)) >>> 0) % values.length] as (typeof values)[number];
  };
}

export interface WorkloadOptions {
  readonly seed: number;
  /** The random faults end after it. */
  readonly faultDurationMs: number;
  /** Adds outages that outlast a lease, and faults of every server. */
  readonly hasLongFaults: boolean;
  /** After the faults, the run lasts until this returns true. */
  readonly isComplete: (record: RunRecord) => boolean;
}

export class Workload {
  readonly #record = new RunRecord();
  readonly #devices: RecordedDevice[] = [];
  readonly #rooms;
  #roomId = "";
  #faultsEndAtMs = Infinity;
  #isRunning = true;

  constructor(
    private readonly cluster: Cluster,
    private readonly options: WorkloadOptions,
  ) {
    const { url, token } = cluster.getServer(0);
    this.#rooms = createServices({ serverUrl: url, token }).rooms;
  }

  async run(): Promise<RunRecord> {
    ({ roomId: this.#roomId } = await this.#rooms.createRoom({ joinRule: JoinRule.PUBLIC }));
    const servers = Array.from({ length: serverCount }, (_, index) => index);
    const observers = [
      this.#exchangeFrames(),
      this.#sampleRosters(),
      ...servers.map((index) => this.#watchServer(index)),
    ];
    this.#faultsEndAtMs = performance.now() + this.options.faultDurationMs;
    try {
      await Promise.all([
        ...servers.map(async (index) => this.#joinCall(await this.#createDevice(`steady${index}`, index))),
        ...Array.from({ length: randomDeviceCount }, (_, index) => this.#runRandomDevice(index)),
        this.#cutSendersOff(),
        this.#crashDevice(),
        this.#injectServerFaults(),
      ]);
      const deadlineMs = performance.now() + timeoutMs;
      // P7 needs joiners that get a generation which has been in use.
      while (!this.options.isComplete(this.#record) && performance.now() < deadlineMs) {
        const count = this.#devices.length;
        await this.#joinCall(await this.#createDevice(`late${count}`, count % serverCount), false);
        await sleep(2_500);
      }
    } finally {
      [this.#isRunning, this.#faultsEndAtMs] = [false, 0];
      await Promise.all(this.#devices.map(async ({ current }) => current?.endCall()));
      await Promise.all(observers);
    }
    return this.#record;
  }

  async #createDevice(name: string, serverIndex: number, delayMs = 0, clock?: Clock): Promise<RecordedDevice> {
    const { url: serverUrl } = this.cluster.getServer(serverIndex);
    const token = await this.cluster.issueToken(serverIndex, name);
    const device = new RecordedDevice(this.#record, name, serverIndex, delayMs, {
      serverUrl,
      token,
      deviceId: name,
      clock,
    });
    this.#devices.push(device);
    return device;
  }

  async #joinCall(device: RecordedDevice, isSender = true, prefersSummary = false): Promise<RecordedCall> {
    const joining = device.startJoin(this.#roomId, { isSender, prefersSummary });
    await joining.call.waitJoined(AbortSignal.timeout(timeoutMs));
    return joining;
  }

  /** P2. */
  async #crashDevice(): Promise<void> {
    await (await this.#joinCall(await this.#createDevice("crashed", 0))).endCall();
  }

  /** P4 and P6: a member leaves while two senders are cut off, for longer than a lease. One of them has the planted fault. */
  async #cutSendersOff(): Promise<void> {
    const clock = new SystemClock();
    let stoppedTime: number | undefined;
    const stoppingClock: Clock = {
      getTime: () => stoppedTime ?? clock.getTime(),
      getActiveTime: () => clock.getActiveTime(),
      startTimer: (delay, callback) => clock.startTimer(delay, callback),
    };
    const [planted, honest, leaver] = await Promise.all([
      this.#createDevice(plantedDeviceName, 1, 0, stoppingClock),
      this.#createDevice("cut", 1),
      this.#createDevice("leaver", 0),
    ]);
    const leaverCall = await this.#joinCall(leaver);
    const senderCalls = await Promise.all([this.#joinCall(planted), this.#joinCall(honest)]);
    await waitUntil("the leaver has the senders' keys", timeoutMs, async () => {
      const transfers = senderCalls.map(async ({ call }) =>
        leaverCall.call.decrypt(await call.encrypt(new Uint8Array())),
      );
      return (await Promise.allSettled(transfers)).every(({ status }) => status === "fulfilled");
    });
    const outage = async () => {
      stoppedTime = clock.getTime();
      await leaverCall.endCall(() => leaverCall.call.leave());
      await sleep(15_100);
      const id = senderCalls[1].call.getMembershipId() ?? "";
      const { url: serverUrl } = this.cluster.getServer(honest.serverIndex);
      const { rooms } = createServices({
        serverUrl,
        token: await this.cluster.issueToken(honest.serverIndex, `steady${honest.serverIndex}`),
      });
      await waitUntil("the lease of the sender that is cut off has ended", timeoutMs, async () => {
        await sleep(500);
        const roster = await rooms.getRoster({ roomId: this.#roomId }).catch(() => undefined);
        return roster?.entries.every(({ membershipId }) => decodeMembershipId(membershipId) !== id);
      });
      await senderCalls[0].sendFrame([]);
      await senderCalls[0].endCall();
    };
    await planted.cutPath(() => honest.cutPath(outage));
  }

  async #runRandomDevice(index: number): Promise<void> {
    const choose = createChooser(this.options.seed, index);
    const serverIndex = index % serverCount;
    const device = await this.#createDevice(`random${index}`, serverIndex, choose([0, 0, 20, 150]));
    const userId = `@${device.name}:${this.cluster.getServer(serverIndex).name}`;
    const joinCall = () => this.#joinCall(device, choose([true, true, false]), choose([true, false]));
    let current = await joinCall();
    const rejoinAfter = async (sendRequest?: () => Promise<unknown>) => {
      await current.endCall(sendRequest);
      await sleep(choose([0, 500, 4_000]));
      current = await joinCall();
    };
    const removeFromCall = async () => {
      const sendRemoval = () => this.#rooms.removeFromCall({ roomId: this.#roomId, userId }).catch(() => undefined);
      await waitUntil("the removal is acknowledged", timeoutMs, sendRemoval);
      // The next join must follow the removal on the home server too.
      return waitUntil("the call has ended", timeoutMs, () => current.call.getState().phase === "ended");
    };
    const changeSpeaking = async () => {
      for (let remaining = choose([1, 2, 4]); remaining > 0; remaining--) {
        const signal = choose([true, false, false]) ? AbortSignal.timeout(choose([1, 30])) : undefined;
        void current.changeSpeaking(choose(["start", "start", "start", "prepare", "stop", "listen"] as const), signal);
        await sleep(choose([0, 10, 300]));
      }
    };
    const outagesMs = [500, 3_000, 8_000, ...(this.options.hasLongFaults ? [13_000, 26_000] : [])];
    // Two devices in three have rare faults, so that P5 covers them for most of the run.
    const requests = [changeSpeaking, changeSpeaking, () => current.updateVersion()];
    const actions: (() => unknown)[] = [
      ...Array.from({ length: index < serverCount ? 2 : 12 }, () => requests).flat(),
      () => rejoinAfter(() => current.call.leave()),
      () => rejoinAfter(removeFromCall),
      () => rejoinAfter(),
      () => device.cutPath(() => Promise.all([sleep(choose(outagesMs)), changeSpeaking()])),
      () => device.resetConnections(),
    ];
    while (performance.now() < this.#faultsEndAtMs) {
      await choose(actions)();
      await sleep(choose([100, 1_000, 3_000]));
    }
  }

  async #injectServerFaults(): Promise<void> {
    const { seed, hasLongFaults } = this.options;
    const choose = createChooser(seed, randomDeviceCount);
    await sleep(5_000);
    while (performance.now() < this.#faultsEndAtMs) {
      const index = hasLongFaults ? choose([0, 1, 2]) : 2;
      const endFault = this.#record.beginFault(index);
      const pauseMs = choose(hasLongFaults ? [0, 0, 2_000, 8_000, 17_000, 35_000] : [0, 4_000]);
      if (pauseMs === 0) await this.cluster.restartServer(index);
      else {
        const { pid } = this.cluster.getServer(index);
        process.kill(pid, "SIGSTOP");
        await sleep(pauseMs);
        process.kill(pid, "SIGCONT");
      }
      endFault();
      await sleep(hasLongFaults ? choose([3_000, 20_000, 30_000]) : 4_000);
    }
  }

  #listCalls(): RecordedCall[] {
    return this.#devices.flatMap(({ current }) => (current?.call.getMembershipId() ? current : []));
  }

  async #exchangeFrames(): Promise<void> {
    const choose = createChooser(this.options.seed, randomDeviceCount + 1);
    const transfers = [];
    while (this.#isRunning) {
      await sleep(200);
      const calls = this.#listCalls();
      for (const sender of calls) {
        const receivers = new Set([choose(calls), choose(calls), choose(calls)].filter((call) => call !== sender));
        transfers.push(
          sender.sendFrame([...receivers].map((receiver) => ({ receiver, delayMs: choose([0, 0, 500, 3_500]) }))),
        );
      }
    }
    await Promise.all(transfers);
  }

  /** Also records the stalls of this process, which pause every device. */
  async #sampleRosters(): Promise<void> {
    while (this.#isRunning) {
      const startMs = performance.now();
      // A round trip takes several turns of the event loop, so a steady lag adds up as it does here.
      for (let count = 0; count < 5; count++) await sleep(100);
      if (performance.now() - startMs > maxStallMs) this.#record.beginFault("all", startMs)();
      for (const call of this.#listCalls()) call.sampleRoster();
    }
  }

  /** A server that a busy machine stalls is not up. */
  async #watchServer(index: number): Promise<void> {
    while (this.#isRunning) {
      await sleep(250);
      const startMs = performance.now();
      await fetch(`${this.cluster.getServer(index).url}/healthz`, { method: "HEAD" }).catch(() => undefined);
      if (performance.now() - startMs > maxStallMs) this.#record.beginFault(index, startMs)();
    }
  }
}

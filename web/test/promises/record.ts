// What the devices of a run have asked for and observed. Times are milliseconds of `performance.now()`.

import type { CallState, LeaveReason, MembershipId } from "../../src/index.js";

export interface DeviceRecord {
  readonly name: string;
  readonly serverIndex: number;
}

export interface MembershipRecord {
  readonly id: MembershipId;
  readonly device: DeviceRecord;
  /** No Join of this membership was sent earlier. */
  readonly requestedAtMs: number;
  joinedAtMs?: number;
  /** When the workload began to end it, by a hang-up, a removal, a replacement or a crash. */
  endRequestedAtMs?: number;
  /** When that end was acknowledged. */
  leftAtMs?: number;
  /** When its device was closed without a hang-up. */
  crashedAtMs?: number;
  /** When its device learnt of an end that the workload had not asked for. */
  lostAtMs?: number;
  /** The acknowledged values of the first byte of its application data. They only grow. */
  readonly versions: { readonly version: number; readonly acknowledgedAtMs: number }[];
  /** The lowest key index that it has held of each generation, by `formatGeneration`. */
  readonly keyIndexes: Map<string, bigint>;
}

/** The period in which a device was cut off or reset, or a server was down. A stall of the test's process affects all. */
export interface Fault {
  readonly target: DeviceRecord | number | "all";
  readonly startMs: number;
  endMs: number;
}

export interface RosterEvent {
  readonly observer: MembershipRecord;
  readonly atMs: number;
  readonly id: MembershipId;
  /** Undefined for an addition. */
  readonly reason: LeaveReason | undefined;
}

export interface RosterSample {
  readonly observer: MembershipRecord;
  readonly atMs: number;
  readonly phase: CallState["phase"];
  readonly isSummary: boolean;
  readonly versionsById: Map<MembershipId, number>;
}

export interface Reception {
  readonly receiver: MembershipRecord;
  readonly atMs: number;
  /** "ok", "wrong-plaintext", or the code of a FrameError. */
  readonly outcome: string;
}

export interface FrameRecord {
  readonly sender: MembershipRecord;
  readonly startMs: number;
  readonly endMs: number;
  /** What the application's calls have asked for. It is "unknown" while an unmute runs, and after one has failed. */
  readonly intent: "speaking" | "muted" | "unknown";
  /** The key index, or the code of a FrameError. */
  readonly result: bigint | string;
  readonly receptions: Reception[];
}

export class RunRecord {
  memberships: MembershipRecord[] = [];
  faults: Fault[] = [];
  rosterEvents: RosterEvent[] = [];
  rosterSamples: RosterSample[] = [];
  frames: FrameRecord[] = [];
  /** Every media key that a device has received, in hex. */
  secrets = new Set<string>();
  /** Every WebSocket message that a device has sent. */
  uploads: Uint8Array[] = [];

  /** Returns the function that ends the fault. */
  beginFault(target: Fault["target"], startMs = performance.now()): () => void {
    const fault = { target, startMs, endMs: Infinity };
    this.faults.push(fault);
    return () => void (fault.endMs = performance.now());
  }
}

export const formatGeneration = (sender: MembershipId, keyIndex: bigint) => `${sender} ${keyIndex >> 16n}`;

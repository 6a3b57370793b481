// Checks a record against P2 to P7 of docs/promises.md, and against the rule that a muted device encrypts nothing.

import { LeaveReason, type MembershipId } from "../../src/index.js";
import { type DeviceRecord, type Fault, formatGeneration, type MembershipRecord, type RunRecord } from "./record.js";

export const rules = ["P2", "P3", "P4", "P5", "P6", "P7", "mute"] as const;
export type Rule = (typeof rules)[number];

export interface Violation {
  readonly rule: Rule;
  /** The device that has misbehaved. */
  readonly device: string;
  readonly description: string;
}

export interface Verdict {
  readonly violations: Violation[];
  /** The observations to which each rule applied. */
  readonly checkCounts: Record<Rule, number>;
}

const allowanceMs = 10_000;
/** Keep-alives are 5 s apart, so a shorter outage leaves a gap of under 15 s. */
const maxHarmlessOutageMs = 9_000;
/** A device must reach a server within 5 s of its return, and needs a moment to redial. */
const resumeWindowMs = 6_000;

const isFinal = (reason: LeaveReason | undefined) =>
  reason !== undefined && reason !== LeaveReason.ENTRY_EXPIRED && reason !== LeaveReason.OUT_OF_VIEW;
const isBefore = (timeMs: number | undefined, limitMs: number) => timeMs !== undefined && timeMs < limitMs;
const describe = ({ device, id }: MembershipRecord) => `${device.name}/${id.slice(0, 6)}`;

export function checkRecord(record: RunRecord): Verdict {
  return new Checker(record).checkAll();
}

class Checker {
  readonly #verdict: Verdict = { violations: [], checkCounts: { P2: 0, P3: 0, P4: 0, P5: 0, P6: 0, P7: 0, mute: 0 } };
  readonly #membershipsById: Map<MembershipId, MembershipRecord>;
  /** A leave is dated by its acknowledgement or its first sighting, whichever is earlier. */
  readonly #leaveTimesMs = new Map<MembershipId, number>();
  readonly #lastAttachedTimesMs = new Map<MembershipRecord, number>();

  constructor(private readonly record: RunRecord) {
    this.#membershipsById = new Map(record.memberships.map((membership) => [membership.id, membership]));
    for (const { id, leftAtMs } of record.memberships) this.#leaveTimesMs.set(id, leftAtMs ?? Infinity);
    for (const { id, atMs, reason } of record.rosterEvents) {
      if (isFinal(reason)) this.#leaveTimesMs.set(id, Math.min(this.#getLeaveTime(id), atMs));
    }
    for (const { observer, atMs, phase } of record.rosterSamples) {
      if (phase === "joined" && this.#isAttached(observer.device, atMs)) this.#lastAttachedTimesMs.set(observer, atMs);
    }
  }

  checkAll(): Verdict {
    this.#checkRosterSamples();
    this.#checkRosterEvents();
    this.#checkMemberships();
    this.#checkFrames();
    this.#checkKeys();
    return this.#verdict;
  }

  #check(rule: Rule, isKept: boolean, culprit: MembershipRecord, atMs: number, getProblem: () => string): void {
    this.#verdict.checkCounts[rule]++;
    if (isKept) return;
    const description = `at ${Math.round(atMs)} ms, ${describe(culprit)} ${getProblem()}`;
    this.#verdict.violations.push({ rule, device: culprit.device.name, description });
  }

  #getLeaveTime(id: MembershipId): number {
    return this.#leaveTimesMs.get(id) ?? Infinity;
  }

  /** Returns whether `target` had no fault from an allowance before `startMs` until `endMs`. */
  #isSettled(target: Fault["target"], startMs: number, endMs = startMs): boolean {
    return this.record.faults.every(
      (fault) =>
        (fault.target !== target && fault.target !== "all") ||
        fault.startMs > endMs ||
        fault.endMs < startMs - allowanceMs,
    );
  }

  #isAttached(device: DeviceRecord, startMs: number, endMs = startMs): boolean {
    return this.#isSettled(device, startMs, endMs) && this.#isSettled(device.serverIndex, startMs, endMs);
  }

  /** Returns whether P6 lets the membership end by `atMs`: its device was cut off for long, or as its server returned. */
  #mayExpire({ device, requestedAtMs }: MembershipRecord, atMs: number): boolean {
    const faults = this.record.faults.filter(({ startMs, endMs }) => startMs < atMs && endMs > requestedAtMs);
    const outages = faults.filter(({ target }) => target === device || target === "all");
    const isNear = (left: Fault, right: Fault) =>
      left.startMs < right.endMs + resumeWindowMs && right.startMs < left.endMs + resumeWindowMs;
    return outages.some((outage) => {
      const nearby = outages.filter((other) => isNear(outage, other));
      const spanMs = Math.max(...nearby.map(({ endMs }) => endMs)) - Math.min(...nearby.map(({ startMs }) => startMs));
      return (
        spanMs > maxHarmlessOutageMs ||
        faults.some((fault) => fault.target === device.serverIndex && isNear(outage, fault))
      );
    });
  }

  /** Returns whether it has joined over 10 s before `startMs`, and neither the workload nor its lease has ended it by `endMs`. */
  #isEstablished(membership: MembershipRecord, startMs: number, endMs = startMs): boolean {
    const { joinedAtMs, endRequestedAtMs } = membership;
    if (!isBefore(joinedAtMs, startMs - allowanceMs) || isBefore(endRequestedAtMs, endMs)) return false;
    // A device learns of its lease's end only when it is attached again.
    return endMs <= (this.#lastAttachedTimesMs.get(membership) ?? 0) || !this.#mayExpire(membership, endMs);
  }

  #checkRosterSamples(): void {
    for (const { observer, atMs, phase, isSummary, versionsById } of this.record.rosterSamples) {
      if (!this.#isAttached(observer.device, atMs) || isBefore(observer.endRequestedAtMs, atMs)) continue;
      const hasJoined = phase === "joined" || phase === "reconnecting";
      if (atMs > observer.requestedAtMs + allowanceMs)
        this.#check("P6", hasJoined, observer, atMs, () => `is ${phase}`);
      if (!hasJoined) continue;
      for (const member of this.record.memberships) {
        const version = versionsById.get(member.id);
        const checkAbsence = (rule: Rule) =>
          this.#check(rule, version === undefined, observer, atMs, () => `still lists ${describe(member)}`);
        const { serverIndex } = member.device;
        const silentAtMs = member.crashedAtMs ?? Infinity;
        const wasConnected = [serverIndex, observer.device.serverIndex].every((index) =>
          this.#isSettled(index, silentAtMs, atMs),
        );
        if (atMs > silentAtMs + (wasConnected ? 30_000 : 60_000)) checkAbsence("P2");
        if (!this.#isSettled(serverIndex, atMs)) continue;
        if (atMs > this.#getLeaveTime(member.id) + allowanceMs) checkAbsence("P3");
        if (isSummary || !this.#isEstablished(member, atMs)) continue;
        const expected = member.versions.findLast(({ acknowledgedAtMs }) => acknowledgedAtMs < atMs - allowanceMs);
        const isCurrent = version !== undefined && version >= (expected?.version ?? 0);
        this.#check("P3", isCurrent, observer, atMs, () => `has version ${version} of ${describe(member)}`);
      }
    }
  }

  #checkRosterEvents(): void {
    const finalRemovals = new Set<string>();
    for (const { observer, atMs, id, reason } of this.record.rosterEvents) {
      const [member, pair] = [this.#membershipsById.get(id), `${observer.id} ${id}`];
      if (isFinal(reason)) finalRemovals.add(pair);
      if (!member) continue;
      const isConnected = this.#isAttached(observer.device, atMs) && this.#isSettled(member.device.serverIndex, atMs);
      if (reason === undefined) {
        const isLate = isConnected && atMs > this.#getLeaveTime(id) + 5_000;
        this.#check(
          "P3",
          !isLate && !finalRemovals.has(pair),
          observer,
          atMs,
          () => `adds the leaver ${describe(member)}`,
        );
      } else if (isFinal(reason) || (isConnected && reason === LeaveReason.ENTRY_EXPIRED)) {
        const isRightful = isBefore(member.endRequestedAtMs, atMs) || this.#mayExpire(member, atMs);
        this.#check("P6", isRightful, observer, atMs, () => `removes ${describe(member)} as ${LeaveReason[reason]}`);
      }
    }
  }

  #checkMemberships(): void {
    for (const membership of this.record.memberships) {
      const { lostAtMs } = membership;
      const isKept = lostAtMs === undefined || this.#mayExpire(membership, lostAtMs);
      this.#check("P6", isKept, membership, lostAtMs ?? 0, () => "has lost its membership");
    }
  }

  #checkFrames(): void {
    const removalTimesMs = new Map<string, number>();
    for (const { observer, id, atMs, reason } of this.record.rosterEvents) {
      if (reason === LeaveReason.REMOVED_FROM_CALL) removalTimesMs.set(`${observer.id} ${id}`, atMs);
    }
    for (const { sender, startMs, endMs, intent, result, receptions } of this.record.frames) {
      const isSent = typeof result === "bigint";
      if (intent === "muted") this.#check("mute", !isSent, sender, startMs, () => "encrypts while it is muted");
      const isCovered = (party: MembershipRecord, untilMs: number) =>
        this.#isEstablished(party, startMs, untilMs) && this.#isAttached(party.device, startMs, untilMs);
      if (intent === "speaking" && isCovered(sender, endMs))
        this.#check("P5", isSent, sender, startMs, () => `withholds a frame as ${result}`);
      for (const { receiver, atMs, outcome } of receptions) {
        const isWrongKey = outcome === "wrong-plaintext" || outcome === "authentication";
        // A moderator's removal also stops the frames that are on their way.
        const isRemoved = isBefore(removalTimesMs.get(`${receiver.id} ${sender.id}`), atMs);
        if (
          isWrongKey ||
          (intent === "speaking" && !isRemoved && isCovered(sender, endMs) && isCovered(receiver, atMs))
        ) {
          const getProblem = () =>
            `gets ${outcome} for key ${result} of ${describe(sender)}, sent at ${Math.round(startMs)} ms`;
          this.#check("P5", outcome === "ok", receiver, atMs, getProblem);
        }
      }
    }
  }

  #checkKeys(): void {
    for (const { sender, startMs, endMs, result: keyIndex } of this.record.frames) {
      if (typeof keyIndex !== "bigint") continue;
      const generation = formatGeneration(sender.id, keyIndex);
      for (const holder of this.record.memberships) {
        const heldIndex = holder.keyIndexes.get(generation);
        if (startMs > this.#getLeaveTime(holder.id) + 15_000)
          this.#check(
            "P4",
            heldIndex === undefined,
            sender,
            startMs,
            () => `uses a key of the leaver ${describe(holder)}`,
          );
        // A key derives the later steps of its generation.
        if (heldIndex !== undefined && endMs < holder.requestedAtMs - 2_000)
          this.#check(
            "P7",
            heldIndex > keyIndex,
            sender,
            startMs,
            () => `uses a key of the later joiner ${describe(holder)}`,
          );
      }
    }
    const uploads = Buffer.concat(this.record.uploads);
    for (const secret of this.record.secrets) {
      if (uploads.includes(secret, 0, "hex"))
        this.#verdict.violations.push({ rule: "P7", device: "", description: `a server got the key ${secret}` });
    }
  }
}

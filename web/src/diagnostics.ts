// The causes of missing media. docs/developer-guide.md has the action for each, and the Go SDK has the same rules.

import { millisecond, second } from "./clock.js";
import type { FrameErrorCode } from "./errors.js";
import { LeaveReason } from "./generated/rollcall/v1/event_pb.js";
import { keyValidity, type Peer } from "./keyring/state.js";
import type { Membership } from "./membership.js";
import { getServerName, type Member, type RosterChange } from "./roster.js";

/** A sender counts as cut off for this long, since the device cannot learn whether it has left meanwhile. */
const cutOffRetention = 600 * second;
const maxCutOffCount = 256;
/**
 * How long after its backoff an unanswered key request still shows a missing key. Frames that lack the key repeat the
 * request by then, and a single forged frame does not.
 */
const missRetention = 2 * second;

export type Cause =
  /** The member's identity key contradicts this device's pin. */
  | "pin-mismatch"
  /** The member is pinned, and its identity has yet to arrive. */
  | "pin-unproven"
  /** The room's stage gives no right to send. */
  | "not-permitted"
  /** This device is not attached to its home server. */
  | "disconnected"
  /** The home server answers, but confirms no members. */
  | "home-unconfirmed"
  /** The member's server has not confirmed it lately. */
  | "server-unconfirmed"
  /** The sender has left the roster because its server stayed unconfirmed. It may return. */
  | "cut-off"
  /** The sender's key has not arrived. If that lasts, the sender is silent, or rejects this device's identity. */
  | "missing-key"
  /** This device is no sender. */
  | "listener"
  /** This device has yet to call `startSpeaking`. */
  | "not-speaking"
  /** This device's next key is on its way to the members. */
  | "key-pending";

/** The media between this device and one other member. */
export interface MemberDiagnosis {
  readonly member: Member;
  /** Undefined if the media passes. */
  readonly cause: Cause | undefined;
  /** The time since the member's server confirmed it, if that is known. */
  readonly confirmationAgeMs: number | undefined;
}

export interface Diagnostics {
  /** Why `encrypt` fails, if it does. */
  readonly sendCause: Cause | undefined;
  /** Every other sender, with the reason why this device cannot decrypt it, if there is one. */
  readonly senders: MemberDiagnosis[];
  /** The members that this device, as a sender, refuses its newest key. */
  readonly withheld: MemberDiagnosis[];
}

/** What the call knows besides its membership. */
export interface DiagnosisInput {
  readonly now: number;
  readonly isConnected: boolean;
  /** Why the application may not use the own key. */
  readonly refusal: FrameErrorCode | undefined;
}

export class Diagnostician {
  #cutOffSenders: { readonly member: Member; readonly expiredAt: number }[] = [];

  /** Keeps the senders whose entries have expired, until their server has a member again. */
  applyChanges(changes: readonly RosterChange[], now: number): void {
    for (const change of changes) {
      const { member } = change;
      if (change.kind === "added" && this.#cutOffSenders.length > 0) {
        const serverName = getServerName(member);
        this.#cutOffSenders = this.#cutOffSenders.filter((lost) => getServerName(lost.member) !== serverName);
      } else if (change.kind === "removed" && change.reason === LeaveReason.ENTRY_EXPIRED && member.isSender) {
        this.#cutOffSenders = [...this.#cutOffSenders.slice(1 - maxCutOffCount), { member, expiredAt: now }];
      }
    }
  }

  diagnoseCall(membership: Membership | undefined, { now, isConnected, refusal }: DiagnosisInput): Diagnostics {
    const [senders, withheld]: [MemberDiagnosis[], MemberDiagnosis[]] = [[], []];
    const self = membership?.ring.sender.table.self;
    if (!membership || !self) return { sendCause: "disconnected", senders, withheld };
    const { sender, isSender } = membership.ring;
    // It explains every key that does not pass.
    const homeCause = !isConnected ? "disconnected" : self.origin.isFresh(now) ? undefined : "home-unconfirmed";
    const newest = sender.pending ?? sender.current;
    for (const peer of sender.table.peersById.values()) {
      const isFresh = peer.origin.isFresh(now);
      const isWithheld = isSender && (peer.isBlocked || (!isFresh && !newest?.hasHolder(peer)));
      const member = peer !== self && (peer.isSender || isWithheld) && membership.roster.getMember(peer.id);
      if (!member) continue;
      const { confirmedAt } = peer.origin;
      const confirmationAgeMs = confirmedAt === 0 ? undefined : (now - confirmedAt) / millisecond;
      const pinCause = !peer.isBlocked ? undefined : member.isRejected ? "pin-mismatch" : "pin-unproven";
      const pathCause = homeCause ?? (isFresh ? undefined : "server-unconfirmed");
      if (isWithheld) withheld.push({ member, cause: pinCause ?? pathCause, confirmationAgeMs });
      if (peer.isSender)
        senders.push({ member, cause: pinCause ?? findReceiveCause(peer, pathCause, now), confirmationAgeMs });
    }
    for (const { member, expiredAt } of this.#cutOffSenders) {
      if (now - expiredAt < cutOffRetention) senders.push({ member, cause: "cut-off", confirmationAgeMs: undefined });
    }
    let sendCause: Cause | undefined;
    if (refusal === "not-permitted" || refusal === "not-speaking") sendCause = refusal;
    else if (!isSender) sendCause = "listener";
    else if (refusal ?? !sender.hasValidKey(now)) sendCause = homeCause ?? "key-pending";
    return { sendCause, senders, withheld };
  }
}

/**
 * It needs no frame once the sender's confirmation is older than `keyValidity`: over a dead path, the held key has
 * expired or may have been replaced.
 */
function findReceiveCause(peer: Peer, pathCause: Cause | undefined, now: number): Cause | undefined {
  if (!peer.maySend) return "not-permitted";
  const lacksKey =
    peer.keys.generations.length === 0 || (peer.requestCount > 0 && now < peer.requestableAt + missRetention);
  return lacksKey || now - peer.origin.confirmedAt > keyValidity ? (pathCause ?? "missing-key") : undefined;
}

// When to rotate and when to switch. These functions change nothing, and none of them decides
// whether a key may be used: that is `Generation.validUntil` alone.

import { millisecond, second } from "../clock.js";
import type { Generation, PeerTable } from "./state.js";

/** The time that a new key needs to reach every member, even over a link that is failing over. */
const deliveryAllowance = 5 * second;
const switchMargin = 250 * millisecond;
/** Bounds the wait of a former listener for the delivery reports of its first key. */
export const firstKeyTimeout = deliveryAllowance - switchMargin;
/** The least lifetime of a generation that is replaced early because of a removal. */
const minRotationSpacing = 250 * millisecond;
/** A call up to this size rotates after a leave as soon as its cost allows, instead of near the deadline. */
export const smallCallSize = 128;
/** The age of a confirmation that a healthy path never reaches. */
export const keepAliveAge = 5.5 * second;
/** The time that a pending key gets to reach all members. */
const deliveryTimeout = deliveryAllowance - switchMargin;
/** The time that a repeated pending key gets: a round trip of 1 s, and the servers' batching. */
const resendTimeout = 2 * second;

export interface SenderState {
  readonly table: PeerTable;
  readonly current: Generation | undefined;
  readonly pending: Generation | undefined;
}

export function getValidUntil(generation: Generation | undefined): number {
  return generation?.validUntil ?? 0;
}

/** Returns when the pending generation must replace the current one, delivered or not. */
export function getSwitchDeadline({ current, pending }: SenderState): number {
  return getValidUntil(pending) > getValidUntil(current) ? getValidUntil(current) - switchMargin : Infinity;
}

export function getRotationTime(state: SenderState, now: number): number {
  if (!state.table.self?.origin.isFresh(now)) return Infinity;
  if (!state.current) return now;
  if (state.pending && !canReplacePending(state, state.pending, now)) return Infinity;
  return getSuccessorTime(state, state.pending ?? state.current);
}

export function isPendingDelivered({ current }: SenderState): boolean {
  return ![...(current?.holdersByOrigin.keys() ?? [])].some((origin) => origin.isReportAwaited);
}

export function getSwitchTime(state: SenderState, now: number): number {
  const { table, pending } = state;
  if (!pending) return Infinity;
  const deadline = getSwitchDeadline(state);
  if (now >= deadline) return now;
  if (isPendingDelivered(state) && isLasting(state, pending, now))
    return Math.min(deadline, Math.max(now, pending.installedAt));
  // P5: a key that was lost with a connection, and then withheld from a stale origin, is sent before its timeouts apply.
  if (isPendingOwed(state, now)) return deadline;
  const time = Math.min(deadline, getEarlySwitchTime(state, pending, now));
  if (!table.self?.origin.isFresh(now) || canReplacePending(state, pending, now)) return time;
  // A repetition gets `resendTimeout`, or half of the time that is left for both it and the successor.
  const resendEndsAt = pending.awaitedSince + Math.min(resendTimeout, (pending.validUntil - pending.awaitedSince) / 2);
  return Math.min(
    time,
    Math.max(getSuccessorTime(state, pending), pending.createdAt + pending.slack + deliveryTimeout, resendEndsAt),
  );
}

/**
 * Returns whether the pending generation has yet to be sent to an origin with holders of the current one. A stale origin
 * counts only if it is the own one, whose confirmation a restarted server may hold back.
 */
function isPendingOwed({ table, current }: SenderState, now: number): boolean {
  return [...(current?.holdersByOrigin.keys() ?? [])].some(
    (origin) => origin.owed !== "none" && (origin.isFresh(now) || origin === table.self?.origin),
  );
}

/** Returns whether a large call can afford to rotate at the first leave. */
function isRotationCheap({ peersById, senderCount }: PeerTable): boolean {
  return peersById.size > smallCallSize && peersById.size * Math.max(senderCount, 32) <= 200_000;
}

function hasFewSenders(table: PeerTable): boolean {
  return isRotationCheap(table) && table.senderCount <= smallCallSize;
}

/** Returns whether a switch to `next` would not leave a successor less time than it has now, or than it needs. */
function isLasting({ current }: SenderState, next: Generation, now: number): boolean {
  return next.validUntil >= Math.min(getValidUntil(current), now + deliveryAllowance);
}

/**
 * Returns when a call of few senders switches to `next` without reports, which nearly always wait for a vanished device.
 * While an origin's confirmation is overdue, only the deadline applies (P5).
 */
export function getEarlySwitchTime(state: SenderState, next: Generation | undefined, now: number): number {
  const { table, current } = state;
  if (!current || !next || !hasFewSenders(table) || !isLasting(state, next, now)) return Infinity;
  if (now >= Math.min(current.confirmedAt, next.confirmedAt) + keepAliveAge) return Infinity;
  const lockoutTime = Math.min(current.firstDepartureAt + 2 * deliveryTimeout, next.firstDepartureAt + deliveryTimeout);
  return Math.max(lockoutTime, Math.max(next.createdAt, next.awaitedSince) + deliveryTimeout);
}

/** Returns whether the current generation lasts until a replacement for `pending` could be delivered. */
function canReplacePending(state: SenderState, pending: Generation, now: number): boolean {
  const replacedAt = Math.max(now, getSuccessorTime(state, pending)) + deliveryAllowance;
  return getValidUntil(state.current) >= Math.min(pending.validUntil, replacedAt);
}

/** Returns when to draw the generation that follows `newest`. */
function getSuccessorTime({ table, pending }: SenderState, newest: Generation): number {
  const memberCount = table.peersById.size;
  const spacing = memberCount * Math.max(table.senderCount, 100) * 4;
  const isFrozen = newest.frozenUntil < Infinity;
  let time = newest.confirmedAt + 9 * second - newest.getJitter(2 * second);
  if (isFrozen) time = Math.min(time, getBatchEnd(newest, table));
  if (newest.moderatedAt !== undefined && (newest !== pending || !newest.needsUrgentReports)) {
    const moderationTime = newest.moderatedAt + newest.getJitter(Math.min(spacing / 2, 2 * second));
    time = Math.min(time, Math.max(moderationTime, newest.createdAt + Math.max(spacing, minRotationSpacing)));
  }
  if (newest === pending) return Math.max(time, newest.createdAt + 2 * second);
  if (newest.departedCount > 0 && isRotationCheap(table) && !isDraining(newest, table)) {
    return Math.min(time, newest.createdAt + (hasFewSenders(table) ? deliveryTimeout : 9 * second));
  }
  if (!isFrozen || memberCount > smallCallSize) return time;
  const leaveSpacing = memberCount * Math.max(table.senderCount, 20) * 500;
  return Math.min(time, newest.createdAt + Math.max(leaveSpacing, minRotationSpacing));
}

/** Returns how much earlier than necessary a rotation starts at `now`. The server uses that time to batch bundles. */
export function getSlack(table: PeerTable, current: Generation, now: number): number {
  const slack = Math.min(Math.max(current.validUntil - now - deliveryAllowance, 0), 0.5 * second);
  return hasFewSenders(table) ? 0 : slack - (slack % millisecond);
}

function isDraining({ departedCount }: Generation, { peersById, senderCount }: PeerTable): boolean {
  return senderCount > smallCallSize && departedCount >= Math.max(100, Math.floor(peersById.size / 10));
}

/** Returns until when a large call collects leaves for one rotation. */
function getBatchEnd(generation: Generation, table: PeerTable): number {
  const { frozenUntil, createdAt, lastDepartureAt } = generation;
  const latestSafeTime = frozenUntil - deliveryAllowance;
  const spreadTime = Math.max(latestSafeTime - generation.getJitter(5 * second), createdAt + 9 * second);
  const time = Math.min(spreadTime, latestSafeTime - generation.getJitter(second));
  // While many members leave, waiting for the last of them saves each device one key for each sender, but leaves less
  // time for delivery.
  if (!isDraining(generation, table)) return time;
  const jitter = generation.getJitter(0.5 * second);
  return Math.min(Math.max(time, lastDepartureAt + 0.5 * second + jitter), frozenUntil - 2.75 * second - jitter);
}

// Keeps a delayed frame from adding a member that has left since. See "Dating" in docs/protocol.md.

import { create, toBinary } from "@bufbuild/protobuf";
import { areBytesEqual } from "./bytes.js";
import { second } from "./clock.js";
import type { FrameDates } from "./dating.js";
import { type Member, type ServerFrame, ServerFrameSchema } from "./generated/rollcall/v1/device_pb.js";

/** The age beyond which a frame is late. The rest of P3's 5 s is for a leave's transit to the server. */
const maxFrameAge = 4 * second;
/** P3's limit, beyond which a frame is stale too. */
const rosterFreshness = 5 * second;
/** The longest time between two frames on a link without a stall: the keep-alive interval and the server's longest pace. */
const maxFrameGap = 5 * second;

/** Tells a stall, after which a recent frame follows, from a standing delay, which buffering would only double. */
class StallDetector {
  /** The time since which all frames have been late, or 0. */
  #lateSince = 0;
  /** The time since which all frames have been stale, and have arrived without a gap, or 0. */
  #staleSince = 0;
  #lastArrivedAt = 0;

  /** Returns whether a stall has delayed the frame. */
  observeFrame(writtenAt: number, now: number): boolean {
    if (now - this.#lastArrivedAt > maxFrameGap) this.#staleSince = 0;
    this.#lateSince = now - writtenAt > maxFrameAge ? this.#lateSince || now : 0;
    this.#staleSince = now - writtenAt > rosterFreshness ? this.#staleSince || now : 0;
    this.#lastArrivedAt = now;
    return writtenAt < Math.max(this.#lateSince, this.#staleSince);
  }
}

const computeSize = (frame: ServerFrame): number => toBinary(ServerFrameSchema, frame).length;

export interface DatedFrame {
  readonly frame: ServerFrame;
  readonly dates: FrameDates;
}

/** Holds a late frame that lists another member, and the frames after it, until they show which members have left. */
export class LateFrameBuffer {
  readonly #frames: DatedFrame[] = [];
  #size = 0;
  readonly #stalls = new StallDetector();

  constructor(private readonly maxSize: number) {}

  get frameCount(): number {
    return this.#frames.length;
  }

  /** Returns the frames to apply now, in order. An error does not wait, since the connection may close after it. */
  addFrame(added: DatedFrame, now: number): DatedFrame[] {
    const { frame, dates } = added;
    const mustWait = this.#stalls.observeFrame(dates.writtenAt, now);
    if (this.#frames.length === 0) {
      if (!mustWait || !mayAddMember(frame)) return [added];
      this.#size = 0;
    }
    this.#frames.push(added);
    this.#size += computeSize(frame);
    const endsMembership = frame.messages.some(({ body }) => body.case === "membershipEnded");
    if (mustWait && !endsMembership && this.#size <= this.maxSize) {
      const messages = frame.messages.filter(({ body }) => body.case === "error");
      frame.messages = frame.messages.filter(({ body }) => body.case !== "error");
      return messages.length > 0 ? [{ frame: create(ServerFrameSchema, { messages }), dates }] : [];
    }
    omitRemovedMembers(this.#frames);
    return this.#frames.splice(0);
  }
}

/** A snapshot of one member has only the device's own. */
function mayAddMember({ messages }: ServerFrame): boolean {
  return messages.some(
    ({ body }) =>
      (body.case === "snapshot" && body.value.members.length > 1) ||
      (body.case === "delta" && body.value.members.length > 0),
  );
}

/** Deletes from `frames` each member that the roster lacks after the last of them. */
function omitRemovedMembers(frames: readonly DatedFrame[]): void {
  const getKey = ({ userId, deviceId, publicKey }: Member): string => JSON.stringify([userId, deviceId, ...publicKey]);
  const rosters: { members: Member[] }[] = [];
  const byHandle = new Map<number, Member>();
  for (const { body } of frames.flatMap(({ frame }) => frame.messages)) {
    if (body.case === "membershipEnded") {
      // No removal follows, so only the device's own entry is kept, which a snapshot needs.
      for (const [handle, { publicKey }] of byHandle) {
        if (!areBytesEqual(publicKey, body.value.publicKey)) byHandle.delete(handle);
      }
    }
    if (body.case === "snapshot") byHandle.clear();
    else if (body.case === "delta") for (const { handle } of body.value.removals) byHandle.delete(handle);
    else continue;
    rosters.push(body.value);
    for (const member of body.value.members) byHandle.set(member.handle, member);
  }
  const presentKeys = new Set(Array.from(byHandle.values(), getKey));
  for (const roster of rosters) roster.members = roster.members.filter((member) => presentKeys.has(getKey(member)));
}

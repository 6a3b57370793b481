// Keeps a delayed frame from adding a member that has left since. See "Dating" in docs/protocol.md.

import { toBinary } from "@bufbuild/protobuf";
import { second } from "./clock.js";
import type { FrameDates } from "./dating.js";
import { type Member, type ServerFrame, ServerFrameSchema } from "./generated/rollcall/v1/device_pb.js";

/** The age beyond which a frame is late. The rest of P3's 5 s is for a leave's transit to the server. */
const maxFrameAge = 4 * second;
/** That of 16 kbit/s. A frame whose size explains its age is not late: the frames behind it would take as long. */
const maxByteTransferTime = second / 2_000;

const computeSize = (frame: ServerFrame): number => toBinary(ServerFrameSchema, frame).length;

export interface DatedFrame {
  readonly frame: ServerFrame;
  readonly dates: FrameDates;
}

/** Holds a late frame that lists a member, and the frames after it, until they show which members have left. */
export class LateFrameBuffer {
  readonly #frames: DatedFrame[] = [];
  #size = 0;
  #startedAt = 0;

  constructor(private readonly maxSize: number) {}

  get frameCount(): number {
    return this.#frames.length;
  }

  /** Returns the frames to apply now, in order. */
  addFrame(added: DatedFrame, now: number): DatedFrame[] {
    const { frame, dates } = added;
    if (this.#frames.length === 0) {
      const age = now - dates.writtenAt;
      if (age <= maxFrameAge || !hasMember(frame) || age <= computeSize(frame) * maxByteTransferTime) return [added];
      this.#startedAt = now;
      this.#size = 0;
    }
    this.#frames.push(added);
    this.#size += computeSize(frame);
    const mayBeLast = frame.messages.some(({ body }) => body.case === "membershipEnded" || body.case === "error");
    // `#startedAt` ends the wait on a link on which every frame is late.
    const isLate = dates.writtenAt < Math.min(now - maxFrameAge, this.#startedAt);
    if (isLate && !mayBeLast && this.#size <= this.maxSize) return [];
    omitRemovedMembers(this.#frames);
    return this.#frames.splice(0);
  }
}

function hasMember({ messages }: ServerFrame): boolean {
  return messages.some(
    ({ body }) => body.case === "snapshot" || (body.case === "delta" && body.value.members.length > 0),
  );
}

/** Deletes from `frames` each member that the roster lacks after the last of them. */
function omitRemovedMembers(frames: readonly DatedFrame[]): void {
  const getKey = ({ userId, deviceId, publicKey }: Member): string => JSON.stringify([userId, deviceId, ...publicKey]);
  const rosters: { members: Member[] }[] = [];
  const byHandle = new Map<number, Member>();
  for (const { body } of frames.flatMap(({ frame }) => frame.messages)) {
    if (body.case === "snapshot") byHandle.clear();
    else if (body.case === "delta") for (const { handle } of body.value.removals) byHandle.delete(handle);
    else continue;
    rosters.push(body.value);
    for (const member of body.value.members) byHandle.set(member.handle, member);
  }
  const presentKeys = new Set(Array.from(byHandle.values(), getKey));
  for (const roster of rosters) roster.members = roster.members.filter((member) => presentKeys.has(getKey(member)));
}

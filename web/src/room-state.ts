import { equals } from "@bufbuild/protobuf";
import { type RoomState as RoomStateMessage, RoomStateSchema } from "./generated/rollcall/v1/device_pb.js";
import { JoinRule } from "./generated/rollcall/v1/event_pb.js";

/** The state of a call's room, as the device's home server has resolved it. */
export interface RoomState {
  readonly name: string;
  readonly creator: string;
  /** The creator, until a transfer. */
  readonly owner: string;
  /** Only members, invitees and the attendees that the lock keeps may join. */
  readonly isLocked: boolean;
  /** The room version. Before version 4 there are no `settings`. */
  readonly version: number;
  /** As in `getRoom` of the room service. */
  readonly settings: Readonly<Record<string, string>>;
  /** The power levels from 50 on, by user ID. Those of the owner and of former owners are 2 ** 53 or more. */
  readonly moderatorLevels: Readonly<Record<string, number>>;
  /** The power level of the device's user. */
  readonly ownLevel: number;
}

/** Returns a power level as a number. It is exact, since the levels above the safe integers are even. */
export function decodeLevel(level: bigint): number {
  return Number(level);
}

/** Keeps the same `state` object until the room changes. */
export class RoomStateHolder {
  state: RoomState | undefined;
  #message: RoomStateMessage | undefined;

  constructor(private readonly onChange: (state: RoomState) => void) {}

  applyMessage(message: RoomStateMessage): void {
    if (this.#message && equals(RoomStateSchema, this.#message, message)) return;
    this.#message = message;
    const levels = Object.entries(message.moderatorLevels).map(([id, level]) => [id, decodeLevel(level)] as const);
    this.state = {
      name: message.name,
      creator: message.creator,
      owner: message.owner,
      isLocked: message.joinRule === JoinRule.INVITE,
      version: message.roomVersion,
      settings: { ...message.settings },
      moderatorLevels: Object.fromEntries(levels),
      ownLevel: decodeLevel(message.ownLevel),
    };
    this.onChange(this.state);
  }
}

import { StageRole as StageRoleMessage } from "./generated/rollcall/v1/event_pb.js";

/**
 * A "speaker" may send by its power level, or because the room has no stage. A member with "floor" may send too.
 * The "next" in the queue of hands may prepare to speak, and is not decrypted.
 */
export type StageRole = "speaker" | "floor" | "next" | "audience" | "silenced";

/** The device's own role, and the queue of hands. */
export interface Stage {
  readonly role: StageRole;
  readonly maySend: boolean;
  /** From 1, or 0 if the device's hand is not raised. In a large call it is up to 4 s old, except for a moderator. */
  readonly handPosition: number;
  readonly handCount: number;
  /** Changes with the queue, which `listHands` of the stage service returns. */
  readonly queueVersion: number;
}

const rolesByNumber: Readonly<Record<number, StageRole>> = {
  [StageRoleMessage.UNSPECIFIED]: "speaker",
  [StageRoleMessage.FLOOR]: "floor",
  [StageRoleMessage.NEXT]: "next",
  [StageRoleMessage.SILENCED]: "silenced",
};

/** Converts the `stageRole` of an entry of the API. A role of a later release gives no right. */
export function decodeStageRole(role: StageRoleMessage): StageRole {
  return rolesByNumber[role] ?? "audience";
}

export function maySend(role: StageRole): boolean {
  return role === "speaker" || role === "floor";
}

/** Servers show any other member as a listener, whatever it has asked for. */
export function mayDistributeKeys(role: StageRole): boolean {
  return maySend(role) || role === "next";
}

export const emptyQueue = { handPosition: 0, handCount: 0, queueVersion: 0 };

/** Returns `previous` unless it differs from `role` and `queue`. */
export function updateStage(previous: Stage | undefined, role: StageRole, queue: typeof emptyQueue): Stage {
  const { handPosition, handCount, queueVersion } = queue;
  const isSame =
    previous?.role === role &&
    previous.handPosition === handPosition &&
    previous.handCount === handCount &&
    previous.queueVersion === queueVersion;
  return isSame ? previous : { role, maySend: maySend(role), handPosition, handCount, queueVersion };
}

// A room's attendance as CSV, with the columns of `rollcall history`. Unlike that command, it verifies no signature,
// and names a user whose token has no name.

import { LeaveReason, MemberKind } from "@rollcall/client";
import { encodeHex } from "../../../src/bytes.js";
import type { CallEntry } from "../../../src/generated/rollcall/v1/event_pb.js";
import type { HistoryEvent } from "../../../src/generated/rollcall/v1/room_service_pb.js";
import { getLogin, hasVisibleCharacter } from "../members/names.js";

/** One membership. */
interface Stay {
  readonly userId: string;
  readonly server: string;
  deviceId: string;
  name: string;
  kind: string;
  joinedAtMs?: number;
  leftAtMs?: number;
  /** Whether `leftAtMs` is only an upper bound. */
  followsOutage?: boolean;
  leaveReason: string;
  /** False if it has only a hang-up, which is how a device cancels a join that was not admitted. */
  hasJoined: boolean;
}

const header = "user_id,device_id,server,joined_at,left_at,duration_s,leave_reason,membership_id,name,kind";

/** Derives the attendance from a room's events, in any order. */
export class Attendance {
  readonly #stays = new Map<string, Stay>();

  addEvent({ event, membershipId, isDeletedByOrigin }: HistoryEvent): void {
    if (event?.content.case !== "callEntry" && event?.content.case !== "callLeave") return;
    const { content, sender: userId, origin: server } = event;
    const [id, createdAtMs] = [encodeHex(membershipId), Number(event.createdAtMs)];
    const blank = { deviceId: content.value.deviceId, name: "", kind: "", leaveReason: "", hasJoined: false };
    const stay: Stay = this.#stays.get(id) ?? { userId, server, ...blank };
    this.#stays.set(id, stay);
    if (content.case === "callEntry") {
      if (content.value.revision === 0n || !stay.name) stay.name = describeName(userId, content.value);
      stay.kind = formatEnum(MemberKind[content.value.kind]);
      if (content.value.revision === 0n) stay.joinedAtMs = Math.min(stay.joinedAtMs ?? Infinity, createdAtMs);
    } else if (createdAtMs < (stay.leftAtMs ?? Infinity)) {
      // A server that was restored from an old disk may sign a second leave.
      [stay.leftAtMs, stay.leaveReason] = [createdAtMs, formatEnum(LeaveReason[content.value.reason])];
      stay.followsOutage = content.value.followsOutage;
    }
    stay.hasJoined ||= content.case === "callEntry" || content.value.reason !== LeaveReason.HANG_UP;
    if (isDeletedByOrigin) stay.leaveReason ||= "unknown";
  }

  countUsers(): number {
    return new Set([...this.#stays.values()].flatMap(({ hasJoined, userId }) => (hasJoined ? userId : []))).size;
  }

  /** Returns a line for each membership that joined, in the order of their joins. */
  formatCsv(): string {
    const lines = [...this.#stays]
      .filter(([, stay]) => stay.hasJoined)
      .sort(([, left], [, right]) => (left.joinedAtMs ?? 0) - (right.joinedAtMs ?? 0))
      .map(([id, stay]) => {
        const { userId, deviceId, server, joinedAtMs, leaveReason, name, kind } = stay;
        const leftAtMs = stay.followsOutage ? undefined : stay.leftAtMs;
        const duration = joinedAtMs && leftAtMs ? ((leftAtMs - joinedAtMs) / 1_000).toFixed(3) : "";
        const times = [formatTime(joinedAtMs), formatTime(leftAtMs), duration];
        return [
          ...[userId, deviceId, server].map(escapeCell),
          ...times,
          leaveReason,
          id,
          escapeCell(name),
          kind,
        ].join();
      });
    return [header, ...lines, ""].join("\n");
  }
}

/** Returns the name that the roster has shown. */
function describeName(userId: string, { name, applicationData }: CallEntry): string {
  const typedName = decodeName(applicationData).trim();
  return decodeName(name) || (hasVisibleCharacter(typedName) ? `${typedName} (typed)` : getLogin(userId));
}

/** Another server can sign any bytes as a name. */
function decodeName(bytes: Uint8Array): string {
  return new TextDecoder().decode(bytes.subarray(0, 128)).replace(/[\p{Cc}\p{Bidi_Control}\ufffd]/gu, "");
}

function formatEnum(name: string | undefined): string {
  return !name || name === "UNSPECIFIED" ? "unknown" : name.toLowerCase();
}

/** Another server's clock can state a time outside the range of Date. */
function formatTime(timeMs = NaN): string {
  const date = new Date(timeMs);
  return Number.isNaN(date.getTime()) ? "" : date.toISOString();
}

/** An apostrophe keeps a spreadsheet from evaluating a formula, also after a semicolon, where some locales start a cell. */
function escapeCell(text: string): string {
  const inert = text.replace(/(?<=^|;)(?= *[-=+@'"\t\r\n＝＋－＠])/g, "'");
  return /[",\r\n]/.test(inert) ? `"${inert.replaceAll('"', '""')}"` : inert;
}

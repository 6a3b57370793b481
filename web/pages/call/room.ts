import { JoinRule, RoomView, type Services } from "@rollcall/client";
import type { GetRoomResponse } from "../../src/generated/rollcall/v1/room_service_pb.js";
import { getElement, setBadge, setText } from "../dom.js";

export const callOptions = { timeoutMs: 10_000 };
const defaultModeratorLevel = 50n;

/** The room's settings, as last read. They decide only what is shown: the server authorises each action. */
export class Room {
  #settings: GetRoomResponse | undefined;
  #requestCount = 0;
  /** Responses can overtake each other. */
  #appliedRequestNumber = 0;

  constructor(
    readonly service: Services["rooms"],
    readonly roomId: string,
  ) {}

  get isLocked(): boolean {
    return this.#settings?.joinRule === JoinRule.INVITE;
  }

  isModerator(userId: string): boolean {
    return this.#getLevel(userId) >= (this.#settings?.powerLevels?.kick ?? defaultModeratorLevel);
  }

  canModerate(userId: string, targetId: string): boolean {
    return this.isModerator(userId) && (userId === targetId || this.#getLevel(userId) > this.#getLevel(targetId));
  }

  /** Reads the settings, and shows the name and the lock in the header. */
  async refreshSettings(view = RoomView.SETTINGS): Promise<GetRoomResponse> {
    const requestNumber = ++this.#requestCount;
    const settings = await this.service.getRoom({ roomId: this.roomId, view }, callOptions);
    if (requestNumber < this.#appliedRequestNumber) return settings;
    this.#appliedRequestNumber = requestNumber;
    this.#settings = settings;
    document.title = `${settings.name || "Call"} · Rollcall`;
    setText("room-name", settings.name || "Unnamed room");
    setBadge(getElement("room-access", HTMLElement), {
      severity: "neutral",
      label: this.isLocked ? "Locked" : "Public",
    });
    return settings;
  }

  #getLevel(userId: string): number {
    const { creator, powerLevels } = this.#settings ?? {};
    return userId === creator ? Infinity : Number(powerLevels?.users[userId] ?? powerLevels?.usersDefault ?? 0);
  }
}

import { Code, ConnectError } from "@connectrpc/connect";
import { type Client, createServices, JoinRule, RoomView, type Services } from "@rollcall/client";
import type { GetRoomResponse } from "../../src/generated/rollcall/v1/room_service_pb.js";
import { getElement, setBadge, setText } from "../dom.js";
import { NoticeError } from "./ui/notice.js";

export const callOptions = { timeoutMs: 10_000 };
/** Longer than the interval of the polls. */
const maxSettingsAgeMs = 15_000;
const defaultModeratorLevel = 50n;

/** The room's settings, as last read. They decide only what is shown: the server authorises each action. */
export class Room {
  #settings: GetRoomResponse | undefined;
  #requestCount = 0;
  /** Responses can overtake each other. */
  #appliedRequestNumber = 0;
  /** When `#settings` arrived, unless a later request has failed. */
  #refreshedAtMs = -Infinity;

  constructor(
    private readonly client: Client,
    private readonly token: string,
    readonly roomId: string,
  ) {}

  /** Uses the node that the call is connected to, so it must not be kept for a later request. */
  get service(): Services["rooms"] {
    return createServices({ serverUrl: this.client.getPreferredUrl(), token: this.token }).rooms;
  }

  isModerator(): boolean {
    return this.#getLevel(this.client.getUserId()) >= (this.#settings?.powerLevels?.kick ?? defaultModeratorLevel);
  }

  /** Returns whether this page's user may remove or ban another user. */
  canModerate(targetId: string): boolean {
    return this.isModerator() && this.#getLevel(this.client.getUserId()) > this.#getLevel(targetId);
  }

  /** Sends a moderator's request. If the levels explain its refusal, it fails with a NoticeError that says so. */
  async moderate<Response>(
    request: (service: Services["rooms"]) => Promise<Response>,
    targetId?: string,
  ): Promise<Response> {
    try {
      return await request(this.service);
    } catch (error) {
      if (ConnectError.from(error).code !== Code.PermissionDenied) throw error;
      await this.refreshSettings().catch(() => undefined); // The refusal is the error to report.
      if (!this.isModerator())
        throw new NoticeError({ text: "You are no longer a moderator of this room, so nothing was changed." });
      if (targetId && !this.canModerate(targetId))
        throw new NoticeError({
          text: `Only someone with a higher role than ${targetId} can do this, so nothing was changed.`,
        });
      throw error;
    }
  }

  /** Reads the settings, and shows the name in the header. */
  async refreshSettings(view = RoomView.SETTINGS): Promise<GetRoomResponse> {
    const requestNumber = ++this.#requestCount;
    const settings = await this.service.getRoom({ roomId: this.roomId, view }, callOptions).catch((error: unknown) => {
      if (requestNumber > this.#appliedRequestNumber) this.#refreshedAtMs = -Infinity;
      throw error;
    });
    if (requestNumber < this.#appliedRequestNumber) return settings;
    this.#appliedRequestNumber = requestNumber;
    this.#settings = settings;
    this.#refreshedAtMs = Date.now();
    document.title = `${settings.name || "Call"} · Rollcall`;
    setText("room-name", settings.name || "Unnamed room");
    return settings;
  }

  /** Shows the lock in the header while the settings are current. */
  renderAccess(): void {
    const isCurrent = Math.abs(Date.now() - this.#refreshedAtMs) <= maxSettingsAgeMs;
    const label = this.#settings?.joinRule === JoinRule.INVITE ? "Locked" : "Public";
    setBadge(getElement("room-access", HTMLElement), { severity: "neutral", label: isCurrent ? label : "" });
  }

  #getLevel(userId: string): number {
    const { creator, powerLevels } = this.#settings ?? {};
    return userId === creator ? Infinity : Number(powerLevels?.users[userId] ?? powerLevels?.usersDefault ?? 0);
  }
}

import { Code, ConnectError } from "@connectrpc/connect";
import {
  type Call,
  type Client,
  createServices,
  findUnsavedReceipt,
  JoinRule,
  type RoomState,
  RoomView,
  type Services,
} from "@rollcall/client";
import type { GetRoomResponse } from "../../src/generated/rollcall/v1/room_service_pb.js";
import { getElement, setBadge, setText } from "../dom.js";
import { NoticeError } from "./ui/notice.js";

export const callOptions = { timeoutMs: 10_000 };
export const moderatorLevel = 50;
/** The creator's level, unless a later owner has changed it. */
const creatorLevel = 2 ** 53;

/** The room's state, as last known. It decides only what is shown: the server authorises each action. */
export class Room {
  state: RoomState | undefined;
  /** The names of the guests whom this page has banned, by user ID. A server lists only their IDs. */
  readonly bannedGuests = new Map<string, string>();
  #call: Call | undefined;
  #requestCount = 0;

  constructor(
    private readonly client: Client,
    private readonly token: string,
    readonly roomId: string,
  ) {}

  /** Starts at the node that the call is connected to, and moves to another if that fails. */
  get services(): Services {
    return createServices({ ...this.client.getServerUrls(), token: this.token });
  }

  get hasStage(): boolean {
    return isLevelSet(this.state?.settings.send_level);
  }

  /** Only users with a level may join the call. */
  get isClosed(): boolean {
    return Number(this.state?.settings.join_call_level) > 0;
  }

  /** Guests, hands and settings need room version 4. */
  get hasSettings(): boolean {
    return (this.state?.version ?? 0) >= 4;
  }

  isModerator(userId = this.client.getUserId()): boolean {
    return getLevel(this.state, userId) >= moderatorLevel;
  }

  isOwner(userId = this.client.getUserId()): boolean {
    return userId === this.state?.owner;
  }

  describeRole(userId: string): "Owner" | "Moderator" | "" {
    return this.isOwner(userId) ? "Owner" : this.isModerator(userId) ? "Moderator" : "";
  }

  /** Returns whether this page's user may remove or ban another user. */
  canModerate(targetId: string): boolean {
    return this.isModerator() && (this.state?.ownLevel ?? 0) > getLevel(this.state, targetId);
  }

  /** Takes the state from `call`, whose server reports each change. */
  followCall(call: Call): void {
    this.#call = call;
    call.on("room", (state) => (this.state = state));
  }

  /** Sends a moderator's request. If the levels explain its refusal, it fails with a NoticeError that says so. */
  async moderate<Response>(request: (services: Services) => Promise<Response>, targetId?: string): Promise<Response> {
    try {
      const response = await request(this.services);
      if (!this.#isLive()) this.refreshSettings().catch(console.warn);
      return response;
    } catch (error) {
      if (findUnsavedReceipt(error) && !this.#isLive()) this.refreshSettings().catch(console.warn);
      if (ConnectError.from(error).code !== Code.PermissionDenied) throw error;
      // If this read fails too, the refusal is the error to report.
      const state = await this.refreshSettings().then(
        (response) => this.#decodeState(response),
        () => this.state,
      );
      const ownLevel = state?.ownLevel ?? 0;
      if (ownLevel < moderatorLevel)
        throw new NoticeError({ text: "You are no longer a moderator of this room, so nothing was changed." });
      if (targetId && ownLevel <= getLevel(state, targetId))
        throw new NoticeError({
          text: `Only someone with a higher role than ${targetId} can do this, so nothing was changed.`,
        });
      throw error;
    }
  }

  setSetting(name: string, value: string): Promise<unknown> {
    return this.moderate(({ rooms }) => rooms.setRoomSetting({ roomId: this.roomId, name, value }, callOptions));
  }

  /** Reads the room. The result becomes `state`, unless a call or a later request has a newer one. */
  async refreshSettings(view = RoomView.SETTINGS): Promise<GetRoomResponse> {
    const requestNumber = ++this.#requestCount;
    const response = await this.services.rooms.getRoom({ roomId: this.roomId, view }, callOptions);
    if (requestNumber === this.#requestCount && !this.#isLive()) this.state = this.#decodeState(response);
    return response;
  }

  /** Outside the call nothing reports a change, such as another moderator's closing of the call. */
  pollStageSettings(): void {
    const isOutsideCall = (this.#call?.getState().phase ?? "ended") === "ended";
    if (isOutsideCall && this.hasStage && this.isModerator() && !document.hidden)
      this.refreshSettings().catch(console.warn);
  }

  /** Shows the name, and the lock while it is known to be current. */
  render(): void {
    if (this.state) showRoomName(this.state.name);
    const label = this.state?.isLocked ? "Locked" : this.isClosed ? "Closed" : "Public";
    setBadge(getElement("room-access", HTMLElement), { severity: "neutral", label: this.#isLive() ? label : "" });
  }

  #isLive(): boolean {
    return this.#call?.getState().phase === "joined" && this.#call.getRoom() !== undefined;
  }

  #decodeState({ name, creator, owner, joinRule, roomVersion, settings, powerLevels }: GetRoomResponse): RoomState {
    const levels = Object.entries({ [creator]: creatorLevel, ...powerLevels?.users }).map(
      ([userId, level]) => [userId, Number(level)] as const,
    );
    return {
      name,
      creator,
      owner: owner || creator,
      isLocked: joinRule === JoinRule.INVITE,
      version: roomVersion,
      settings,
      moderatorLevels: Object.fromEntries(levels.filter(([, level]) => level >= moderatorLevel)),
      ownLevel: levels.find(([userId]) => userId === this.client.getUserId())?.[1] ?? 0,
    };
  }
}

export function showRoomName(name: string): void {
  const title = `${name || "Call"} · Rollcall`;
  if (document.title !== title) document.title = title;
  setText("room-name", name || "Unnamed room");
}

function isLevelSet(value = "off"): boolean {
  return value !== "off";
}

/** Returns 0 for every level below a moderator's. */
function getLevel(state: RoomState | undefined, userId: string): number {
  return state?.moderatorLevels[userId] ?? 0;
}

// The dialog for the room: its lock, invitations and bans, and the end of the call.

import { JoinRule, RoomMembership, RoomView } from "@rollcall/client";
import type { GetRoomResponse } from "../../../src/generated/rollcall/v1/room_service_pb.js";
import {
  addClickListener,
  addSubmitListener,
  createButton,
  createElement,
  getElement,
  setText,
  setVisible,
} from "../../dom.js";
import type { DepartedUsers } from "../members/departed-users.js";
import { confirmAction, Dialog } from "../ui/dialog.js";
import { PagedList } from "../ui/paged-list.js";
import { describeRequestFailure } from "../failures.js";
import { inviteUser } from "./invitation.js";
import { confirmBan, confirmLevel, removeUser } from "./member-actions.js";
import { callOptions, type Room } from "../room.js";

/** Shorter lists get no search box. */
const maxUnfilteredCount = 20;
const pollIntervalMs = 2_000;

interface UserRow {
  readonly userId: string;
  readonly detail: string;
}

export class ModerationDialog {
  readonly #dialog = new Dialog("moderation");
  readonly #inviteInput = getElement("invitee", HTMLInputElement);
  readonly #banInput = getElement("ban-target", HTMLInputElement);
  readonly #filterInput = getElement("user-filter", HTMLInputElement);
  readonly #invites = createUserList("invites", "Withdraw", (button, { userId }) =>
    this.#changeRoom(button, () => this.#withdrawInvite(userId)),
  );
  readonly #bans = createUserList("bans", "Lift ban", (button, { userId }) =>
    this.#changeRoom(button, () => this.#liftBan(userId)),
  );
  readonly #moderators = createUserList("moderators", "Demote…", (_, { userId }) =>
    confirmLevel(this.room, { userId, name: userId }, 0),
  );
  readonly #departures = createUserList("departures", "Ban…", (_, user) => this.#confirmBan(user));
  /** Its members are the invited and the banned. It is undefined while loading, and after a failed read. */
  #settings: GetRoomResponse | undefined;
  #readFailure = "";
  #readCount = 0;
  #isReading = false;

  constructor(
    private readonly room: Room,
    private readonly departedUsers: DepartedUsers,
  ) {
    addClickListener("lock-room", () => this.#toggleLock());
    addClickListener("end-call", () => this.#confirmEnd());
    addSubmitListener("invite-form", () => this.#inviteUser());
    addSubmitListener("ban-form", () => {
      const userId = this.#readUserId(this.#banInput);
      if (userId) this.#confirmBan({ userId, detail: userId });
    });
    this.#filterInput.addEventListener("input", () => this.#render());
    setInterval(() => {
      if (this.#dialog.isOpen && !document.hidden && !this.#isReading) void this.#refreshRoom();
    }, pollIntervalMs);
  }

  open(): void {
    this.#filterInput.value = "";
    this.#settings = undefined;
    this.#readFailure = "";
    this.#clearResults();
    this.#render();
    this.#dialog.open();
    void this.#refreshRoom();
  }

  /** Does not reject, so a failed read is never taken for the failure of the change before it. */
  async #refreshRoom(): Promise<void> {
    const readNumber = ++this.#readCount;
    this.#isReading = true;
    const [result] = await Promise.allSettled([this.room.refreshSettings(RoomView.INVITES_AND_BANS)]);
    if (readNumber !== this.#readCount) return;
    this.#isReading = false;
    this.#settings = result.status === "fulfilled" ? result.value : undefined;
    this.#readFailure = result.status === "rejected" ? describeRequestFailure(result.reason, false) : "";
    this.#render();
  }

  /** Each action ends what the previous one has shown. */
  #clearResults(): void {
    this.#dialog.showError("");
    for (const id of ["invite-result", "unban-result"]) setText(id, "");
  }

  #showResult(id: string, text: string): void {
    setText(id, text);
    getElement(id, HTMLElement).scrollIntoView({ block: "nearest" });
  }

  #readUserId(input: HTMLInputElement): string | undefined {
    const userId = input.value.trim();
    if (/^@[^:\s]+:\S+$/.test(userId)) return userId;
    this.#clearResults();
    this.#dialog.showError("Enter a full user ID, in the form @name:server.", input);
    return undefined;
  }

  #changeRoom(button: HTMLButtonElement, request: () => Promise<unknown>): void {
    this.#clearResults();
    void this.#dialog.runRequest(() => request().finally(() => void this.#refreshRoom()), button);
  }

  #toggleLock(): void {
    const { roomId } = this.room;
    const setJoinRule = (joinRule: JoinRule) =>
      this.room.moderate(({ rooms }) => rooms.setJoinRule({ roomId, joinRule }, callOptions));
    const button = getElement("lock-room", HTMLButtonElement);
    // The label is what the moderator saw, and a poll may have changed the room's settings since.
    if (button.textContent === "Lock room") {
      this.#changeRoom(button, () => setJoinRule(JoinRule.INVITE));
      return;
    }
    this.#clearResults();
    confirmAction({
      question: "Make this room public?",
      consequence:
        "Any user of any server in the federation who has the room's ID can then join the call without an invitation. Locking it again removes nobody.",
      buttonLabel: "Make public",
      action: () => setJoinRule(JoinRule.PUBLIC).finally(() => void this.#refreshRoom()),
    });
  }

  #confirmEnd(): void {
    const { roomId, hasStage: closesCall } = this.room;
    this.#dialog.close();
    confirmAction({
      question: "End the call for everyone?",
      consequence: `Every member leaves the call, you included. ${closesCall ? "The call stays closed until a moderator opens it." : "They stay in the room, and can start a new call."}`,
      buttonLabel: "End call",
      action: () => this.room.moderate(({ rooms }) => rooms.endCall({ roomId, closesCall }, callOptions)),
    });
  }

  #inviteUser(): void {
    const userId = this.#readUserId(this.#inviteInput);
    if (!userId) return;
    const roleInput = getElement("invite-as-moderator", HTMLInputElement);
    this.#changeRoom(getElement("invite", HTMLButtonElement), async () => {
      const options = { rings: getElement("ring", HTMLInputElement).checked, isModerator: roleInput.checked };
      const warnings = await inviteUser(this.room, userId, options);
      if (options.isModerator) roleInput.checked = false;
      if (this.#inviteInput.value.trim() === userId) this.#inviteInput.value = "";
      if (warnings.length > 0) this.#showResult("invite-result", warnings.join(" "));
    });
  }

  #withdrawInvite(userId: string): Promise<unknown> {
    const { roomId } = this.room;
    return removeUser(this.room, userId, ({ rooms }) =>
      rooms.kickUser({ roomId, userId, onlyIfInvited: true }, callOptions),
    );
  }

  #confirmBan({ userId, detail }: UserRow): void {
    this.#clearResults();
    confirmBan(this.room, { userId, name: detail }, () => void this.#refreshRoom());
  }

  async #liftBan(userId: string): Promise<void> {
    const { roomId } = this.room;
    await this.room.moderate(({ rooms }) => rooms.unbanUser({ roomId, userId }, callOptions), userId);
    this.room.bannedGuests.delete(userId);
    if (userId.startsWith("@=guest-") || this.#settings?.joinRule !== JoinRule.INVITE) return;
    this.#showResult(
      "unban-result",
      `The ban is lifted. The room is locked, so ${userId} also needs an invitation to return.`,
    );
  }

  #render(): void {
    const isLocked = this.#settings?.joinRule === JoinRule.INVITE;
    const lockState = isLocked
      ? "The room is locked: only its members and invited users can join."
      : "The room is public: any user of the federation who has its ID can join.";
    setText("lock-state", this.#settings ? lockState : this.#readFailure || "Loading…");
    setText("lock-room", isLocked ? "Unlock room" : "Lock room");
    setVisible("lock-room", this.#settings !== undefined);
    const listUsers = (membership: RoomMembership): UserRow[] =>
      (this.#settings?.members ?? [])
        .filter((member) => member.membership === membership)
        .map(({ userId, reason }) => ({ userId, detail: this.room.bannedGuests.get(userId) ?? reason }));
    const [invites, bans] = [listUsers(RoomMembership.INVITE), listUsers(RoomMembership.BAN)];
    const bannedIds = new Set(bans.map(({ userId }) => userId));
    const departures = this.departedUsers
      .list()
      .filter(({ userId }) => this.#settings && !bannedIds.has(userId) && this.room.canModerate(userId))
      .map(({ userId, name }) => ({ userId, detail: name }));
    this.#filterInput.hidden =
      invites.length + bans.length + departures.length <= maxUnfilteredCount && this.#filterInput.value === "";
    const query = this.#filterInput.value.trim().toLowerCase();
    const emptyText = this.#settings ? "Nobody" : this.#readFailure ? "Unknown" : "Loading…";
    const filterUsers = (users: UserRow[]) =>
      users.filter(({ userId, detail }) => `${userId} ${detail}`.toLowerCase().includes(query));
    this.#invites.render(filterUsers(invites), emptyText);
    const moderatorIds = Object.keys(this.room.state?.moderatorLevels ?? {}).filter(
      (id) => this.#settings && this.room.canModerate(id),
    );
    this.#moderators.render(filterUsers(moderatorIds.sort().map((userId) => ({ userId, detail: "" }))), emptyText);
    this.#bans.render(filterUsers(bans), emptyText);
    this.#departures.render(filterUsers(departures), emptyText);
  }
}

function createUserList(
  id: string,
  buttonLabel: string,
  handleClick: (button: HTMLButtonElement, user: UserRow) => void,
): PagedList<UserRow> {
  return new PagedList(getElement(id, HTMLElement), {
    getKey: ({ userId, detail }) => `${userId} ${detail}`,
    createRow: (user) => {
      const label = [createElement("bdi", "", user.userId), createElement("bdi", "detail", user.detail)];
      const button = createButton(buttonLabel, (pressed) => handleClick(pressed, user));
      return { element: createElement("li", "row", createElement("span", "", ...label), button) };
    },
  });
}

// The dialogs for one member and for the room.

import { type Call, type Client, JoinRule, type Member, type Services } from "@rollcall/client";
import { encodeHex } from "../../src/bytes.js";
import { formatError, getElement, setText, setVisible } from "../dom.js";
import { loadPins, savePins } from "./device.js";
import { getDisplayName } from "./roster-view.js";

const callOptions = { timeoutMs: 10_000 };
const defaultModeratorLevel = 50n;

export class Dialogs {
  /** Decides only what is shown: the server authorises each action. */
  isModerator = false;
  #selectedMember: Member | undefined;
  #isLocked = false;

  constructor(
    private readonly client: Client,
    private readonly rooms: Services["rooms"],
    private readonly roomId: string,
  ) {}

  /** Reads the room's name, its join rule and this user's power level. */
  async refreshRoom(): Promise<void> {
    const { name, creator, joinRule, powerLevels } = await this.rooms.getRoom({ roomId: this.roomId }, callOptions);
    const userId = this.client.getUserId();
    const level = powerLevels?.users[userId] ?? powerLevels?.usersDefault ?? 0n;
    this.isModerator = userId === creator || level >= (powerLevels?.kick ?? defaultModeratorLevel);
    this.#isLocked = joinRule !== JoinRule.PUBLIC;
    document.title = `${name || "Call"} · Rollcall`;
    setText("room-name", name || "Unnamed room");
    setText("lock-room", this.#isLocked ? "Unlock room" : "Lock room");
  }

  showModeration(): void {
    const { rooms, roomId } = this;
    const dialog = openDialog("moderation");
    dialog.bindAction("lock-room", async () => {
      await rooms.setJoinRule({ roomId, joinRule: this.#isLocked ? JoinRule.PUBLIC : JoinRule.INVITE }, callOptions);
      await this.refreshRoom();
    });
    dialog.bindAction("end-call", () => rooms.endCall({ roomId }, callOptions));
    this.refreshRoom().catch(dialog.showError);
  }

  showMember(call: Call, member: Member): void {
    const { rooms, roomId } = this;
    const { userId, deviceId } = member;
    this.#selectedMember = member;
    setText("member-name", getDisplayName(member));
    setText("member-user", userId);
    setText("member-device", deviceId);
    const isOtherMember = call.getState().phase !== "ended" && member.id !== call.getMembershipId();
    setVisible("remove-device", this.isModerator && isOtherMember);
    setVisible("ban-user", this.isModerator && isOtherMember && userId !== this.client.getUserId());
    const dialog = openDialog("member");
    dialog.bindAction("remove-device", () => rooms.removeFromCall({ roomId, userId, deviceId }, callOptions));
    dialog.bindAction("ban-user", () => rooms.banUser({ roomId, userId }, callOptions));
    void this.#showIdentity(call, member, dialog);
  }

  async #showIdentity(call: Call, member: Member, dialog: OpenDialog): Promise<void> {
    const { userId, deviceId } = member;
    const otherPins = loadPins().filter((pin) => pin.userId !== userId || pin.deviceId !== deviceId);
    const isPinned = otherPins.length < loadPins().length;
    let identityKey: Uint8Array | undefined;
    setText("member-identity", "Loading…");
    setText("pin", isPinned ? "Unpin identity" : "Pin identity");
    setVisible("pin", isPinned);
    dialog.bindAction("pin", () => {
      if (isPinned) {
        savePins(otherPins);
        this.client.unpinIdentity(userId, deviceId);
      } else if (identityKey) {
        savePins([...otherPins, { userId, deviceId, identityKey: [...identityKey] }]);
        this.client.pinIdentity(userId, deviceId, identityKey);
      }
    });
    let text: string;
    try {
      identityKey = await call.fetchIdentityKey(member.id, AbortSignal.timeout(callOptions.timeoutMs));
      text = encodeHex(identityKey).replace(/.{8}(?!$)/g, "$& ");
    } catch (error) {
      text = `Unavailable: ${formatError(error)}`;
    }
    if (this.#selectedMember !== member) return;
    setText("member-identity", text);
    setVisible("pin", isPinned || (identityKey !== undefined && member.id !== call.getMembershipId()));
  }
}

interface OpenDialog {
  readonly showError: (error: unknown) => void;
  /** Makes a button run `action`, and then close the dialog or show the error. */
  readonly bindAction: (buttonId: string, action: () => unknown) => void;
}

function openDialog(name: string): OpenDialog {
  const dialog = getElement(`${name}-dialog`, HTMLDialogElement);
  const showError = (error: unknown) => {
    setText(`${name}-error`, formatError(error));
    setVisible(`${name}-error`, true);
  };
  setVisible(`${name}-error`, false);
  dialog.showModal();
  return {
    showError,
    bindAction: (buttonId, action) => {
      getElement(buttonId, HTMLButtonElement).onclick = () =>
        Promise.resolve()
          .then(action)
          .then(() => dialog.close(), showError);
    },
  };
}

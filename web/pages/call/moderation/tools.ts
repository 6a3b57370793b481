import { addClickListener, getElement, setVisible } from "../../dom.js";
import type { PageContext } from "../context.js";
import type { Room } from "../room.js";
import { runAction } from "../ui/actions.js";
import { showAttendanceDialog } from "./attendance-dialog.js";
import { GuestLinksDialog } from "./guest-links-dialog.js";
import { ModerationDialog } from "./moderation-dialog.js";
import { SettingsDialog } from "./settings-dialog.js";

const settingsPollIntervalMs = 3_000;

/** A moderator's tools work before, during and after the call. */
export function bindModeratorTools({ room, departedUsers, link }: PageContext): void {
  const dialogs = {
    "show-moderation": new ModerationDialog(room, departedUsers),
    "show-settings": new SettingsDialog(room),
    "show-guest-links": new GuestLinksDialog(room, link.mediaUrl),
  };
  for (const [id, dialog] of Object.entries(dialogs)) addClickListener(id, () => dialog.open());
  setInterval(() => room.pollStageSettings(), settingsPollIntervalMs);
  addClickListener("show-attendance", () => showAttendanceDialog(room));
  addClickListener("open-call", () =>
    runAction(getElement("open-call", HTMLButtonElement), () => room.setSetting("join_call_level", "")),
  );
}

export function renderModeratorTools(room: Room): void {
  setVisible("moderator-tools", room.isModerator());
  setVisible("open-call", room.isClosed);
  setVisible("show-guest-links", room.hasSettings);
}

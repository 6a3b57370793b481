// The dialog for the room's name and settings. A setting that the page does not know gets a text box.

import { findUnsavedReceipt } from "@rollcall/client";
import { addClickListener, addSubmitListener, createElement, getElement, setText } from "../../dom.js";
import { callOptions, moderatorLevel, type Room } from "../room.js";
import { Dialog } from "../ui/dialog.js";

interface Field {
  readonly label: string;
  /** The labels of the usual values. Without them the value is any text. */
  readonly choices?: Readonly<Record<string, string>>;
}

const fields: Readonly<Record<string, Field>> = {
  send_level: {
    label: "Who may speak",
    choices: {
      off: "Everyone",
      0: "Everyone who is not silenced",
      [moderatorLevel]: "Moderators, and whoever has the floor",
    },
  },
  join_call_level: {
    label: "The call is",
    choices: { off: "Open", [moderatorLevel]: "Closed: only moderators can join" },
  },
  guest_rule: {
    label: "Guests",
    choices: {
      knock: "Wait until they are admitted",
      direct: "Enter at once, also after a ban",
      refused: "Are refused",
    },
  },
  knock_when_locked: {
    label: "While the room is locked, others",
    choices: { false: "Are refused", true: "May knock" },
  },
  invite_level: { label: "Who may invite", choices: { 0: "Every member", [moderatorLevel]: "Moderators" } },
  lobby_shows_names: {
    label: "Before they join, users see",
    choices: { false: "The number of members", true: "The members' names" },
  },
  sfu_url: { label: "Media server's URL" },
};

/** The key of the room's name among the settings, whose names have no spaces. */
const nameKey = "Room name";

export class SettingsDialog {
  readonly #dialog = new Dialog("settings");
  /** Each control has the saved value in `dataset.saved`. */
  #controls: (HTMLInputElement | HTMLSelectElement)[] = [];

  constructor(private readonly room: Room) {
    addClickListener("close-settings", () => this.#dialog.close());
    addSubmitListener("settings-form", () =>
      this.#dialog.runRequest(() => this.#saveChanges(), getElement("save-settings", HTMLButtonElement)),
    );
  }

  open(): void {
    const { name = "", settings = {} } = this.room.state ?? {};
    const names = [...new Set([...Object.keys(fields), ...Object.keys(settings)])].filter((key) => key in settings);
    this.#controls = [createControl(nameKey, name), ...names.map((key) => createControl(key, settings[key] ?? ""))];
    getElement("settings-fields", HTMLElement).replaceChildren(
      ...this.#controls.map((control) => createElement("label", "field", getField(control.name).label, control)),
    );
    setText("room-id", this.room.roomId);
    this.#dialog.open();
  }

  /** Sends only what the user has changed, so it undoes no change that another moderator has made meanwhile. */
  async #saveChanges(): Promise<void> {
    const { room } = this;
    let unsavedError: Error | undefined;
    for (const { name, value, dataset } of this.#controls) {
      if (value === dataset.saved) continue;
      try {
        if (name !== nameKey) await room.setSetting(name, value.trim());
        else await room.moderate(({ rooms }) => rooms.setRoomName({ roomId: room.roomId, name: value }, callOptions));
        dataset.saved = value;
      } catch (error) {
        if (!(error instanceof Error && findUnsavedReceipt(error))) throw error;
        // The value is in force, so the next Save sends the control's, whether that repeats or reverses it.
        delete dataset.saved;
        unsavedError = error;
      }
    }
    if (unsavedError) throw unsavedError;
    this.#dialog.close();
  }
}

function getField(name: string): Field {
  return (Object.hasOwn(fields, name) ? fields[name] : undefined) ?? { label: name };
}

function createControl(name: string, value: string): HTMLInputElement | HTMLSelectElement {
  const { choices } = getField(name);
  const options = Object.entries({ [value]: `Level ${value} and above`, ...choices });
  const control = choices
    ? createElement("select", "", ...options.map(([key, label]) => new Option(label, key)))
    : createElement("input");
  [control.name, control.value] = [name, value];
  control.dataset.saved = control.value;
  return control;
}

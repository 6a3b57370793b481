// Carries the unsent text of the message box across a reload. It is stored only while the page is unloaded.

import type { CallLink } from "../entry/call-link.js";
import { isDraftPrivate } from "./composer.js";

const storageKey = `draft ${location.pathname}`;

interface SavedDraft {
  readonly roomId: string;
  readonly token: string;
  readonly text: string;
}

/** Restores the draft that this tab had with the same link, and saves the next one when the page unloads. */
export function persistDraft({ roomId, token }: CallLink, input: HTMLInputElement): void {
  const saved = JSON.parse(sessionStorage.getItem(storageKey) ?? "null") as SavedDraft | null;
  sessionStorage.removeItem(storageKey);
  input.value = saved?.roomId === roomId && saved.token === token ? saved.text : "";
  addEventListener("pagehide", () => {
    const draft: SavedDraft = { roomId, token, text: input.value };
    // The recipient is not restored, so a private draft would go to everyone.
    if (draft.text && !isDraftPrivate()) sessionStorage.setItem(storageKey, JSON.stringify(draft));
  });
}

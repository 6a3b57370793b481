// How the page names a member. Anyone can choose any name, so the tag and the user ID always accompany it.

import { type Member, MemberKind } from "@rollcall/client";
import { createElement } from "../../dom.js";

/** A member, a raised hand or a knock. */
export type Person = Pick<Member, "userId" | "name" | "kind"> & { readonly applicationData?: Uint8Array };

const textDecoder = new TextDecoder();
const kindLabels: Partial<Record<MemberKind, string>> = {
  [MemberKind.GUEST]: "Guest",
  [MemberKind.RECORDER]: "Recorder",
  [MemberKind.CAPTIONER]: "Captioner",
};

/** Prefers the home server's statement to the device's. */
export function getDisplayName(person: Person): string {
  const { name, userId } = person;
  const typedName = textDecoder.decode(person.applicationData).trim();
  return name || (hasVisibleCharacter(typedName) ? typedName : getLogin(userId));
}

export function getLogin(userId: string): string {
  return userId.slice(1, userId.indexOf(":"));
}

/** A server drops a name without such a character. */
export function hasVisibleCharacter(name: string): boolean {
  return /(?![\p{Default_Ignorable_Code_Point}\u2800\ufffd])[\p{L}\p{N}\p{P}\p{S}]/u.test(name);
}

export function getSearchText(person: Person): string {
  return `${getDisplayName(person)} ${person.userId} ${kindLabels[person.kind] ?? ""}`.toLowerCase();
}

export function getServerName({ userId }: Pick<Person, "userId">): string {
  return userId.slice(userId.indexOf(":") + 1);
}

/** It is also true of the kinds of later releases, which summaries list for the same reason. */
export function isRecording({ kind }: Person): boolean {
  return kind >= MemberKind.RECORDER;
}

export function describeNameSource(person: Person): string {
  if (person.kind === MemberKind.GUEST) return "Chosen by this guest, and not checked";
  return person.name ? `Stated by ${getServerName(person)}` : "Chosen by this user, and not checked";
}

/** The tag is empty, and so invisible, for a user with a name of their own choice. */
export function createKindTag(person: Person): HTMLElement {
  const label = kindLabels[person.kind] ?? (isRecording(person) ? "Program" : "");
  const severity = isRecording(person) ? "error" : label ? "warning" : "success";
  const tag = createElement("small", `tag ${severity}`, label || (person.name && "Verified"));
  tag.title = `Name: ${describeNameSource(person)}`;
  return tag;
}

/** Returns the name with its tags, above the user ID. */
export function createNameLabel(person: Person, ...tags: HTMLElement[]): HTMLElement {
  const name = createElement("bdi", "", getDisplayName(person));
  const title = createElement("span", "member-title", name, createKindTag(person), ...tags);
  return createElement("span", "member-name", title, createElement("small", "detail", person.userId));
}

import { getElement } from "../../dom.js";
import { hasVisibleCharacter } from "../members/names.js";

/** A server cuts a name to this many bytes of UTF-8. */
const maxNameSize = 128;

export const nameInput = getElement("display-name", HTMLInputElement);

nameInput.addEventListener("input", validateName);

export function setName(name: string): void {
  nameInput.value = name;
  validateName();
}

function validateName(): void {
  nameInput.setCustomValidity(describeNameProblem(nameInput.value.trim()));
}

function describeNameProblem(name: string): string {
  if (new TextEncoder().encode(name).length > maxNameSize) return "This name is too long. Shorten it.";
  return name === "" || hasVisibleCharacter(name) ? "" : "This name has no visible character. Type your name.";
}

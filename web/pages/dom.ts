// DOM helpers. Every string passes through them as text, never as markup.

import { ConnectError } from "@connectrpc/connect";

/** Returns the element with this ID, which the page's HTML must contain. */
export function getElement<T extends HTMLElement>(id: string, type: new () => T): T {
  const element = document.getElementById(id);
  if (!(element instanceof type)) throw new TypeError(`the page has no ${type.name} with the ID "${id}"`);
  return element;
}

export function createElement<Tag extends keyof HTMLElementTagNameMap>(
  tag: Tag,
  className = "",
  ...children: (Node | string)[]
): HTMLElementTagNameMap[Tag] {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children);
  return element;
}

export function createButton(
  label: string,
  handleClick: (button: HTMLButtonElement) => unknown,
  className = "",
): HTMLButtonElement {
  const button = createElement("button", className, label);
  button.type = "button";
  button.onclick = () => handleClick(button);
  return button;
}

/** Writes only a change, which keeps the selection and does not repeat a screen reader's announcement. */
export function setText(target: HTMLElement | string, text: string): void {
  const element = typeof target === "string" ? getElement(target, HTMLElement) : target;
  if (element.textContent !== text) element.textContent = text;
}

export function setVisible(id: string, isVisible: boolean): void {
  const element = getElement(id, HTMLElement);
  if (element.hidden === isVisible) element.hidden = !isVisible;
}

export function addClickListener(id: string, listener: () => unknown): void {
  getElement(id, HTMLButtonElement).addEventListener("click", listener);
}

export function addSubmitListener(id: string, listener: () => unknown): void {
  getElement(id, HTMLFormElement).addEventListener("submit", (event) => {
    event.preventDefault();
    listener();
  });
}

/** Makes `children` the children of `parent`. Elements that keep their order are not moved, so they keep the focus. */
export function setChildren(parent: HTMLElement, children: Element[]): void {
  const retained = new Set<Element>(children);
  for (const child of [...parent.children]) if (!retained.has(child)) child.remove();
  children.forEach((child, index) => {
    if (parent.children[index] !== child) parent.insertBefore(child, parent.children[index] ?? null);
  });
}

export type Severity = "neutral" | "success" | "warning" | "error";

export interface Status {
  readonly severity: Severity;
  readonly label: string;
}

export function setBadge(element: HTMLElement, { severity, label }: Status): HTMLElement {
  if (element.className !== `badge ${severity}`) element.className = `badge ${severity}`;
  setText(element, label);
  return element;
}

export function formatCount(count: number | bigint, noun: string): string {
  return `${count.toLocaleString("en")} ${noun}${Number(count) === 1 ? "" : "s"}`;
}

export function formatError(error: unknown): string {
  return ConnectError.from(error).rawMessage;
}

export function sleep(durationMs: number): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, durationMs));
}

import { createElement, getElement } from "../dom.js";

const maxMessageCount = 200;
const maxDisplayedLength = 2_000;
const timeFormat = new Intl.DateTimeFormat(undefined, { timeStyle: "short" });

export interface Message {
  readonly name: string;
  readonly userId: string;
  readonly text: string;
  readonly isError: boolean;
}

/** The latest messages. They are added to the DOM in batches, so that a burst costs one layout. */
export class MessageLog {
  readonly #element = getElement("messages", HTMLElement);
  readonly #queue: Message[] = [];

  add(message: Message): void {
    if (this.#queue.push(message) > maxMessageCount) this.#queue.shift();
  }

  render(): void {
    if (this.#queue.length === 0) return;
    const log = this.#element;
    const isAtEnd = log.scrollHeight - log.scrollTop - log.clientHeight < 40;
    log.append(...this.#queue.splice(0).map(createMessageElement));
    while (log.childElementCount > maxMessageCount) log.firstElementChild?.remove();
    if (isAtEnd) log.scrollTop = log.scrollHeight;
  }
}

function createMessageElement({ name, userId, text, isError }: Message): HTMLElement {
  const body = createElement("p", "", text.slice(0, maxDisplayedLength));
  body.dir = "auto";
  const details = createElement("span", "secondary", `${userId} · ${timeFormat.format()}`);
  return createElement("div", isError ? "message error" : "message", createElement("bdi", "", name), details, body);
}

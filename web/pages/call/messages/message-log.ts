import { createElement, getElement } from "../../dom.js";

const maxMessageCount = 200;
/** In UTF-16 code units. It covers the 2,000 characters of the message box. */
const maxDisplayedLength = 4_000;
const timeFormat = new Intl.DateTimeFormat(undefined, { timeStyle: "short" });

export interface Message {
  readonly name: string;
  readonly userId: string;
  readonly text: string;
  readonly isError: boolean;
  /** For an own message: whether the forwarder confirms it. */
  readonly delivery?: Promise<boolean>;
}

/**
 * The latest messages. They are added to the DOM in batches, so that a burst costs one layout. The style sheet
 * anchors the scroll position at the end, whatever resizes the log.
 */
export class MessageLog {
  readonly #list = getElement("message-list", HTMLElement);
  readonly #queue: (Message | "gap")[] = [];

  get isEmpty(): boolean {
    return this.#queue.length === 0 && this.#list.childElementCount === 0;
  }

  add(message: Message | "gap"): void {
    if (this.#queue.push(message) > maxMessageCount) this.#queue.shift();
  }

  /** Marks the position at which messages may be missing. */
  addGap(): void {
    this.add("gap");
  }

  scrollToEnd(): void {
    getElement("messages", HTMLElement).scrollTop = 0;
  }

  render(): void {
    if (this.#queue.length === 0) return;
    this.#list.append(
      ...this.#queue.splice(0).map((item) => (item === "gap" ? createGapElement() : createMessageElement(item))),
    );
    while (this.#list.childElementCount > maxMessageCount) this.#list.firstElementChild?.remove();
  }
}

function createGapElement(): HTMLElement {
  const text = `Messages may be missing here: the connection to the media server was lost by ${timeFormat.format()}.`;
  return createElement("p", "message-gap secondary", text);
}

function createMessageElement({ name, userId, text, isError, delivery }: Message): HTMLElement {
  const body = createElement("p", "", text.slice(0, maxDisplayedLength));
  body.dir = "auto";
  const details = createElement("span", "secondary", `${userId} · ${timeFormat.format()}`);
  const element = createElement("div", "message", createElement("bdi", "", name), details, body);
  element.classList.toggle("error", isError);
  if (text.length > maxDisplayedLength)
    element.append(createElement("small", "detail", "The rest is too long to show."));
  if (delivery) void showDelivery(element, delivery);
  return element;
}

async function showDelivery(message: HTMLElement, delivery: Promise<boolean>): Promise<void> {
  const progress = createElement("small", "detail", "Sending…");
  message.append(progress);
  const isConfirmed = await delivery;
  if (isConfirmed) progress.remove();
  else progress.textContent = "Not confirmed: the others may not have received this.";
  message.classList.toggle("error", !isConfirmed);
}

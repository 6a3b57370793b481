import { createButton, createElement, getElement } from "../../dom.js";

const maxMessageCount = 200;
/** In UTF-16 code units. It covers the 2,000 characters of the message box. */
const maxDisplayedLength = 4_000;
const timeFormat = new Intl.DateTimeFormat(undefined, { timeStyle: "short" });

export interface Author {
  readonly name: string;
  readonly userId: string;
  readonly tags?: HTMLElement[];
}

export interface Message {
  readonly author: Author;
  readonly text: string;
  readonly isError?: boolean;
  /** Who can read a private message. */
  readonly audience?: string;
  readonly reply?: () => void;
  /** For an own message: why it may not have arrived, or "". */
  readonly delivery?: Promise<string>;
}

/**
 * The latest messages. They are added to the DOM in batches, so that a burst costs one layout. The style sheet
 * anchors the scroll position at the end, whatever resizes the log.
 */
export class MessageLog {
  /** The page resets it while the log is on screen. */
  unreadCount = 0;
  receivedCount = 0;
  readonly #list = getElement("message-list", HTMLElement);
  readonly #queue: (Message | HTMLElement)[] = [];

  constructor(private readonly getOwnAuthor: () => Author) {}

  get isEmpty(): boolean {
    return this.#queue.length === 0 && this.#list.childElementCount === 0;
  }

  add(message: Message): void {
    this.receivedCount++;
    this.#enqueue(message);
  }

  addOwn(message: Omit<Message, "author">): void {
    this.#enqueue({ ...message, author: this.getOwnAuthor() });
  }

  /** Marks the position at which messages may be missing. */
  addGap(): void {
    this.#enqueue(createGapElement());
  }

  /** Adds a statement of the page itself. */
  addNote(text: string): void {
    this.#enqueue(createElement("p", "message-note secondary", text));
  }

  #enqueue(item: Message | HTMLElement): void {
    if (this.#queue.push(item) > maxMessageCount) this.#queue.shift();
    this.unreadCount++;
  }

  scrollToEnd(): void {
    getElement("messages", HTMLElement).scrollTop = 0;
  }

  render(): void {
    if (this.#queue.length === 0) return;
    this.#list.append(
      ...this.#queue.splice(0).map((item) => (item instanceof HTMLElement ? item : createMessageElement(item))),
    );
    while (this.#list.childElementCount > maxMessageCount) this.#list.firstElementChild?.remove();
  }
}

function createGapElement(): HTMLElement {
  const text = `Messages may be missing here: the connection to the media server was lost by ${timeFormat.format()}.`;
  return createElement("p", "message-gap secondary", text);
}

function createMessageElement({ author, text, isError = false, audience, reply, delivery }: Message): HTMLElement {
  const body = createElement("p", "", text.slice(0, maxDisplayedLength));
  body.dir = "auto";
  const details = createElement("span", "secondary", `${timeFormat.format()} · ${author.userId}`);
  const element = createElement(
    "div",
    "message",
    createElement("bdi", "", author.name),
    ...(author.tags ?? []),
    details,
    body,
  );
  if (audience) details.after(createElement("bdi", "tag audience", audience));
  if (reply) element.append(createButton("Reply", reply, "reply"));
  element.classList.toggle("error", isError);
  if (text.length > maxDisplayedLength)
    element.append(createElement("small", "detail", "The rest is too long to show."));
  if (delivery) void showDelivery(element, delivery);
  return element;
}

async function showDelivery(message: HTMLElement, delivery: Promise<string>): Promise<void> {
  const progress = createElement("small", "detail", "Sending…");
  message.append(progress);
  const failure = await delivery;
  if (failure) progress.textContent = failure;
  else progress.remove();
  message.classList.toggle("error", failure !== "");
}

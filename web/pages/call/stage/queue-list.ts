import { createButton, createElement, getElement, setText } from "../../dom.js";
import { createNameLabel, getSearchText, type Person } from "../members/names.js";
import { runAction } from "../ui/actions.js";
import { PagedList } from "../ui/paged-list.js";

interface Entry {
  readonly person: Person;
  /** From 1. A search does not change it. */
  readonly position: number;
}

/** A searchable queue of hands or knocks, whose rows have one button for each of `actions`. */
export class QueueList {
  /** The persons that match the search. */
  #matches: Entry[] = [];
  #entries: Entry[] = [];
  /** The search that `#matches` is for, unless the queue has changed since. */
  #appliedQuery: string | undefined;
  readonly #list: PagedList<Entry>;
  readonly #search: HTMLInputElement;

  constructor(listId: string, searchId: string, actions: Record<string, (userId: string) => Promise<unknown>>) {
    this.#search = getElement(searchId, HTMLInputElement);
    this.#list = new PagedList(getElement(listId, HTMLElement), {
      getKey: ({ person }) => person.userId,
      createRow: ({ person }) => {
        const number = createElement("span", "position");
        const buttons = Object.entries(actions).map(([label, request]) =>
          createButton(label, (button) => runAction(button, () => request(person.userId))),
        );
        const element = createElement("li", "row queue-row", number, createNameLabel(person), ...buttons);
        // A screen reader reads it when the focus enters the row.
        element.ariaLabel = getSearchText(person);
        return { element, update: ({ position }) => setText(number, position.toLocaleString("en")) };
      },
    });
  }

  get isFiltered(): boolean {
    return Boolean(this.#appliedQuery);
  }

  /** Returns the users that the last render listed, also those behind its "more" button. */
  listMatches(): string[] {
    return this.#matches.map(({ person }) => person.userId);
  }

  /** A user with several devices in the queue is listed at its first position. */
  setQueue(persons: readonly Person[]): void {
    const userIds = new Set<string>();
    this.#entries = persons
      .map((person, index) => ({ person, position: index + 1 }))
      .filter(({ person }) => !userIds.has(person.userId) && userIds.add(person.userId));
    this.#appliedQuery = undefined;
  }

  render(emptyText: string): void {
    const query = this.#search.value.trim().toLowerCase();
    if (query !== this.#appliedQuery)
      this.#matches = query
        ? this.#entries.filter(({ person }) => getSearchText(person).includes(query))
        : this.#entries;
    this.#appliedQuery = query;
    this.#list.render(this.#matches, this.#entries.length > 0 ? "Nobody matches the search." : emptyText);
  }
}

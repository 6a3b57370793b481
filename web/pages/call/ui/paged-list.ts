import { createButton, createElement, setChildren, setText } from "../../dom.js";

const firstPageSize = 50;
const pageSize = 100;

export interface Row<Item> {
  readonly element: HTMLElement;
  /** Runs on every render while the row is shown. */
  readonly update?: (item: Item, index: number) => void;
}

export interface ListOptions<Item> {
  /** A row is kept for as long as its key is shown, so it keeps the focus and its button's request. */
  readonly getKey: (item: Item) => string;
  readonly createRow: (item: Item) => Row<Item>;
}

/** Shows the first items of a list, and more on request, so that a render costs the same at any length. */
export class PagedList<Item> {
  readonly #showMore = createButton("", () => this.#showNextPage(), "show-more");
  readonly #showMoreRow = createElement("li", "", this.#showMore);
  readonly #emptyRow = createElement("li", "secondary placeholder");
  #rows = new Map<string, Row<Item>>();
  #items: readonly Item[] = [];
  #rowLimit = firstPageSize;

  constructor(
    readonly element: HTMLElement,
    private readonly options: ListOptions<Item>,
  ) {
    element.tabIndex = -1;
  }

  render(items: readonly Item[], emptyText = "Nobody"): void {
    const rows = new Map<string, Row<Item>>();
    items.slice(0, this.#rowLimit).forEach((item, index) => {
      const key = this.options.getKey(item);
      const row = this.#rows.get(key) ?? this.options.createRow(item);
      row.update?.(item, index);
      rows.set(key, row);
    });
    [this.#rows, this.#items] = [rows, items];
    const elements = Array.from(rows.values(), (row) => row.element);
    const hiddenCount = items.length - this.#rowLimit;
    setText(this.#showMore, `${hiddenCount.toLocaleString("en")} more…`);
    setText(this.#emptyRow, emptyText);
    if (hiddenCount > 0) elements.push(this.#showMoreRow);
    const hadFocus = this.element.contains(document.activeElement);
    setChildren(this.element, elements.length > 0 ? elements : [this.#emptyRow]);
    // Not the next row's button, which a repeated Enter would press.
    if (hadFocus && !this.element.contains(document.activeElement)) this.element.focus({ preventScroll: true });
  }

  #showNextPage(): void {
    this.#rowLimit += pageSize;
    this.render(this.#items);
  }
}

import type { Call, Member } from "@rollcall/client";

const pageSize = 100;
/** A page is not kept current, so it is fetched again this often while it is shown. */
const refreshIntervalMs = 10_000;
/** Keeps typing in the search box within the account's rate of requests. */
const minQuerySpacingMs = 300;
/** The server's limit is 255 bytes. */
const maxSearchLength = 60;

/** The members outside a summary roster that the user has asked to see, by a search or a page at a time. */
export class ListenerPages {
  members: Member[] = [];
  hasMore = true;
  #pageCount = 0;
  #search = "";
  /** The search and the page count of the last fetch. */
  #fetchedQuery = "0 ";
  #fetchedAtMs = -Infinity;
  #isFetching = false;

  constructor(
    private readonly call: Call,
    private readonly onChange: () => void,
  ) {}

  showMore(): void {
    this.#pageCount++;
  }

  /** Starts a fetch if the search or the page count has changed, or the result is old. */
  refresh(search: string): void {
    if (search !== this.#search) [this.#search, this.#pageCount] = [search, search ? 1 : 0];
    const [query, ageMs] = [`${this.#pageCount} ${search}`, performance.now() - this.#fetchedAtMs];
    const isOld = this.#pageCount > 0 && ageMs > refreshIntervalMs;
    if (this.#isFetching || ageMs < minQuerySpacingMs || (query === this.#fetchedQuery && !isOld)) return;
    this.#isFetching = true;
    this.#fetchPages(search.slice(0, maxSearchLength), this.#pageCount)
      .then(() => (this.#fetchedQuery = query), console.warn)
      .finally(() => ([this.#isFetching, this.#fetchedAtMs] = [false, performance.now()]));
  }

  async #fetchPages(search: string, pageCount: number): Promise<void> {
    const members: Member[] = [];
    let hasMore = true;
    for (let index = 0; index < pageCount && hasMore; index++) {
      const page = await this.call.queryRoster({ search, after: members.at(-1), limit: pageSize });
      members.push(...page.members);
      hasMore = page.hasMore;
    }
    [this.members, this.hasMore] = [members, hasMore];
    this.onChange();
  }
}

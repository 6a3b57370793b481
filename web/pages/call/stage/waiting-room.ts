import { watchKnocks } from "@rollcall/client";
import { addClickListener, formatCount, getElement, setText, sleep } from "../../dom.js";
import { describeRequestFailure } from "../failures.js";
import { callOptions, type Room } from "../room.js";
import { runAction } from "../ui/actions.js";
import { confirmAction } from "../ui/dialog.js";
import { QueueList } from "./queue-list.js";

const maxListedCount = 20_000;
/** Each change brings the whole list, so a long one is read less often: at most this many knocks a second. */
const maxKnocksPerSecond = 4_000;
const retryDelayMs = 2_000;

/** The moderator's list of knocks. */
export class WaitingRoom {
  count = 0;
  #watch: AbortController | undefined;
  #emptyText = "";
  readonly #list = new QueueList("knocks", "waiting-search", {
    Admit: (userId) => this.#decideKnocks("admitKnocks", [userId]),
    Refuse: (userId) => this.#decideKnocks("refuseKnocks", [userId]),
  });

  constructor(private readonly room: Room) {
    // Both name the listed users, so that nobody who knocks during the click is admitted unseen.
    addClickListener("admit-all", () =>
      runAction(getElement("admit-all", HTMLButtonElement), () =>
        this.#decideKnocks("admitKnocks", this.#list.listMatches()),
      ),
    );
    addClickListener("refuse-all", () => {
      const userIds = this.#list.listMatches();
      confirmAction({
        question: `Refuse ${formatCount(userIds.length, "knock")}?`,
        consequence: "They leave the waiting room, and can knock again in a minute.",
        buttonLabel: "Refuse",
        action: () => this.#decideKnocks("refuseKnocks", userIds),
      });
    });
  }

  /** Follows the knocks while `isActive`. */
  render(isActive: boolean): void {
    if (isActive && !this.#watch) void this.#followKnocks((this.#watch = new AbortController()).signal);
    if (!isActive) {
      this.#watch?.abort();
      [this.#watch, this.count] = [undefined, 0];
      return;
    }
    this.#list.render(this.#emptyText);
    setText("waiting-summary", `${this.count.toLocaleString("en")} waiting`);
    for (const [id, verb] of Object.entries({ "admit-all": "Admit", "refuse-all": "Refuse" })) {
      setText(id, `${verb} ${this.#list.isFiltered ? "these" : "all"}`);
      getElement(id, HTMLButtonElement).disabled = this.count === 0;
    }
  }

  async #followKnocks(signal: AbortSignal): Promise<void> {
    const { room } = this;
    this.#list.setQueue([]);
    this.#emptyText = "Loading…";
    while (!signal.aborted) {
      try {
        for await (const { knocks, totalCount } of watchKnocks(room.services, room.roomId, {
          signal,
          limit: maxListedCount,
        })) {
          this.#list.setQueue(knocks);
          [this.count, this.#emptyText] = [totalCount, "Nobody is waiting."];
          await sleep((1_000 * knocks.length) / maxKnocksPerSecond);
        }
      } catch (error) {
        if (signal !== this.#watch?.signal) return;
        this.#list.setQueue([]);
        [this.count, this.#emptyText] = [0, describeRequestFailure(error, false)];
        await sleep(retryDelayMs);
      }
    }
  }

  async #decideKnocks(method: "admitKnocks" | "refuseKnocks", userIds: string[]): Promise<void> {
    if (userIds.length === 0) return;
    await this.room.moderate<unknown>(({ guests }) =>
      guests[method]({ roomId: this.room.roomId, userIds }, callOptions),
    );
  }
}

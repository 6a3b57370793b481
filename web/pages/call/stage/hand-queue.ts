import type { Call } from "@rollcall/client";
import { addClickListener, getElement, setText, setVisible } from "../../dom.js";
import { describeRequestFailure } from "../failures.js";
import { callOptions, type Room } from "../room.js";
import { runAction } from "../ui/actions.js";
import { confirmAction } from "../ui/dialog.js";
import { QueueList } from "./queue-list.js";

/** Each change brings the whole queue, so a long one is read less often: at most this many hands a second. */
const maxHandsPerSecond = 4_000;
const retryDelayMs = 2_000;

/** The moderator's list of raised hands. */
export class HandQueue {
  /** The `queueVersion` at the start of the last successful read. */
  #listedVersion: number | undefined;
  #listedCount = 0;
  /** Infinite during a read. */
  #nextReadAtMs = 0;
  #emptyText = "Loading…";
  readonly #list = new QueueList("hand-queue", "hands-search", {
    "Give floor": (userId) => this.#giveFloor(userId),
    Lower: (userId) => this.#lowerHand(userId),
  });

  constructor(private readonly room: Room) {
    addClickListener("next-speaker", () =>
      runAction(getElement("next-speaker", HTMLButtonElement), () => this.#giveFloor("")),
    );
    addClickListener("lower-all", () =>
      confirmAction({
        question: "Lower all hands?",
        consequence: "Everyone loses their position in the queue.",
        buttonLabel: "Lower all",
        action: () => this.#lowerHand(""),
      }),
    );
  }

  render(call: Call): void {
    const { handCount, queueVersion } = call.getStage();
    // A hand that is raised and lowered during a read restores the version, so that only the count differs.
    const delayMs =
      queueVersion !== this.#listedVersion ? 0 : handCount !== this.#listedCount ? retryDelayMs : Infinity;
    if (performance.now() >= this.#nextReadAtMs + delayMs) void this.#readHands(queueVersion);
    this.#list.render(this.#emptyText);
    setText("hands-summary", `${handCount.toLocaleString("en")} raised`);
    setVisible("next-speaker", this.room.hasStage);
    getElement("hands", HTMLElement).classList.toggle("has-stage", this.room.hasStage);
    for (const id of ["next-speaker", "lower-all"]) getElement(id, HTMLButtonElement).disabled = handCount === 0;
  }

  async #readHands(version: number): Promise<void> {
    this.#nextReadAtMs = Infinity;
    try {
      const { entries } = await this.room.services.stage.listHands({ roomId: this.room.roomId }, callOptions);
      this.#list.setQueue(entries);
      [this.#listedVersion, this.#listedCount, this.#emptyText] = [version, entries.length, "No hand is raised."];
      this.#nextReadAtMs = performance.now() + (1_000 * entries.length) / maxHandsPerSecond;
    } catch (error) {
      this.#list.setQueue([]);
      [this.#listedVersion, this.#emptyText] = [undefined, describeRequestFailure(error, false)];
      this.#nextReadAtMs = performance.now() + retryDelayMs;
    }
  }

  /** An empty `userId` is the first in the queue. Whoever has the floor loses it. */
  #giveFloor(userId: string): Promise<unknown> {
    return this.room.moderate(({ stage }) => stage.giveFloor({ roomId: this.room.roomId, userId }, callOptions));
  }

  /** An empty `userId` is everyone. */
  #lowerHand(userId: string): Promise<unknown> {
    return this.room.moderate(({ stage }) => stage.lowerHand({ roomId: this.room.roomId, userId }, callOptions));
  }
}

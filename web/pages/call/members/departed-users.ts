import { LeaveReason, type RosterChange } from "@rollcall/client";
import { getDisplayName } from "./names.js";

const maxUserCount = 2_000;

export interface DepartedUser {
  readonly userId: string;
  readonly name: string;
}

/** The users of whom a device has left the call while this page was in it, so that a moderator can still ban them. */
export class DepartedUsers {
  /** By user ID, oldest first. */
  readonly #names = new Map<string, string>();

  /** `isSummary` is that of the roster after `changes`. A summary also drops members that are still in the call. */
  applyChanges(changes: readonly RosterChange[], isSummary: boolean): void {
    for (const change of changes) {
      const { member } = change;
      this.#names.delete(member.userId);
      if (change.kind === "removed" && !(isSummary && change.reason === LeaveReason.OUT_OF_VIEW))
        this.#names.set(member.userId, getDisplayName(member));
    }
    for (const userId of this.#names.keys()) {
      if (this.#names.size <= maxUserCount) break;
      this.#names.delete(userId);
    }
  }

  /** Returns the latest departure first. */
  list(): DepartedUser[] {
    return Array.from(this.#names, ([userId, name]) => ({ userId, name })).reverse();
  }
}

import { formatKeyIndex, type KeyIndex, type Member, type MembershipId } from "@rollcall/client";
import { createElement, formatCount, getElement, setBadge, setChildren, setText, type Status } from "../../dom.js";

/** Each server shows this many rows at first, so the DOM stays small in a call of any size. */
const pageSize = 25;
const textDecoder = new TextDecoder();
const collator = new Intl.Collator();

export interface MemberStatus extends Status {
  readonly keyIndex?: KeyIndex | undefined;
  readonly isPinned?: boolean;
}

/** A member with the strings that the page derives from it. */
interface Entry {
  readonly member: Member;
  readonly name: string;
  readonly serverName: string;
  readonly searchText: string;
}

export function getDisplayName(member: Member): string {
  return textDecoder.decode(member.applicationData).trim() || member.userId.slice(1, member.userId.indexOf(":"));
}

function createEntry(member: Member): Entry {
  const name = getDisplayName(member);
  const serverName = member.userId.slice(member.userId.indexOf(":") + 1);
  return { member, name, serverName, searchText: `${name} ${member.userId}`.toLowerCase() };
}

/** The members, grouped by server. */
export class RosterView {
  readonly #container = getElement("roster", HTMLElement);
  readonly #emptyNotice = createElement("p", "empty");
  /** Sorted by name. */
  #entries: Entry[] = [];
  #entriesByServer = new Map<string, Entry[]>();
  #groups = new Map<string, ServerGroup>();

  constructor(private readonly onSelect: (member: Member) => void) {}

  setMembers(members: Iterable<Member>): void {
    // Keeping the previous order makes the sort linear.
    const newMembers = new Set(members);
    const entries = this.#entries
      .filter((entry) => newMembers.delete(entry.member))
      .concat(Array.from(newMembers, createEntry));
    this.#entries = entries.sort((left, right) => collator.compare(left.name, right.name));
    const serverNames = [...new Set(entries.map((entry) => entry.serverName))].sort();
    this.#entriesByServer = new Map(serverNames.map((name) => [name, []]));
    for (const entry of entries) this.#entriesByServer.get(entry.serverName)?.push(entry);
    this.#groups = new Map(
      serverNames.map((name) => [name, this.#groups.get(name) ?? new ServerGroup(name, this.onSelect)]),
    );
  }

  render(describeMember: (member: Member) => MemberStatus): void {
    const query = getElement("search", HTMLInputElement).value.trim().toLowerCase();
    const elements: HTMLElement[] = [];
    for (const [serverName, group] of this.#groups) {
      const matches = this.#entriesByServer.get(serverName)?.filter((entry) => entry.searchText.includes(query)) ?? [];
      if (matches.length > 0) elements.push(group.render(matches, describeMember));
    }
    setText(this.#emptyNotice, query ? "No member matches the search." : "No members to show.");
    setChildren(this.#container, elements.length > 0 ? elements : [this.#emptyNotice]);
  }
}

class ServerGroup {
  readonly #count = createElement("span", "secondary");
  readonly #list = createElement("div");
  readonly #showMore = createElement("button", "show-more");
  readonly #element: HTMLDetailsElement;
  #rows = new Map<MembershipId, MemberRow>();
  #rowLimit = pageSize;

  constructor(
    serverName: string,
    private readonly onSelect: (member: Member) => void,
  ) {
    const summary = createElement("summary", "", serverName, this.#count);
    this.#element = createElement("details", "server", summary, this.#list, this.#showMore);
    this.#element.open = true;
    this.#showMore.onclick = () => (this.#rowLimit += 4 * pageSize);
  }

  render(entries: Entry[], describeMember: (member: Member) => MemberStatus): HTMLElement {
    const rows = new Map<MembershipId, MemberRow>();
    const elements = entries.slice(0, this.#rowLimit).map((entry) => {
      const row = this.#rows.get(entry.member.id) ?? new MemberRow(entry.member, this.onSelect);
      rows.set(entry.member.id, row);
      return row.render(entry, describeMember(entry.member));
    });
    this.#rows = rows;
    setChildren(this.#list, elements);
    setText(this.#count, formatCount(entries.length, "member"));
    setText(this.#showMore, `Show more (${(entries.length - elements.length).toLocaleString("en")} hidden)`);
    this.#showMore.hidden = entries.length === elements.length;
    return this.#element;
  }
}

class MemberRow {
  readonly #avatar = createElement("span", "avatar");
  readonly #name = createElement("bdi");
  readonly #pin = createElement("small", "pin", "Pinned");
  readonly #badge = createElement("span");
  readonly #keyIndex = createElement("span", "key-index");
  readonly #element: HTMLElement;

  constructor(
    member: Member,
    private readonly onSelect: (member: Member) => void,
  ) {
    const hue = new TextEncoder().encode(member.userId).reduce((hash, byte) => (hash * 31 + byte) % 359, 0);
    this.#avatar.style.setProperty("--hue", String(hue));
    this.#avatar.ariaHidden = "true";
    this.#keyIndex.title = "Key index: generation and ratchet step";
    // Members choose their own names, so the user ID is always shown.
    const title = createElement("span", "member-title", this.#name, this.#pin);
    const label = createElement("span", "member-name", title, createElement("small", "detail", member.userId));
    this.#element = createElement("button", "member", this.#avatar, label, this.#badge, this.#keyIndex);
  }

  render({ member, name }: Entry, status: MemberStatus): HTMLElement {
    this.#element.onclick = () => this.onSelect(member);
    setText(this.#avatar, /[\p{L}\p{N}]/u.exec(name)?.[0].toUpperCase() ?? "");
    setText(this.#name, name);
    this.#pin.hidden = !status.isPinned;
    setBadge(this.#badge, status);
    setText(this.#keyIndex, status.keyIndex === undefined ? "" : `key ${formatKeyIndex(status.keyIndex)}`);
    return this.#element;
  }
}

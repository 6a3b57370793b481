import { formatKeyIndex, type KeyIndex, type Member } from "@rollcall/client";
import {
  createButton,
  createElement,
  formatCount,
  getElement,
  setBadge,
  setChildren,
  setText,
  type Status,
} from "../../dom.js";
import { PagedList, type Row } from "../ui/paged-list.js";
import { createNameLabel, getDisplayName, getSearchText, getServerName } from "./names.js";

const collator = new Intl.Collator();

export interface MemberStatus extends Status {
  readonly keyIndex?: KeyIndex | undefined;
  readonly isPinned?: boolean;
  /** "Owner", "Moderator" or "". */
  readonly role?: string;
}

export interface RosterListener {
  readonly describeMember: (member: Member) => MemberStatus;
  readonly selectMember: (member: Member) => void;
}

/** A member with the strings that the page derives from it. */
interface Entry {
  readonly member: Member;
  readonly name: string;
  readonly serverName: string;
  readonly searchText: string;
}

function createEntry(member: Member): Entry {
  return { member, name: getDisplayName(member), serverName: getServerName(member), searchText: getSearchText(member) };
}

/** The members, grouped by server. */
export class RosterView {
  readonly #container = getElement("roster", HTMLElement);
  readonly #emptyNotice = createElement("p", "empty");
  /** Sorted by name. */
  #entries: Entry[] = [];
  /** Sorted by server name. A group stays while a search hides it. */
  #groups = new Map<string, ServerGroup>();
  /** The search that the groups' entries match, unless the members have changed since. */
  #appliedQuery: string | undefined;

  constructor(private readonly listener: RosterListener) {}

  setMembers(members: Iterable<Member>): void {
    const newMembers = new Set(members);
    const kept = this.#entries.filter((entry) => newMembers.delete(entry.member));
    // Keeping the previous order makes the sort linear.
    this.#entries = kept.concat(Array.from(newMembers, createEntry));
    if (newMembers.size > 0) this.#entries.sort((left, right) => collator.compare(left.name, right.name));
    const serverNames = [...new Set(this.#entries.map((entry) => entry.serverName))].sort();
    this.#groups = new Map(
      serverNames.map((name) => [name, this.#groups.get(name) ?? new ServerGroup(name, this.listener)]),
    );
    this.#appliedQuery = undefined;
  }

  render(): void {
    const query = getElement("search", HTMLInputElement).value.trim().toLowerCase();
    if (query !== this.#appliedQuery) {
      this.#appliedQuery = query;
      for (const group of this.#groups.values()) group.entries = [];
      for (const entry of this.#entries)
        if (entry.searchText.includes(query)) this.#groups.get(entry.serverName)?.entries.push(entry);
    }
    const elements = [...this.#groups.values()].flatMap((group) => (group.entries.length > 0 ? group.render() : []));
    setText(this.#emptyNotice, query ? "No member matches the search." : "No members to show.");
    setChildren(this.#container, elements.length > 0 ? elements : [this.#emptyNotice]);
  }
}

class ServerGroup {
  entries: Entry[] = [];
  readonly #count = createElement("span", "secondary");
  readonly #list: PagedList<Entry>;
  readonly #element: HTMLDetailsElement;

  constructor(serverName: string, listener: RosterListener) {
    this.#list = new PagedList(createElement("ul"), {
      getKey: ({ member, name }) => `${member.id} ${name}`,
      createRow: (entry) => createMemberRow(entry, listener),
    });
    const summary = createElement("summary", "", serverName, this.#count);
    this.#element = createElement("details", "server", summary, this.#list.element);
    this.#element.open = true;
  }

  render(): HTMLElement {
    this.#list.render(this.entries);
    setText(this.#count, formatCount(this.entries.length, "member"));
    return this.#element;
  }
}

function createMemberRow({ member, name }: Entry, { describeMember, selectMember }: RosterListener): Row<Entry> {
  const avatar = createElement("span", "avatar", /[\p{L}\p{N}]/u.exec(name)?.[0].toUpperCase() ?? "");
  const hue = new TextEncoder().encode(member.userId).reduce((hash, byte) => (hash * 31 + byte) % 359, 0);
  avatar.style.setProperty("--hue", String(hue));
  avatar.ariaHidden = "true";
  const [roleTag, pinTag] = [createElement("small", "tag"), createElement("small", "tag")];
  const [badge, keyIndex] = [createElement("span"), createElement("span", "key-index")];
  keyIndex.title = "Key index: generation and ratchet step";
  const button = createButton("", () => selectMember(member), "member");
  button.append(avatar, createNameLabel(member, roleTag, pinTag), badge, keyIndex);
  return {
    element: createElement("li", "", button),
    update: (entry) => {
      const status = describeMember((member = entry.member));
      setText(roleTag, status.role ?? "");
      setText(pinTag, status.isPinned ? "Pinned" : "");
      setBadge(badge, status);
      setText(keyIndex, status.keyIndex === undefined ? "" : `key ${formatKeyIndex(status.keyIndex)}`);
    },
  };
}

// The dialog that creates, copies and revokes the guest links of this page's server.

import { timestampMs } from "@bufbuild/protobuf/wkt";
import { findUnsavedReceipt, formatGuestUrl } from "@rollcall/client";
import type { GuestLink } from "../../../src/generated/rollcall/v1/guest_service_pb.js";
import {
  addClickListener,
  addSubmitListener,
  createButton,
  createElement,
  getElement,
  setText,
  setVisible,
} from "../../dom.js";
import { getServerUrl } from "../../link.js";
import { describeRequestFailure } from "../failures.js";
import { parseMediaUrl } from "../media/forwarder.js";
import { callOptions, type Room } from "../room.js";
import { measureServerClockOffset } from "../server-clock.js";
import { Dialog } from "../ui/dialog.js";
import { PagedList, type Row } from "../ui/paged-list.js";

const timeFormat = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "short" });
const ruleTexts: Record<string, string> = {
  knock: "Anyone with a link can knock, and waits until a moderator admits them.",
  direct: "Anyone with a link enters at once, even after a ban. Settings can make guests wait.",
  refused: "This room refuses guests, so no link works. Change that under Settings.",
};

export class GuestLinksDialog {
  readonly #dialog = new Dialog("guest-links");
  readonly #output = getElement("guest-link", HTMLInputElement);
  readonly #list = new PagedList<GuestLink>(getElement("guest-links", HTMLElement), {
    getKey: ({ linkId, useCount }) => `${linkId} ${useCount}`,
    createRow: (link) => this.#createRow(link),
  });
  #serverClockOffsetMs = 0;

  /** `mediaUrl` is the forwarder in this page's link, which the guests need too. */
  constructor(
    private readonly room: Room,
    private readonly mediaUrl: URL | undefined,
  ) {
    addSubmitListener("guest-link-form", () =>
      this.#dialog.runRequest(() => this.#createLink(), getElement("create-link", HTMLButtonElement)),
    );
    addClickListener("copy-link", () => this.#copyLink());
  }

  open(): void {
    const { isLocked, settings } = this.room.state ?? {};
    const lockText = isLocked ? " The room is locked, so the links from before the lock do not work." : "";
    setText("guest-rule", (ruleTexts[settings?.guest_rule ?? ""] ?? "") + lockText);
    setVisible("new-link", false);
    this.#list.render([], "Loading…");
    this.#dialog.open();
    void this.#refreshList();
  }

  /** Does not reject, so a failed read is never taken for the failure of the change before it. */
  async #refreshList(): Promise<void> {
    try {
      const serverClockOffsetMs = measureServerClockOffset();
      const { links } = await this.room.services.guests.listGuestLinks({ roomId: this.room.roomId }, callOptions);
      this.#serverClockOffsetMs = await serverClockOffsetMs;
      const unrevoked = links.filter((link) => !link.isRevoked);
      this.#list.render(unrevoked.reverse(), "This server has no link for this room.");
    } catch (error) {
      this.#list.render([], describeRequestFailure(error, false));
    }
  }

  async #createLink(): Promise<void> {
    const request = {
      roomId: this.room.roomId,
      lifetimeSeconds: Number(getElement("link-lifetime", HTMLSelectElement).value),
      maxUses: Number(getElement("link-uses", HTMLInputElement).value),
    };
    const { link } = await this.room.moderate(({ guests }) => guests.createGuestLink(request, callOptions));
    if (link) this.#showLink(link);
    await this.#refreshList();
  }

  async #revokeLink({ linkId }: GuestLink): Promise<void> {
    const hideLink = () => {
      setVisible("new-link", false);
      return this.#refreshList();
    };
    await this.room
      .moderate(({ guests }) => guests.revokeGuestLink({ roomId: this.room.roomId, linkId }, callOptions))
      .catch(async (error: unknown) => {
        if (findUnsavedReceipt(error)) await hideLink();
        throw error;
      });
    await hideLink();
  }

  #showLink({ secret }: GuestLink): void {
    const isInSettings = parseMediaUrl(this.room.state?.settings.sfu_url ?? "") !== undefined;
    const media = this.mediaUrl && !isInSettings ? `&media=${encodeURIComponent(this.mediaUrl.href)}` : "";
    this.#output.value = formatGuestUrl(getServerUrl(), this.room.roomId, secret) + media;
    setVisible("new-link", true);
    setText("copy-result", "");
    this.#output.select();
  }

  async #copyLink(): Promise<void> {
    this.#output.select();
    const result = await navigator.clipboard.writeText(this.#output.value).then(
      () => "Copied.",
      () => "The browser refused to copy. Copy the selected link yourself.",
    );
    setText("copy-result", result);
  }

  #createRow(link: GuestLink): Row<GuestLink> {
    const { useCount, maxUses, expiresAt, creatorId } = link;
    const uses = `Used ${useCount.toLocaleString("en")}${maxUses ? ` of ${maxUses.toLocaleString("en")}` : ""} times`;
    const expiryMs = expiresAt ? timestampMs(expiresAt) : 0;
    const expiry = `${expiryMs < Date.now() + this.#serverClockOffsetMs ? "Expired" : "Until"} ${timeFormat.format(expiryMs)} · ${creatorId}`;
    const label = createElement("span", "", uses, createElement("bdi", "detail", expiry));
    const revoke = createButton("Revoke", (button) => this.#dialog.runRequest(() => this.#revokeLink(link), button));
    return {
      element: createElement(
        "li",
        "row",
        label,
        createButton("Show", () => this.#showLink(link)),
        revoke,
      ),
    };
  }
}

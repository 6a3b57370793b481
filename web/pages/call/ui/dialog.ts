import { getElement, setText, setVisible } from "../../dom.js";
import { describeRequestFailure } from "../failures.js";
import { runAction, showActionFailure } from "./actions.js";

/** The dialog with the ID "NAME-dialog", which shows failures in "NAME-error". */
export class Dialog {
  readonly #element: HTMLDialogElement;

  constructor(private readonly name: string) {
    this.#element = getElement(`${name}-dialog`, HTMLDialogElement);
  }

  get isOpen(): boolean {
    return this.#element.open;
  }

  open(): void {
    this.showError("");
    this.#element.showModal();
  }

  close(): void {
    this.#element.close();
  }

  /**
   * With `control`, the error moves below that control's row or list, and into view. If the dialog has closed, as it
   * does at the end of the call, the page shows the error.
   */
  showError(text: string, control?: HTMLElement): void {
    if (text && !this.isOpen) showActionFailure(text);
    const element = getElement(`${this.name}-error`, HTMLElement);
    if (text) (control?.closest("ul") ?? control?.closest(".row"))?.after(element);
    setText(element, text);
    if (text) element.scrollIntoView({ block: "nearest" });
  }

  /** Runs `request`, and shows its failure below `button`. */
  runRequest(request: () => Promise<unknown>, button: HTMLButtonElement): Promise<void> {
    const anchor = button.closest("ul") ?? button; // The request may remove the button's row.
    return runAction(button, request, (text) => this.showError(text, anchor));
  }
}

export interface Confirmation {
  readonly question: string;
  readonly consequence: string;
  readonly buttonLabel: string;
  readonly hasReason?: boolean;
  readonly action: (reason: string) => Promise<unknown>;
}

/** All confirmations share one dialog, so the answer to an earlier one must not touch it. */
let confirmationCount = 0;

/** Asks before an action that affects others. Cancel has the focus, so a repeated Enter confirms nothing. */
export function confirmAction({ question, consequence, buttonLabel, hasReason = false, action }: Confirmation): void {
  const confirmationNumber = ++confirmationCount;
  const dialog = new Dialog("confirmation");
  const element = getElement("confirmation-dialog", HTMLDialogElement);
  const reasonInput = getElement("reason", HTMLInputElement);
  const button = getElement("confirm", HTMLButtonElement);
  // A request cannot be withdrawn, so the dialog offers no way to cancel while one is in flight.
  const setPending = (isPending: boolean) => {
    button.ariaDisabled = isPending ? "true" : null;
    setText(button, isPending ? "Waiting for your server…" : buttonLabel);
    setVisible("cancel", !isPending);
    element.setAttribute("closedby", isPending ? "none" : "closerequest");
    element.oncancel = isPending ? (event) => event.preventDefault() : null; // For browsers without "closedby".
  };
  const runConfirmed = async () => {
    dialog.showError("");
    setPending(true);
    const failure = await action(reasonInput.value.trim()).then(() => "", describeRequestFailure);
    if (confirmationNumber !== confirmationCount) return;
    setPending(false);
    setText("cancel", "Close");
    if (failure) dialog.showError(failure);
    else dialog.close();
  };
  setText("confirmation-heading", question);
  setText("confirmation-text", consequence);
  setText("cancel", "Cancel");
  setPending(false);
  setVisible("reason-field", hasReason);
  reasonInput.value = "";
  getElement("cancel", HTMLButtonElement).onclick = () => dialog.close();
  getElement("confirmation-form", HTMLFormElement).onsubmit = (event) => {
    event.preventDefault();
    if (!button.ariaDisabled) void runConfirmed();
  };
  dialog.open();
}

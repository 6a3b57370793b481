import { getElement, setText, setVisible } from "../dom.js";
import { describeRequestFailure } from "./failures.js";

/** The dialog with the ID "NAME-dialog", which shows failures in "NAME-error". */
export class Dialog {
  readonly #element: HTMLDialogElement;

  constructor(private readonly name: string) {
    this.#element = getElement(`${name}-dialog`, HTMLDialogElement);
  }

  open(): void {
    this.showError("");
    this.#element.showModal();
  }

  close(): void {
    this.#element.close();
  }

  showError(text: string): void {
    setText(`${this.name}-error`, text);
  }

  /** Runs `request` and shows its failure. `button` is disabled meanwhile, so that it sends no second one. */
  async runRequest(request: () => Promise<unknown>, button?: HTMLButtonElement): Promise<void> {
    if (button?.ariaDisabled) return;
    this.showError("");
    // A button with the property `disabled` would lose the focus.
    if (button) button.ariaDisabled = "true";
    await request().catch((error: unknown) => this.showError(describeRequestFailure(error)));
    if (button) button.ariaDisabled = null;
  }
}

export interface Confirmation {
  readonly question: string;
  readonly consequence: string;
  readonly buttonLabel: string;
  readonly hasReason?: boolean;
  readonly action: (reason: string) => Promise<unknown>;
}

/** Asks before an action that affects others. Cancel has the focus, so a repeated Enter confirms nothing. */
export function confirmAction({ question, consequence, buttonLabel, hasReason = false, action }: Confirmation): void {
  const dialog = new Dialog("confirmation");
  const reasonInput = getElement("reason", HTMLInputElement);
  const button = getElement("confirm", HTMLButtonElement);
  setText("confirmation-heading", question);
  setText("confirmation-text", consequence);
  setText(button, buttonLabel);
  setVisible("reason-field", hasReason);
  reasonInput.value = "";
  getElement("cancel", HTMLButtonElement).onclick = () => dialog.close();
  getElement("confirmation-form", HTMLFormElement).onsubmit = (event) => {
    event.preventDefault();
    void dialog.runRequest(() => action(reasonInput.value.trim()).then(() => dialog.close()), button);
  };
  dialog.open();
}

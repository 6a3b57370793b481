// Requests that a button outside a dialog sends, and the line that shows their failure.

import { addClickListener, setText, setVisible } from "../../dom.js";
import { describeRequestFailure } from "../failures.js";

export function bindActionFailure(): void {
  addClickListener("dismiss-failure", () => showActionFailure(""));
}

export function showActionFailure(text: string): void {
  setVisible("action-failure", text !== "");
  setText("action-failure-text", text);
}

/** Runs `request`, and passes its failure to `showFailure`. `button` is disabled meanwhile, so that it sends no second one. */
export async function runAction(
  button: HTMLButtonElement,
  request: () => Promise<unknown>,
  showFailure = showActionFailure,
): Promise<void> {
  if (button.ariaDisabled) return;
  showFailure("");
  // A button with the property `disabled` would lose the focus.
  button.ariaDisabled = "true";
  try {
    await request();
  } catch (error) {
    showFailure(describeRequestFailure(error));
  }
  button.ariaDisabled = null;
}

const maxIntervalMs = 500;
const maxDistancePx = 24;

/**
 * Makes a double click or double tap count once. Its second click would otherwise undo a toggle, or press the
 * button that the first one has brought under the pointer. A touch screen may report no click count, so the time
 * and position count too.
 */
export function ignoreRepeatedClicks(): void {
  let previous: MouseEvent | undefined;
  const handleClick = (event: MouseEvent) => {
    if (event.detail === 0) return; // From the keyboard or a script.
    const isNearPrevious =
      previous !== undefined &&
      event.timeStamp - previous.timeStamp < maxIntervalMs &&
      Math.hypot(event.clientX - previous.clientX, event.clientY - previous.clientY) < maxDistancePx;
    // Send empties the message box, so a second click sends only what was typed since the first.
    const isRepeatedSend = [previous, event].every(
      (click) => click?.target instanceof Element && click.target.closest("#message-form"),
    );
    previous = event;
    if (isRepeatedSend || (event.detail === 1 && !isNearPrevious)) return;
    event.preventDefault();
    event.stopPropagation();
  };
  addEventListener("click", handleClick, { capture: true });
}

/**
 * Keeps the page within the area that an on-screen keyboard leaves visible. Safari does not resize the layout for
 * the keyboard: it pans the page, which would take the status and Hang up off screen.
 */
export function trackVisualViewport(): void {
  const viewport = visualViewport;
  if (!viewport) return;
  const updateBounds = () => {
    // A user who has zoomed in pans on purpose.
    const isZoomed = viewport.scale > 1.01;
    document.body.style.top = isZoomed ? "" : `${viewport.offsetTop}px`;
    document.body.style.height = isZoomed ? "" : `${viewport.height}px`;
  };
  viewport.addEventListener("resize", updateBounds);
  viewport.addEventListener("scroll", updateBounds);
}

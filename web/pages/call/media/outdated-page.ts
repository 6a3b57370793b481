// Served as call-sfu.js, which a page of release 0.4 imports when its call needs LiveKit. It could link only against that
// release's chunks, so the page reloads instead, and returns to its call.

location.reload();
await new Promise(() => undefined);

export {};

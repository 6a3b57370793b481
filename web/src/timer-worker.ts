// Runs timers for the page that started this worker. Browsers throttle the timers of a background
// tab to as little as one a minute, but neither a worker's timers nor its messages.

addEventListener("message", ({ data }: MessageEvent<{ timerId: number; delayMs: number }>) => {
  setTimeout(() => postMessage(data.timerId), data.delayMs);
});

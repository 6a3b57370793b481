// The server states times on its own clock, and a device's clock can be wrong by hours.

const timeoutMs = 2_000;

/** Returns how far the server's clock is ahead of the device's, to about a second. It is 0 if the server does not answer. */
export async function measureServerClockOffset(): Promise<number> {
  const options = { method: "HEAD", cache: "no-store", signal: AbortSignal.timeout(timeoutMs) } as const;
  const response = await fetch("icon.svg", options).catch(() => undefined);
  return Date.parse(response?.headers.get("Date") ?? "") - Date.now() || 0;
}

/** Rejects unless the server answers `url`, which is that of its health check. */
export async function probeServer(
  url: string,
  signal: AbortSignal,
  mode: RequestMode,
  credentials: RequestCredentials = "same-origin",
): Promise<void> {
  const { status } = await fetch(url, { method: "HEAD", mode, credentials, cache: "no-store", signal });
  if (status >= 500) throw new Error(`the health check has the status ${status}`);
}

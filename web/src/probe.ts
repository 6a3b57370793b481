/** Every release refuses a request to this path that has no token, with a CORS header. */
const apiPath = "/rollcall.v1.RoomService/GetRoom";

/**
 * Rejects unless the server answers `url`, which is that of its health check. P6: a server that has returned to
 * release 0.2 has no CORS header there, so in mode "cors" an answer of its API counts too.
 */
export async function probeServer(
  url: string,
  signal: AbortSignal,
  mode: RequestMode,
  credentials: RequestCredentials = "same-origin",
): Promise<void> {
  const isAnswered = async (target: string, method: string) => {
    const response = await fetch(target, { method, mode, credentials, cache: "no-store", signal }).catch(
      () => undefined,
    );
    // In mode "no-cors", a response from another origin is opaque, and has status 0.
    return response !== undefined && response.status < 500;
  };
  if (await isAnswered(url, "HEAD")) return;
  if (mode === "cors" && (await isAnswered(url.replace(/\/healthz(?=\?|$)/, apiPath), "POST"))) return;
  throw new Error(`${new URL(url).origin} is unreachable`);
}

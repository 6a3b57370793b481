import { ConnectError, Code } from "@connectrpc/connect";
import type { ServerUrls } from "./server-urls.js";

/**
 * The wait for a response before a probe of its node, for that before a probe of another, and for that again once the
 * other has answered.
 */
const raceStepMs = 500;
/** Bounds the handshakes that one request adds. */
const maxRivalProbeCount = 3;
/** Gives a knock's wait of 10 s one probe, since a whole waiting room sends them. P8 allows no longer interval. */
const knockProbeIntervalMs = 6_000;
/** By then a browser has closed a connection that does not answer its ping. */
const anonymousPoolDurationMs = 30_000;

/**
 * A script cannot close a pooled connection, but a browser keeps a second pool for requests without credentials, which the
 * API does not need. This has the time until which each URL uses that pool.
 */
const anonymousUntilMs = new Map<string, number>();

/** Returns the `credentials` that select the pool for `serverUrl`. */
export const selectPool = (serverUrl: string): RequestCredentials =>
  performance.now() < (anonymousUntilMs.get(serverUrl) ?? 0) ? "omit" : "same-origin";

const lostNodeMessage = "the node answers neither the request nor /healthz, whereas another connection answers";

export const isLostNodeError = (error: unknown): boolean =>
  error instanceof ConnectError && error.rawMessage === lostNodeMessage;

/**
 * Runs beside a request to `serverUrl` until the returned function is called. It calls `onLoss` once another connection has
 * overtaken a probe, which neither a slow link nor a slow request explains. Later requests then use that connection.
 */
export function watchForNodeLoss(
  urls: ServerUrls,
  serverUrl: string,
  isKnock: boolean,
  onLoss: (error: ConnectError) => void,
): () => void {
  // The rival probes would add a waiting room's handshakes to an overloaded server.
  if (isKnock && urls.count === 1) return () => undefined;
  const ownPool = selectPool(serverUrl);
  const rivalUrls = urls.listOthers(serverUrl);
  const rivalPool = ownPool === "omit" ? "same-origin" : "omit";
  let race = new AbortController();
  let timer = setTimeout(startRace, isKnock ? knockProbeIntervalMs : raceStepMs);
  const stop = () => {
    race.abort();
    clearTimeout(timer);
  };

  function startRace(): void {
    const { signal } = (race = new AbortController());
    const sendProbe = (url: string, mode: RequestMode, credentials: RequestCredentials) =>
      fetch(`${url}/healthz`, { method: "HEAD", mode, credentials, cache: "no-store", signal });
    const handleOwnAnswer = () => {
      if (signal.aborted) return;
      stop();
      timer = setTimeout(startRace, isKnock ? knockProbeIntervalMs : 2 * raceStepMs);
    };
    let hasRivalAnswer = false;
    const probeRival = (count: number) => {
      if (count + 1 < maxRivalProbeCount) timer = setTimeout(probeRival, raceStepMs, count + 1);
      const rivalUrl = rivalUrls[count % rivalUrls.length];
      const handleRivalAnswer = ({ ok, redirected }: Response) => {
        if (signal.aborted || hasRivalAnswer || !ok || redirected) return;
        hasRivalAnswer = true;
        clearTimeout(timer);
        timer = setTimeout(() => {
          if (rivalUrl) urls.prefer(rivalUrl);
          else anonymousUntilMs.set(serverUrl, rivalPool === "omit" ? performance.now() + anonymousPoolDurationMs : 0);
          onLoss(new ConnectError(lostNodeMessage, Code.Unavailable));
        }, raceStepMs);
      };
      const probe = rivalUrl
        ? sendProbe(rivalUrl, "cors", selectPool(rivalUrl))
        : sendProbe(serverUrl, "cors", rivalPool);
      probe.then(handleRivalAnswer, () => undefined);
    };
    // If its connection fails, so does the request.
    sendProbe(serverUrl, "no-cors", ownPool).then(handleOwnAnswer, handleOwnAnswer);
    timer = setTimeout(probeRival, raceStepMs, 0);
  }
  return stop;
}

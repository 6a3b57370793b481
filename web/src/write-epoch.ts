// Keeps a write that this program has given up from undoing its later writes; see "Retries" in docs/api.md.

const readProcedurePattern = /\/(Get|List|Watch|Compare|Diagnose)\w+$/;

let clientId: string | undefined;
let currentEpoch = 0;
let requestCount = 0;

export interface Write {
  /** The query of the request's URL, with its question mark. */
  readonly query: string;
  /** Must be called if the result is unknown. */
  readonly abandon: () => void;
  /** Whether `response` refuses the write only because the epoch has risen since, so that it can be repeated. */
  readonly hasStaleEpoch: (response: Response) => boolean;
}

/** Returns undefined if the procedure at `pathname` changes nothing. */
export function beginWrite(pathname: string): Write | undefined {
  if (readProcedurePattern.test(pathname)) return undefined;
  clientId ??= crypto.getRandomValues(new BigUint64Array(2)).join("-");
  const epoch = currentEpoch;
  const abandon = (): void => {
    currentEpoch = Math.max(currentEpoch, epoch + 1);
  };
  const hasStaleEpoch = ({ headers }: Response): boolean => epoch < currentEpoch && headers.has("Rollcall-Stale-Epoch");
  return { query: `?client=${clientId}&epoch=${epoch}&request=${++requestCount}`, abandon, hasStaleEpoch };
}

/** Returns the `write_epoch` of a Join that the application requests now. Epoch 0 supersedes no write, and is omitted. */
export function getJoinEpoch(): { clientId: string; epoch: bigint } | undefined {
  return clientId !== undefined && currentEpoch > 0 ? { clientId, epoch: BigInt(currentEpoch) } : undefined;
}

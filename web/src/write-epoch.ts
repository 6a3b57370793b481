// Keeps a write that this program has given up from undoing its later writes; see "Retries" in docs/api.md.

import { type AbandonedWrite, listAbandonedWrites, type ListedWrite } from "./pending-writes.js";

const readProcedurePattern = /\/(Get|List|Watch|Compare|Diagnose)\w+$/;
/** A superseded write is repeated with a margin, which grows by `marginFactor` with each refusal. */
const minMargin = 16;
const maxMargin = 2 ** 16;
const marginFactor = 4;

/** Each page is a client of its own. */
let clientId: string | undefined;
let currentEpoch = 0;
/** Replaces `clientId` at the server URLs where another party has raised its epoch. */
const replacementIds = new Map<string, string>();

function createRandomId(): string {
  return crypto.getRandomValues(new BigUint64Array(2)).join("-");
}

function getClientId(serverUrl: string): string {
  clientId ??= createRandomId();
  return replacementIds.get(serverUrl) ?? clientId;
}

export interface Write {
  /** The query of the request's URL, with its question mark. */
  readonly query: string;
  /** Only an epoch that exceeds the write's by more than this supersedes it, so it outlasts the failures of other writes. */
  readonly margin: number;
  readonly listed: ListedWrite;
  /** Must be called if the result is unknown. */
  readonly abandon: () => void;
  /**
   * Must be called after a refusal for a stale epoch, before the next attempt. If the program has stated no later epoch,
   * another party has, which supersedes every write under that ID. It then replaces the ID, and returns true.
   */
  readonly handleStaleEpoch: () => boolean;
}

/** Returns whether the procedure at `pathname` can change anything. */
export const isWrite = (pathname: string): boolean => !readProcedurePattern.test(pathname);

/** `serverUrl` is the configured one, and `superseded` the previous attempt of the same write. */
export function beginWrite(serverUrl: string, superseded?: Write): Write {
  const id = getClientId(serverUrl);
  const epoch = currentEpoch;
  const margin = superseded ? Math.min(Math.max(minMargin, superseded.margin * marginFactor), maxMargin) : 0;
  const abandon = (): void => {
    currentEpoch = Math.max(currentEpoch, epoch + margin + 1);
  };
  const handleStaleEpoch = (): boolean => {
    const isForeign = epoch === currentEpoch && id === getClientId(serverUrl);
    if (isForeign) replacementIds.set(serverUrl, createRandomId());
    return isForeign;
  };
  // Whoever knows the client ID could use up a predictable request ID.
  const query = `?client=${id}&epoch=${epoch}&request=${createRandomId()}${margin > 0 ? `&margin=${margin}` : ""}`;
  return { query, margin, listed: { serverUrl, clientId: id, epoch: epoch + margin + 1 }, abandon, handleStaleEpoch };
}

export interface JoinEpoch {
  readonly writeEpoch: { clientId: string; epoch: bigint } | undefined;
  /** The abandoned writes that `writeEpoch` does not supersede. */
  readonly otherWrites: AbandonedWrite[];
}

/** Is for a Join that the application requests now. In place of epoch 0, it states that of the latest abandoned write. */
export async function getJoinEpoch(serverUrl: string): Promise<JoinEpoch> {
  const own = currentEpoch > 0 ? { clientId: getClientId(serverUrl), epoch: currentEpoch } : undefined;
  const abandoned = await listAbandonedWrites(serverUrl);
  const stated = own ?? abandoned.at(-1);
  return {
    writeEpoch: stated && { clientId: stated.clientId, epoch: BigInt(stated.epoch) },
    otherWrites: abandoned.filter(({ clientId, epoch }) => clientId !== stated?.clientId || epoch > stated.epoch),
  };
}

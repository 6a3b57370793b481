import { Code, ConnectError } from "@connectrpc/connect";
import type { RosterChange } from "./generated/rollcall/v1/admin_service_pb.js";
import type { Services } from "./services.js";

const retryDelayMs = 100;

export interface FollowRostersOptions {
  /** Defaults to every room. */
  readonly roomIds?: readonly string[];
  readonly includesUpdates?: boolean;
  readonly signal?: AbortSignal;
}

export type RosterEvent =
  /** A snapshot has every listed member, and replaces all earlier state. */
  | { readonly type: "snapshot" | "changes"; readonly changes: RosterChange[] }
  /** The state is unknown until the next snapshot. */
  | { readonly type: "interruption"; readonly error: ConnectError };

/**
 * Is `admin.watchRosters`, continued through the server's restarts and failovers. It throws any error but Unavailable.
 * A member that a snapshot lacks need not have left: ask `admin.getMembershipStates`.
 */
export async function* followRosters(
  { admin }: Pick<Services, "admin">,
  { roomIds = [], includesUpdates = false, signal }: FollowRostersOptions = {},
): AsyncGenerator<RosterEvent, never> {
  for (;;) {
    let error = new ConnectError("the server has closed the stream", Code.Unavailable);
    // Leaving a loop over a Connect stream does not close it.
    const closer = new AbortController();
    try {
      let type: "snapshot" | "changes" = "snapshot";
      const options = { signal: AbortSignal.any(signal ? [signal, closer.signal] : [closer.signal]) };
      for await (const { changes } of admin.watchRosters({ roomIds: [...roomIds], includesUpdates }, options)) {
        if (type === "snapshot" || changes.length > 0) yield { type, changes };
        type = "changes";
      }
    } catch (failure) {
      signal?.throwIfAborted();
      if (!(failure instanceof ConnectError) || failure.code !== Code.Unavailable) throw failure;
      error = failure;
    } finally {
      closer.abort();
    }
    yield { type: "interruption", error };
    await new Promise((resolve) => setTimeout(resolve, retryDelayMs));
  }
}

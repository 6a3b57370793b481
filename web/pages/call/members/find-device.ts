import type { Call, Member } from "@rollcall/client";

const queryTimeoutMs = 3_000;

/**
 * Returns the roster's entry for the device of `member`, whose membership changes with each reload and rejoin. It
 * returns undefined if the device has left, or the server does not answer for a member outside a summary.
 */
export async function findDevice(call: Call, { id, userId, deviceId }: Member): Promise<Member | undefined> {
  const isSameDevice = (listed: Member) => listed.userId === userId && listed.deviceId === deviceId;
  const listed = call.getMember(id) ?? call.getRoster().find(isSameDevice);
  if (listed || !call.getRosterSize().isSummary) return listed;
  const page = await call.queryRoster({ search: userId }, AbortSignal.timeout(queryTimeoutMs)).catch(() => undefined);
  return page?.members.find(isSameDevice);
}

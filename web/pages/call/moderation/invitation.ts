// The requests behind the button Invite.

import { Code, ConnectError } from "@connectrpc/connect";
import { describeRequestFailure } from "../failures.js";
import { callOptions, moderatorLevel, type Room } from "../room.js";

const ringDurationMs = 60_000;

/** Invites `userId`, or only rings a user who is a member already. It returns the warnings for the moderator. */
export async function inviteUser(
  room: Room,
  userId: string,
  { rings, isModerator }: { rings: boolean; isModerator: boolean },
): Promise<string[]> {
  const target = { roomId: room.roomId, userId };
  // Unlike InviteUser's ring_until, a duration does not depend on the browser's clock.
  const ringUser = async () => {
    const request = { ...target, durationMs: ringDurationMs };
    const { isDelivered } = await room.moderate(({ myRooms }) => myRooms.ringUser(request, callOptions));
    return isDelivered
      ? ""
      : `Could not ring ${userId}: their server does not answer. It rings if it returns within a minute.`;
  };
  const warnings: string[] = [];
  let hasRung = false;
  try {
    const { receipt } = await room.moderate(({ rooms }) => rooms.inviteUser(target, callOptions));
    // Servers keep no list of their users, so none can check the name of somebody who has never entered the room.
    if (receipt?.moderation?.isKnownUser === false)
      warnings.push(
        `${userId} is new to this room. The invitation works only if the ID is exact, letter case included.`,
      );
  } catch (refusal) {
    if (!rings || ConnectError.from(refusal).code !== Code.PermissionDenied) throw refusal;
    const warning = await ringUser().catch((error: unknown) => {
      // The user is no member, so the invite was refused for another reason, such as a ban.
      throw ConnectError.from(error).code === Code.NotFound ? refusal : error;
    });
    warnings.push(warning);
    hasRung = true;
  }
  if (isModerator) {
    const request = { ...target, level: BigInt(moderatorLevel) };
    await room.moderate(({ rooms }) => rooms.setPowerLevel(request, callOptions), userId);
  }
  const describeRingFailure = (error: unknown) =>
    `Invited ${userId}, but could not ring. ${describeRequestFailure(error)}`;
  if (rings && !hasRung) warnings.unshift(await ringUser().catch(describeRingFailure));
  return warnings.filter((warning) => warning !== "");
}

import { JoinRule, type Services } from "@rollcall/client";
import { callOptions, moderatorLevel } from "../room.js";

/** Only moderators speak or join at first, and guests wait. */
const hallSettings = {
  send_level: String(moderatorLevel),
  join_call_level: String(moderatorLevel),
  guest_rule: "knock",
};

/** Returns the ID of a new room. A hall becomes public last, so nobody can enter it before its settings apply. */
export async function createRoom({ rooms }: Services, name: string, isHall: boolean, sfuUrl: string): Promise<string> {
  const { roomId } = await rooms.createRoom({ name, roomVersion: isHall ? 4 : 0 }, callOptions);
  try {
    const { roomVersion } = await rooms.getRoom({ roomId }, callOptions);
    const settings = { ...(sfuUrl && roomVersion >= 4 && { sfu_url: sfuUrl }), ...(isHall && hallSettings) };
    for (const [setting, value] of Object.entries(settings))
      await rooms.setRoomSetting({ roomId, name: setting, value }, callOptions);
    if (isHall) await rooms.setJoinRule({ roomId, joinRule: JoinRule.PUBLIC }, callOptions);
    return roomId;
  } catch (error) {
    // The user's list must not offer a hall without its settings.
    await rooms.leaveRoom({ roomId }, callOptions).catch(console.warn);
    throw error;
  }
}

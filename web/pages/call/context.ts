import type { Client } from "@rollcall/client";
import type { DepartedUsers } from "./members/departed-users.js";
import type { MediaConnection } from "./media/forwarder.js";
import type { MessageLog } from "./messages/message-log.js";
import type { PinStore } from "./members/pins.js";
import type { Room } from "./room.js";

/** The parts of the page that outlive a call. */
export interface PageContext {
  readonly client: Client;
  readonly room: Room;
  readonly pins: PinStore;
  readonly media: MediaConnection;
  readonly messages: MessageLog;
  readonly departedUsers: DepartedUsers;
  /** The link asks for a listener's summary of the roster. */
  readonly isListener: boolean;
  isMutedByUser: boolean;
}

import type { Client, MembershipId } from "@rollcall/client";
import type { AdmissionWait } from "./entry/admission.js";
import type { CallLink } from "./entry/call-link.js";
import type { MediaConnection } from "./media/forwarder.js";
import type { DepartedUsers } from "./members/departed-users.js";
import type { PinStore } from "./members/pins.js";
import type { MessageLog } from "./messages/message-log.js";
import type { Room } from "./room.js";
import type { HandQueue } from "./stage/hand-queue.js";
import type { WaitingRoom } from "./stage/waiting-room.js";

/** The parts of the page that outlive a call. */
export interface PageContext {
  readonly link: CallLink;
  readonly client: Client;
  readonly room: Room;
  readonly pins: PinStore;
  readonly media: MediaConnection;
  readonly messages: MessageLog;
  readonly departedUsers: DepartedUsers;
  readonly admission: AdmissionWait;
  readonly waitingRoom: WaitingRoom;
  readonly handQueue: HandQueue;
  isMutedByUser: boolean;
  /** The membership whose hand was last seen raised. */
  handMembershipId?: MembershipId | undefined;
}

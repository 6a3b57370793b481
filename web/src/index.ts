// The Rollcall SDK for browsers and Node. A Client is one device of one user. It joins calls, keeps
// their rosters, and encrypts and decrypts their frames; the application carries the frames.

export type { Bytes } from "./bytes.js";
export type { Call, CallEvents, CallState, EntryOptions, Frame, JoinOptions, RosterSize } from "./call.js";
export { Client, type ClientOptions } from "./client.js";
export { type Clock, SystemClock } from "./clock.js";
export type { Socket, SocketConstructor } from "./connection.js";
export type { Cause, Diagnostics, MemberDiagnosis } from "./diagnostics.js";
export {
  findUnsavedReceipt,
  FrameError,
  type FrameErrorCode,
  RemovedError,
  ServerError,
  SignedOutError,
} from "./errors.js";
export {
  type ExportedKey,
  type ExportedSenderKey,
  FrameDecryptor,
  FrameEncryptor,
  type FrameHeader,
  parseFrameHeader,
} from "./exported-key.js";
export { followRosters, type FollowRostersOptions, type RosterEvent } from "./follow-rosters.js";
export {
  type CallFinding,
  type CallStatus,
  FindingCause,
  type MirrorStatus,
  type NodeStatus,
  PeerPath,
  type PeerStatus,
} from "./generated/rollcall/v1/admin_service_pb.js";
export { type Denial, DenialCause, ErrorCode, type Receipt } from "./generated/rollcall/v1/common_pb.js";
export { JoinRule, LeaveReason, MemberKind, RoomMembership } from "./generated/rollcall/v1/event_pb.js";
export { RoomView } from "./generated/rollcall/v1/room_service_pb.js";
export type { GuestLink } from "./generated/rollcall/v1/guest_service_pb.js";
export type { Knock } from "./generated/rollcall/v1/knock_pb.js";
export {
  type AdmissionOptions,
  formatGuestUrl,
  type Guest,
  type GuestUrl,
  type KnockList,
  parseGuestUrl,
  redeemGuestLink,
  type RedeemOptions,
  waitForAdmission,
  watchKnocks,
} from "./guests.js";
export { decodeMembershipId, encodeMembershipId, generateIdentityKey, type MembershipId } from "./identity.js";
export { formatKeyIndex, getGeneration, type KeyIndex } from "./keyring/media-key.js";
export type { Preview } from "./lobby-room.js";
export type { Lobby } from "./lobby.js";
export { type MyRoom, type MyRooms, type MyRoomsEvents, watchMyRooms } from "./my-rooms.js";
export type { RoomState } from "./room-state.js";
export type { MessageResult, MessageStatus, ReceivedMessage, SendOptions } from "./messages.js";
export type { Member, RosterChange } from "./roster.js";
export type { RosterPage, RosterQuery } from "./roster-queries.js";
export { createServices, type ServerOptions, type Services } from "./services.js";
export type { SfuTicket, SfuTicketOptions } from "./sfu-ticket.js";
export { decodeStageRole, type Stage, type StageRole } from "./stage.js";
export type { WatchedEvent, WatchEventsResponse } from "./generated/rollcall/v1/event_service_pb.js";
export { watchEvents, type WatchOptions } from "./watches.js";
export {
  type AttachOptions,
  attachReceiver,
  attachSender,
  type ReceiverAttachment,
  type SenderAttachment,
} from "./webrtc.js";
export { isCodecSupported } from "./webrtc/codecs.js";

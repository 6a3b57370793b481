// The call page. It reads its link, and connects the controls to the present call.

import { Client, SystemClock } from "@rollcall/client";
import { addClickListener, getElement, setText, setVisible } from "../dom.js";
import { getServerUrl } from "../link.js";
import { type CallLink, takeCallLink } from "./entry/call-link.js";
import { CallView, isOver } from "./call-view.js";
import type { PageContext } from "./context.js";
import { DepartedUsers } from "./members/departed-users.js";
import { loadOrCreateDevice } from "./entry/device.js";
import { persistDraft } from "./messages/draft.js";
import { describeDenial, describeLinkFailure, describeStartFailure } from "./failures.js";
import { MediaConnection } from "./media/forwarder.js";
import { MessageLog } from "./messages/message-log.js";
import { ModerationDialog } from "./moderation/moderation-dialog.js";
import { NoticeError, showNotice } from "./ui/notice.js";
import { PinStore } from "./members/pins.js";
import { describePreview } from "./entry/preview.js";
import { type RejoinState, saveInterruptedCall, takeInterruptedCall } from "./entry/reload.js";
import { ignoreRepeatedClicks } from "./ui/repeated-clicks.js";
import { Room } from "./room.js";
import { describeCall } from "./status.js";
import { trackVisualViewport } from "./ui/viewport.js";

const renderIntervalMs = 100;
const roomPollIntervalMs = 10_000;
/** A page that still runs this long after "beforeunload" may never unload, as after a download. */
const unloadTimeoutMs = 2_000;
const silenceFrameInterval = 1_000_000;

const clock = new SystemClock();
const nameInput = getElement("display-name", HTMLInputElement);
const messageInput = getElement("message", HTMLInputElement);
let view: CallView | undefined;
/** Resolves once every submitted message is with the media worker, or has failed. */
let pendingSends: Promise<unknown> = Promise.resolve();

async function startPage(): Promise<void> {
  const link = takeCallLink();
  if (!isSecureContext) {
    throw new NoticeError({ text: "This page can encrypt only over HTTPS. Ask the organiser for an https:// link." });
  }
  persistDraft(link, messageInput);
  const context = await createContext(link);
  bindControls(context);
  bindLifecycle(link, context);
  sendSilenceFrames();
  setInterval(() => {
    context.room.renderAccess();
    view?.render();
  }, renderIntervalMs);
  setInterval(() => pollRoom(context.room), roomPollIntervalMs);
  document.addEventListener("visibilitychange", () => pollRoom(context.room));

  nameInput.value = sessionStorage.getItem("name") ?? localStorage.getItem("name") ?? "";
  const interrupted = takeInterruptedCall(link);
  context.isMutedByUser = interrupted?.isMuted ?? link.isListener;
  if (interrupted?.rejoinState) {
    joinCall(context, interrupted.rejoinState);
    return;
  }
  if (interrupted?.endStatus?.notice) {
    // The lobby has its own join button.
    showNotice(interrupted.endStatus.severity, { ...interrupted.endStatus.notice, canRejoin: false });
  } else if (interrupted) {
    showNotice("warning", { text: "You left the call when this page was reloaded or closed." });
  }
  await showLobby(context);
}

async function createContext({ roomId, token, mediaUrl, isListener }: CallLink): Promise<PageContext> {
  const device = await loadOrCreateDevice();
  const server = { serverUrl: getServerUrl(), token };
  const client = new Client({ ...server, deviceId: device.id, identityKey: device.identityKey, clock });
  const messages = new MessageLog();
  return {
    client,
    room: new Room(client, token, roomId),
    pins: new PinStore(client),
    media: new MediaConnection(mediaUrl, roomId, {
      handleFrame: (frame) => view?.handleFrame(frame),
      handleLoss: () => view && !isOver(view.call.getState()) && messages.addGap(),
    }),
    messages,
    departedUsers: new DepartedUsers(),
    isListener,
    isMutedByUser: false,
  };
}

/** Asks for a name. Meanwhile the server checks the link and enters the room, and the page agrees keys with the members. */
async function showLobby({ client, room, isListener }: PageContext): Promise<void> {
  setVisible("join-form", true);
  nameInput.focus();
  const lobby = client.openLobby(room.roomId, { isSender: !isListener });
  lobby.on("preview", (preview) => setText("call-preview", describePreview(preview)));
  try {
    setText("room-summary", await lobby.waitConnected());
    await room.refreshSettings();
  } catch (error) {
    // Any other failure is left to the join. Only the room's members can read its settings.
    const notice = describeDenial(error) ?? describeLinkFailure(error);
    if (!notice || view) return;
    lobby.close();
    throw new NoticeError(notice);
  }
}

function joinCall(context: PageContext, rejoinState?: RejoinState): void {
  const { client, room, isListener, isMutedByUser } = context;
  const name = nameInput.value.trim();
  for (const storage of [sessionStorage, localStorage]) storage.setItem("name", name);
  view?.call.close();
  const role = { isSender: !isListener || !isMutedByUser, prefersSummary: isListener };
  const options = { ...role, applicationData: new TextEncoder().encode(name), ...rejoinState };
  const call = client.startJoin(room.roomId, options);
  view = new CallView(call, name, context);
  if (isMutedByUser) call.stopSpeaking();
  call.on("state", () => pollRoom(room));
  context.media.setRedialsPaused(true);
  call.on("state", ({ phase }) => context.media.setRedialsPaused(phase === "joining" || phase === "reconnecting"));
  setVisible("join-form", false);
  view.render();
  // On a phone, focusing the input would open the keyboard over the roster.
  if (matchMedia("(pointer: fine)").matches) messageInput.focus({ preventScroll: true });
}

function bindControls(context: PageContext): void {
  const moderationDialog = new ModerationDialog(context.room, context.departedUsers);
  getElement("join-form", HTMLFormElement).addEventListener("submit", (event) => {
    event.preventDefault();
    joinCall(context);
  });
  getElement("message-form", HTMLFormElement).addEventListener("submit", (event) => {
    event.preventDefault();
    context.messages.scrollToEnd();
    pendingSends = Promise.all([pendingSends, sendMessage()]);
  });
  addClickListener("rejoin", () => joinCall(context));
  addClickListener("mute", () => view?.toggleMute());
  addClickListener("show-listeners", () => view?.listenerPages.showMore());
  addClickListener("hang-up", async () => {
    await pendingSends;
    void hangUp();
    view?.render();
    // Not the button "Join again", which a repeated Enter would press.
    getElement("notice", HTMLElement).focus();
  });
  addClickListener("show-moderation", () => moderationDialog.open());
  getElement("sender-code-disclosure", HTMLElement).addEventListener("toggle", () => void view?.renderSafetyCode());
  addClickListener("show-safety-code", async () => {
    await view?.renderSafetyCode();
    getElement("safety-dialog", HTMLDialogElement).showModal();
  });
}

function bindLifecycle(link: CallLink, context: PageContext): void {
  const isInCall = () => view !== undefined && !isOver(view.call.getState());
  const leaveForUnload = () => {
    const rejoinKey = view?.call.getState().phase === "reconnecting" ? undefined : view?.call.leaveForRejoin();
    const rejoinState = view &&
      rejoinKey && { previousPublicKey: rejoinKey, rejoinContext: view.call.getRejoinContext() };
    void hangUp();
    saveInterruptedCall(link, rejoinState, context.isMutedByUser);
    return rejoinState;
  };
  let isNavigatingFromCall = false;
  addEventListener("beforeunload", () => {
    isNavigatingFromCall = isInCall();
    // Firefox closes a page's WebSockets when a navigation starts, so "pagehide" is too late for a hang-up.
    if (!navigator.userAgent.includes("Firefox/") || !isInCall() || view?.call.getState().phase === "reconnecting")
      return;
    isNavigatingFromCall = false;
    const [leftView, rejoinState] = [view, leaveForUnload()];
    setTimeout(() => {
      if (view !== leftView || !rejoinState) return;
      takeInterruptedCall(link);
      joinCall(context, rejoinState);
      isNavigatingFromCall = true;
    }, unloadTimeoutMs);
  });
  addEventListener("pagehide", () => {
    if (isInCall()) leaveForUnload();
    else if (isNavigatingFromCall && view) {
      const endStatus = describeCall(view.call.getState(), context.media.state, context.isMutedByUser);
      saveInterruptedCall(link, undefined, context.isMutedByUser, endStatus);
    }
  });
  // A page from the back/forward cache has hung up, and would say that its user did.
  addEventListener("pageshow", ({ persisted }) => persisted && location.reload());
}

/** The device protocol reports no change of the name, the lock or a power level. */
function pollRoom(room: Room): void {
  if (!document.hidden && view?.call.getState().phase === "joined") room.refreshSettings().catch(console.warn);
}

/** If the server does not answer, the membership ends with its lease. */
async function hangUp(): Promise<void> {
  await view?.call.leave().catch(console.warn);
}

async function sendMessage(): Promise<void> {
  const text = messageInput.value.trim();
  if (!text) return;
  messageInput.value = "";
  const isSent = await view?.sendFrame(text);
  if (!isSent) messageInput.value ||= text;
}

/** Sends an empty frame each second, as a microphone would, so that others see whether this page decrypts. */
function sendSilenceFrames(): void {
  void view?.sendFrame("");
  clock.startTimer(silenceFrameInterval, sendSilenceFrames);
}

ignoreRepeatedClicks();
trackVisualViewport();
startPage().catch((error: unknown) => {
  setVisible("join-form", false);
  showNotice("error", describeStartFailure(error));
});

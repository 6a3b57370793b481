// The page of one room. It connects the controls to the present call.

import { Client, ErrorCode, ServerError, SystemClock } from "@rollcall/client";
import { addClickListener, addSubmitListener, getElement, setText, setVisible } from "../dom.js";
import { getServerUrl } from "../link.js";
import { CallView } from "./call-view.js";
import type { PageContext } from "./context.js";
import { AdmissionWait } from "./entry/admission.js";
import { type CallLink, formatCallLink } from "./entry/call-link.js";
import { loadOrCreateDevice } from "./entry/device.js";
import { forgetGuest, recordGuestJoin } from "./entry/guest.js";
import { nameInput, setName } from "./entry/name-input.js";
import { openCallLink } from "./entry/navigation.js";
import { describePreview } from "./entry/preview.js";
import { type RejoinState, saveInterruptedCall, takeInterruptedCall } from "./entry/reload.js";
import { trackReloadLosses } from "./entry/reload-losses.js";
import { describeDenial, describeLinkFailure, isKick } from "./failures.js";
import { preloadSfu } from "./media/call-media.js";
import { MediaConnection } from "./media/forwarder.js";
import { DepartedUsers } from "./members/departed-users.js";
import { PinStore } from "./members/pins.js";
import { submitMessage } from "./messages/composer.js";
import { persistDraft } from "./messages/draft.js";
import { MessageLog } from "./messages/message-log.js";
import { bindModeratorTools, renderModeratorTools } from "./moderation/tools.js";
import { Room } from "./room.js";
import { HandQueue } from "./stage/hand-queue.js";
import { WaitingRoom } from "./stage/waiting-room.js";
import { isOver } from "./status.js";
import { runAction } from "./ui/actions.js";
import { NoticeError, showNotice } from "./ui/notice.js";
import { bindPanelTabs } from "./ui/panels.js";

const renderIntervalMs = 100;
/** A page that still runs this long after "beforeunload" may never unload, as after a download. */
const unloadTimeoutMs = 2_000;
const silenceFrameInterval = 1_000_000;

const clock = new SystemClock();
const messageInput = getElement("message", HTMLInputElement);
let view: CallView | undefined;
/** True unless the lobby has said that the user may send. A sender gets the whole roster in any case. */
let prefersSummary = true;
/** Resolves once every submitted message is with the media worker, or has failed. */
let pendingSends: Promise<unknown> = Promise.resolve();

export interface CallPageOptions {
  /** The name in the token, which the user cannot change, or "". */
  readonly fixedName: string;
  /** The user has just submitted the join form. */
  readonly joinsAtOnce?: boolean;
}

export async function startCallPage(link: CallLink, { fixedName, joinsAtOnce }: CallPageOptions): Promise<void> {
  persistDraft(link, messageInput);
  const context = await createContext(link);
  trackReloadLosses(context);
  bindControls(context);
  bindHomeLinks(context);
  bindModeratorTools(context);
  bindPanelTabs();
  bindLifecycle(context);
  sendSilenceFrames();
  setInterval(() => renderPage(context), renderIntervalMs);

  setName(fixedName || (sessionStorage.getItem("name") ?? localStorage.getItem("name") ?? ""));
  nameInput.readOnly = fixedName !== "";
  const interrupted = takeInterruptedCall(link);
  context.isMutedByUser = interrupted?.isMuted ?? link.isListener;
  if (joinsAtOnce || interrupted?.rejoinState || interrupted?.resumesWait) {
    joinCall(context, interrupted?.rejoinState);
    return;
  }
  if (interrupted?.endStatus?.notice) {
    // The lobby has its own join button.
    showNotice(interrupted.endStatus.severity, {
      ...interrupted.endStatus.notice,
      canRejoin: false,
      canStopWaiting: false,
    });
  } else if (interrupted) {
    showNotice("warning", { text: "You left the call when this page was reloaded or closed." });
  }
  await showLobby(context);
}

async function createContext(link: CallLink): Promise<PageContext> {
  const { roomId, token, mediaUrl } = link;
  const device = await loadOrCreateDevice();
  const server = { serverUrl: getServerUrl(), token };
  const client = new Client({ ...server, deviceId: device.id, identityKey: device.identityKey, clock });
  const room = new Room(client, token, roomId);
  const messages = new MessageLog(() => ({ name: nameInput.value.trim() || "You", userId: client.getUserId() }));
  const media = new MediaConnection(roomId, {
    handleFrame: (frame) => view?.handleFrame(frame),
    handleLoss: () => view && !isOver(view.call.getState()) && messages.addGap(),
  });
  media.setUrl(mediaUrl);
  return {
    link,
    client,
    room,
    pins: new PinStore(client),
    media,
    messages,
    departedUsers: new DepartedUsers(),
    admission: new AdmissionWait(client, room),
    waitingRoom: new WaitingRoom(room),
    handQueue: new HandQueue(room),
    isMutedByUser: false,
  };
}

function renderPage({ client, room, admission }: PageContext): void {
  room.render();
  preloadSfu(client, room, admission.status !== undefined);
  renderModeratorTools(room);
  view?.render();
}

/** Asks for a name. Meanwhile the server checks the link and enters the room, and the page agrees keys with the members. */
async function showLobby(context: PageContext): Promise<void> {
  const { client, room, link } = context;
  setVisible("join-form", true);
  (nameInput.readOnly ? getElement("join", HTMLElement) : nameInput).focus();
  const lobby = client.openLobby(room.roomId, { isSender: !link.isListener });
  lobby.on("preview", (preview) => {
    setText("call-preview", describePreview(preview));
    prefersSummary = link.isListener || !preview.maySend;
  });
  try {
    setText("room-summary", await lobby.waitConnected());
    if (!link.guestSecret) await room.refreshSettings();
  } catch (error) {
    // Any other failure is left to the join. Only the room's members can read its settings.
    const notice = describeDenial(error) ?? describeLinkFailure(error);
    if (!notice || view) return;
    lobby.close();
    // After a reload, the guest link gives a new token.
    if (error instanceof ServerError && error.code !== ErrorCode.FORBIDDEN) forgetGuest(link);
    throw new NoticeError(notice);
  }
}

function joinCall(context: PageContext, rejoinState?: RejoinState): void {
  const { client, room, link, isMutedByUser } = context;
  const name = nameInput.value.trim();
  for (const storage of [sessionStorage, localStorage]) storage.setItem("name", name);
  view?.call.close();
  const role = { isSender: !link.isListener || !isMutedByUser, prefersSummary };
  const applicationData = new TextEncoder().encode(nameInput.readOnly ? "" : name);
  const call = client.startJoin(room.roomId, { ...role, applicationData, ...rejoinState });
  room.followCall(call);
  context.admission.followCall(call, () => joinCall(context));
  view = new CallView(call, context);
  context.media.setRedialsPaused(true);
  call.on("state", ({ phase }) => {
    context.media.setRedialsPaused(phase === "joining" || phase === "reconnecting");
    if (phase === "joined") recordGuestJoin(link);
    renderPage(context);
  });
  setVisible("join-form", false);
  renderPage(context);
  // On a phone, focusing the input would open the keyboard over the roster.
  if (matchMedia("(pointer: fine)").matches) messageInput.focus({ preventScroll: true });
}

function bindControls(context: PageContext): void {
  const bindAction = (id: string, action: (present: CallView) => Promise<unknown>) =>
    addClickListener(id, () => runAction(getElement(id, HTMLButtonElement), async () => view && action(view)));
  addSubmitListener("join-form", () => joinCall(context));
  addSubmitListener("message-form", () => {
    if (!view) return;
    const { call, controls } = view;
    context.messages.scrollToEnd();
    pendingSends = Promise.all([pendingSends, submitMessage(call, context, (text) => controls.sendFrame(text))]);
    view.render();
  });
  // Enter submits nothing while the Send button is disabled, so these render at once.
  getElement("recipient", HTMLElement).addEventListener("change", () => view?.render());
  addClickListener("mute", () => {
    view?.controls.setMuted(!context.isMutedByUser);
    view?.render();
  });
  addClickListener("rejoin", () => {
    if (context.link.guestSecret && isKick(view?.call.getState().error)) {
      // A kick ends a guest's token for good, but it is no ban: the link gives a new guest, who knocks.
      forgetGuest(context.link);
      location.reload();
    } else joinCall(context);
  });
  addClickListener("stop-waiting", () => context.admission.stop());
  bindAction("microphone", ({ controls }) => controls.toggleCapture("microphone"));
  bindAction("camera", ({ controls }) => controls.toggleCapture("camera"));
  bindAction("hand", ({ controls }) => controls.toggleHand());
  addClickListener("resume-playback", () => view?.media.audioVideo.resumePlayback());
  addClickListener("show-listeners", () => view?.members.listenerPages.showMore());
  addClickListener("hang-up", async () => {
    view?.media.close();
    await pendingSends;
    void hangUp();
    view?.render();
    // Not the button "Join again", which a repeated Enter would press.
    getElement("notice", HTMLElement).focus();
  });
  getElement("sender-code-disclosure", HTMLElement).addEventListener(
    "toggle",
    () => void view?.members.renderSafetyCode(),
  );
  addClickListener("show-safety-code", async () => {
    await view?.members.renderSafetyCode();
    getElement("safety-dialog", HTMLDialogElement).showModal();
  });
}

function bindHomeLinks({ link, client }: PageContext): void {
  const homeLink = { ...link, roomId: "" };
  // In a rolling upgrade, the HTML can come from a node of release 0.4, which lacks the second link.
  for (const anchor of document.querySelectorAll<HTMLAnchorElement>("#show-home, #return-home")) {
    setVisible(anchor.id, !link.guestSecret);
    anchor.href = formatCallLink(homeLink);
    anchor.onclick = (event) => {
      if (event.ctrlKey || event.metaKey || event.shiftKey) return;
      event.preventDefault();
      void openCallLink(homeLink, client);
    };
  }
}

function bindLifecycle(context: PageContext): void {
  const { link } = context;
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
    const waitStatus = context.admission.status;
    if (waitStatus?.notice?.canStopWaiting) {
      void hangUp();
      saveInterruptedCall(link, undefined, context.isMutedByUser, waitStatus);
    } else if (isInCall()) leaveForUnload();
    else if (isNavigatingFromCall && view) {
      saveInterruptedCall(link, undefined, context.isMutedByUser, view.describeStatus());
    }
  });
  // A page from the back/forward cache has hung up, and would say that its user did.
  addEventListener("pageshow", ({ persisted }) => persisted && location.reload());
}

/** If the server does not answer, the membership ends with its lease. */
async function hangUp(): Promise<void> {
  await view?.call.leave().catch(console.warn);
}

/** Sends an empty frame each second, so that others see whether this page decrypts. */
function sendSilenceFrames(): void {
  void view?.controls.sendFrame("");
  clock.startTimer(silenceFrameInterval, sendSilenceFrames);
}

// The call page. It reads its link, and connects the controls to the present call.

import { Client, createServices, SystemClock } from "@rollcall/client";
import { addClickListener, formatError, getElement, setText, setVisible, takeLinkParameters } from "../dom.js";
import { CallView, type PageContext } from "./call-view.js";
import { loadOrCreateDevice, loadPins } from "./device.js";
import { Dialogs } from "./dialogs.js";
import { MediaConnection } from "./media.js";
import { MessageLog } from "./messages.js";

const renderIntervalMs = 100;
const silenceFrameInterval = 1_000_000;

const clock = new SystemClock();
const nameInput = getElement("display-name", HTMLInputElement);
const messageInput = getElement("message", HTMLInputElement);
let view: CallView | undefined;

async function startPage(): Promise<void> {
  const link = takeLinkParameters();
  const [roomId, token, mediaUrl] = ["room", "token", "media"].map((name) => link.get(name));
  if (!roomId || !token || !mediaUrl) {
    throw new Error("a call link is needed, in the form /#room=ROOM&token=TOKEN&media=MEDIA_URL");
  }
  if (!isSecureContext) throw new Error("browsers encrypt only on HTTPS or loopback pages");
  const device = await loadOrCreateDevice();
  const server = { serverUrl: location.origin, token };
  const client = new Client({ ...server, deviceId: device.id, identityKey: device.identityKey, clock });
  for (const pin of loadPins()) client.pinIdentity(pin.userId, pin.deviceId, Uint8Array.from(pin.identityKey));
  const context: PageContext = {
    client,
    media: new MediaConnection(mediaUrl, roomId, (frame) => view?.handleFrame(frame)),
    dialogs: new Dialogs(client, createServices(server).rooms, roomId),
    messages: new MessageLog(),
  };
  bindControls(context, roomId);
  sendSilenceFrames();
  setInterval(() => view?.render(), renderIntervalMs);
  nameInput.value = localStorage.getItem("name") ?? "";
  setVisible("join-form", true);
  nameInput.focus();
}

function joinCall(context: PageContext, roomId: string): void {
  const name = nameInput.value.trim();
  localStorage.setItem("name", name);
  view?.call.close();
  const call = context.client.startJoin(roomId, { isSender: true, applicationData: new TextEncoder().encode(name) });
  view = new CallView(call, name, context);
  // The state shows a failed join, and the call works without the room's name.
  call
    .waitJoined()
    .then(() => context.dialogs.refreshRoom())
    .catch(console.warn);
  setVisible("join-form", false);
  setVisible("call", true);
  view.render();
  // On a phone, focusing the input would open the keyboard over the roster.
  if (matchMedia("(pointer: fine)").matches) messageInput.focus({ preventScroll: true });
}

function bindControls(context: PageContext, roomId: string): void {
  getElement("join-form", HTMLFormElement).addEventListener("submit", (event) => {
    event.preventDefault();
    joinCall(context, roomId);
  });
  getElement("message-form", HTMLFormElement).addEventListener("submit", (event) => {
    event.preventDefault();
    void sendMessage();
  });
  addClickListener("rejoin", () => joinCall(context, roomId));
  addClickListener("mute", () => view && (view.isMutedByUser = !view.isMutedByUser));
  addClickListener("hang-up", async () => {
    await hangUp();
    getElement("rejoin", HTMLButtonElement).focus();
  });
  addClickListener("show-moderation", () => context.dialogs.showModeration());
  addClickListener("show-safety-code", async () => {
    await view?.renderSafetyCode();
    getElement("safety-dialog", HTMLDialogElement).showModal();
  });
  addEventListener("pagehide", () => void hangUp());
}

/** If the server does not answer, the membership ends with its lease. */
async function hangUp(): Promise<void> {
  await view?.call.leave().catch(console.warn);
}

async function sendMessage(): Promise<void> {
  const text = messageInput.value.trim();
  if (!text) return;
  messageInput.value = "";
  if (!(await view?.sendFrame(text))) messageInput.value ||= text;
}

/** Sends an empty frame each second, as a microphone would, so that others see whether this page decrypts. */
function sendSilenceFrames(): void {
  void view?.sendFrame("");
  clock.startTimer(silenceFrameInterval, sendSilenceFrames);
}

startPage().catch((error: unknown) => {
  getElement("notice", HTMLElement).classList.add("error");
  setText("notice", `This page cannot start: ${formatError(error)}.`);
  setVisible("notice", true);
});

// The page of livekit-sources.test.ts. Each case returns what the page captures and publishes at its end.

import { type Call, Client } from "@rollcall/client";
import { attachLiveKit } from "@rollcall/client/livekit";
import { createLocalAudioTrack, type Room, RoomEvent, Track } from "livekit-client";
import { Deferred } from "../../src/events.js";

const { Camera, Microphone, ScreenShare } = Track.Source;
const { mediaDevices } = navigator;
let call: Call;
let room: Room;
let requestCount = 0;

const getUserMedia = mediaDevices.getUserMedia.bind(mediaDevices);
mediaDevices.getUserMedia = (constraints) => {
  requestCount++;
  return getUserMedia(constraints);
};

function captureCanvas() {
  const canvas = Object.assign(document.createElement("canvas"), { width: 160, height: 90 });
  setInterval(() => canvas.getContext("2d")?.fillRect(160 * Math.random(), 0, 1, 90), 100);
  const stream = canvas.captureStream();
  const [track] = stream.getTracks();
  if (!track) throw new Error("the canvas has no track");
  return { stream, track };
}

const isFlowing = ({ enabled, readyState }: MediaStreamTrack) => enabled && readyState === "live";
const waitForTask = () => new Promise((resolve) => setTimeout(resolve));

const sources = {
  async joinCall(serverUrl: string, token: string, roomId: string): Promise<void> {
    call = await new Client({ serverUrl, token, deviceId: "browser" }).join(roomId, { isSender: true });
    const media = attachLiveKit(call, { connectOptions: { rtcConfig: { iceServers: [] } } });
    room = media.room;
    await media.waitConnected();
  },

  /** Chooses a microphone with `method`, turns it off and on, and returns the IDs of the chosen and the captured one. */
  async chooseMicrophone(method: "options" | "switch" | "switchWhileOff" | "restart" | "publish") {
    const { localParticipant } = room;
    const [, first, chosen] = (await mediaDevices.enumerateDevices()).filter(({ kind }) => kind === "audioinput");
    if (!first || !chosen) throw new Error("expected three microphones");
    const options = { deviceId: { exact: chosen.deviceId } };
    const getTrack = () => localParticipant.getTrackPublication(Microphone)?.audioTrack;
    if (method === "publish") await localParticipant.publishTrack(await createLocalAudioTrack(options));
    else
      await localParticipant.setMicrophoneEnabled(true, method === "options" ? options : { deviceId: first.deviceId });
    if (method === "switch") await room.switchActiveDevice("audioinput", chosen.deviceId);
    if (method === "restart") await getTrack()?.restartTrack(options);
    await localParticipant.setMicrophoneEnabled(false);
    if (method === "switchWhileOff") await room.switchActiveDevice("audioinput", chosen.deviceId);
    await localParticipant.setMicrophoneEnabled(true);
    return { chosenId: chosen.deviceId, capturedId: getTrack()?.getSourceTrackSettings().deviceId };
  },

  async toggleCanvas() {
    const { track } = captureCanvas();
    await room.localParticipant.publishTrack(track, { source: Camera });
    const flows = [];
    for (const isEnabled of [false, true]) {
      await room.localParticipant.setCameraEnabled(isEnabled);
      await waitForTask();
      flows.push(isFlowing(track));
    }
    return { flows, requestCount };
  },

  /** Returns whether the canvas is still sent after the switch, and how often that has requested the hardware. */
  async switchCameraUnderCanvas(method: "publish" | "replace") {
    const { localParticipant } = room;
    const { track } = captureCanvas();
    const camera = (await mediaDevices.enumerateDevices()).find(({ kind }) => kind === "videoinput");
    const publication = await (method === "publish"
      ? localParticipant.publishTrack(track, { source: Camera })
      : localParticipant.setCameraEnabled(true));
    requestCount = 0;
    const replacement = method === "replace" ? publication?.track?.replaceTrack(track) : undefined;
    const isSwitched = await room.switchActiveDevice("videoinput", camera?.deviceId ?? "");
    await replacement;
    return { isSwitched, isCanvasSent: isFlowing(track) && publication?.track?.sender?.track === track, requestCount };
  },

  /** Returns whether a MediaStreamTrack flows when its publication has settled. */
  async interruptPublication(method: "mute" | "leave"): Promise<boolean> {
    const { track } = captureCanvas();
    const publication = room.localParticipant.publishTrack(track, { source: Camera }).catch(() => undefined);
    await (method === "mute" ? room.localParticipant.setCameraEnabled(false) : call.leave());
    if (method === "mute") await publication;
    return isFlowing(track);
  },

  /** The picker closes only when the call that ends the share has returned. Then the page shares another screen. */
  async stopSharingInPicker() {
    const { localParticipant } = room;
    const [first, second, picker] = [captureCanvas(), captureCanvas(), new Deferred<MediaStream>()];
    mediaDevices.getDisplayMedia = () => picker.promise;
    const sharing = localParticipant.setScreenShareEnabled(true);
    await localParticipant.setScreenShareEnabled(false);
    picker.resolve(first.stream);
    await sharing;
    const isShared = localParticipant.isScreenShareEnabled;
    mediaDevices.getDisplayMedia = () => Promise.resolve(second.stream);
    await Promise.all([localParticipant.setScreenShareEnabled(true), localParticipant.setScreenShareEnabled(true)]);
    const flows = [first.track, second.track].map(isFlowing);
    return { isShared, flows, publicationCount: localParticipant.trackPublications.size };
  },

  /** Returns whether the screen flows just after the call, which comes while a reconnection has unpublished it. */
  async stopSharingInReconnection(): Promise<boolean> {
    const { stream, track } = captureCanvas();
    mediaDevices.getDisplayMedia = () => Promise.resolve(stream);
    if ((await room.localParticipant.setScreenShareEnabled(true))?.source !== ScreenShare)
      throw new Error("not shared");
    const unpublication = new Promise((resolve) => room.once(RoomEvent.LocalTrackUnpublished, resolve));
    await room.simulateScenario("full-reconnect");
    await unpublication;
    void room.localParticipant.setScreenShareEnabled(false);
    return isFlowing(track);
  },
};

export type Sources = typeof sources;
Object.assign(window, { sources });

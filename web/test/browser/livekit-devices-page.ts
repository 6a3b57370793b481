// The page of livekit-devices.test.ts: one device, and a checker that sees each capture and each RTP sender.

import { type Call, Client } from "@rollcall/client";
import { attachLiveKit, type LiveKitAttachment } from "@rollcall/client/livekit";
import {
  ConnectionState,
  CriticalTimers,
  type LocalTrack,
  RoomEvent,
  type SimulationScenario,
  Track,
} from "livekit-client";

import { Deferred } from "../../src/events.js";

export type Source = "camera" | "microphone";
/** The ways in which an application turns a device on or off. Only the first two turn it on. */
export type Method =
  | "setDevices"
  | "setEnabled"
  | "unpublishTrack"
  | "unpublishWithoutStop"
  | "mute"
  | "pauseUpstream"
  | "disable"
  | "stop";

const getSource = ({ kind }: MediaStreamTrack): Source => (kind === "audio" ? "microphone" : "camera");
const isLive = ({ readyState }: MediaStreamTrack) => readyState === "live";

let call: Call;
let media: LiveKitAttachment;
/** The application's latest call for each device. LiveKit's `mute` may keep a disabled track. */
const selection: Record<Source, "on" | "off" | "muted"> = { camera: "off", microphone: "off" };
/** The track that was published last. It is also known while a reconnection has unpublished it. */
const lastTracks: Partial<Record<Source, LocalTrack>> = {};
/** The track that has a canvas of the application in place of the camera. */
let providedTrack: LocalTrack | undefined;
const providedCaptures: MediaStreamTrack[] = [];
const violations = new Set<string>();
const captures: MediaStreamTrack[] = [];
const connections: RTCPeerConnection[] = [];
/** Each request for a device waits for it, as for a prompt. */
let prompt = new Deferred<void>();
prompt.resolve();
let pendingRequestCount = 0;
let hasHeldOffer = false;
let heldMessages: (() => unknown)[] | undefined;
/** While it is set, a new peer connection negotiates but does not connect. */
let heldCandidates: (() => Promise<void>)[] | undefined;
let publicationCount = 0;
/** Counts the tracks that were withdrawn before the end of the DTLS handshake. The SFU may list those for ever. */
let earlyWithdrawalCount = 0;

const getUserMedia = navigator.mediaDevices.getUserMedia.bind(navigator.mediaDevices);
navigator.mediaDevices.getUserMedia = async (constraints) => {
  const source = constraints?.audio ? "microphone" : "camera";
  if (selection[source] === "off") violations.add(`the ${source} is requested while it is off`);
  if (source === "camera" && providedTrack) violations.add("the camera is requested in place of a canvas");
  pendingRequestCount++;
  try {
    await prompt.promise;
    const stream = await (source === "camera" ? captureCanvas() : getUserMedia(constraints));
    captures.push(...stream.getTracks());
    return stream;
  } finally {
    pendingRequestCount--;
  }
};

/** Chromium's fake camera can stop delivering frames when it is closed and opened in quick succession. */
function captureCanvas(): Promise<MediaStream> {
  const canvas = Object.assign(document.createElement("canvas"), { width: 160, height: 90 });
  const stream = canvas.captureStream();
  const timer = setInterval(() => {
    canvas.getContext("2d")?.fillRect(160 * Math.random(), 0, 1, 90);
    if (!stream.active) clearInterval(timer);
  }, 100);
  for (const track of stream.getTracks()) track.applyConstraints = () => Promise.resolve();
  return Promise.resolve(stream);
}

window.RTCPeerConnection = class extends RTCPeerConnection {
  constructor(configuration?: RTCConfiguration) {
    super(configuration);
    connections.push(this);
  }

  override addIceCandidate(candidate?: RTCIceCandidateInit | null): Promise<void> {
    if (!heldCandidates) return super.addIceCandidate(candidate);
    heldCandidates.push(() => super.addIceCandidate(candidate));
    return Promise.resolve();
  }

  /** The SFU repeats its candidates in each later answer. */
  override setRemoteDescription({ type, sdp = "" }: RTCSessionDescriptionInit): Promise<void> {
    if (heldCandidates) sdp = sdp.replace(/^a=(end-of-)?candidate.*\r\n/gm, "");
    return super.setRemoteDescription({ type, sdp });
  }

  override removeTrack(sender: RTCRtpSender): void {
    const state = sender.transport?.state;
    if (state === "new" || state === "connecting") earlyWithdrawalCount++;
    super.removeTrack(sender);
  }
};

function checkSenders(): void {
  for (const { track } of connections.flatMap((connection) => connection.getSenders())) {
    if (!track?.enabled || !isLive(track) || track.label === "screen") continue;
    if (selection[getSource(track)] !== "on") violations.add(`the ${getSource(track)} is sent while it is off`);
  }
}
setInterval(checkSenders, 5);

const device = {
  async joinCall(serverUrl: string, token: string, roomId: string): Promise<string> {
    call = await new Client({ serverUrl, token, deviceId: "browser" }).join(roomId, { isSender: true });
    media = attachLiveKit(call, {
      connectOptions: { rtcConfig: { iceServers: [] } },
      roomOptions: { publishDefaults: { dtx: false } },
      onError: () => undefined,
    });
    media.room.on(RoomEvent.TrackSubscribed, (track) => track.attach());
    media.room.on(RoomEvent.LocalTrackPublished, ({ track }) => {
      publicationCount++;
      if (track && track.source !== Track.Source.ScreenShare) lastTracks[getSource(track.mediaStreamTrack)] = track;
    });
    await media.waitConnected();
    return call.getMembershipId() ?? "";
  },

  async select(source: Source, isOn: boolean, method: Method = "setDevices"): Promise<void> {
    const { localParticipant } = media.room;
    const trackSource = source === "camera" ? Track.Source.Camera : Track.Source.Microphone;
    const published = localParticipant.getTrackPublication(trackSource)?.track;
    const isRepublishing = media.room.state === ConnectionState.Reconnecting && !lastTracks[source]?.isStopped;
    const track = published ?? (isRepublishing ? lastTracks[source] : undefined);
    // The application could not turn a canvas on again after it has stopped or disabled it.
    if (track?.isUserProvided && (method === "stop" || method === "disable")) method = "pauseUpstream";
    if (isOn) selection[source] = "on";
    if (method === "setDevices") media.setDevices({ [source]: isOn });
    else if (isOn || method === "setEnabled" || !track) {
      const name = source === "camera" ? "setCameraEnabled" : "setMicrophoneEnabled";
      localParticipant[name](isOn).catch(() => undefined);
    } else if (method === "unpublishTrack" || method === "unpublishWithoutStop") {
      localParticipant.unpublishTrack(track, method === "unpublishTrack").catch(() => undefined);
      if (track === providedTrack) {
        providedTrack = undefined;
        // The application owns it, so nothing else ends its captures.
        setTimeout(() => track.stop(), 50);
      }
      lastTracks[source] = undefined;
    } else {
      if (method === "disable") track.mediaStreamTrack.enabled = false;
      else if (method === "stop") track.stop();
      else await track[method]().catch(() => undefined);
      selection[source] = "muted";
      return;
    }
    if (!isOn) selection[source] = "off";
    checkSenders();
  },

  /** Puts a canvas in place of the camera, if that is on and published. */
  async replaceCamera(): Promise<void> {
    const track = media.room.localParticipant.getTrackPublication(Track.Source.Camera)?.track;
    if (!track || track.isUserProvided || selection.camera !== "on" || media.room.state !== ConnectionState.Connected)
      return;
    const [canvas] = (await captureCanvas()).getTracks();
    if (!canvas) throw new Error("the canvas has no track");
    providedCaptures.push(canvas);
    providedTrack = track;
    await track.replaceTrack(canvas, true);
  },

  /** Publishes a new canvas as the camera. */
  async publishCanvas(): Promise<void> {
    const [canvas] = (await captureCanvas()).getTracks();
    if (!canvas) throw new Error("the canvas has no track");
    providedCaptures.push(canvas);
    await media.room.localParticipant.publishTrack(canvas, { source: Track.Source.Camera });
  },

  /** Publishes a track of the camera that has a processor already. */
  async publishProcessedCamera(): Promise<void> {
    selection.camera = "on";
    const [track] = await media.room.localParticipant.createTracks({ video: true });
    if (!track) throw new Error("the camera has no track");
    await track.setProcessor({
      name: "blur",
      async init() {
        Object.assign(this, { processedTrack: (await captureCanvas()).getTracks()[0] });
      },
      restart: () => Promise.resolve(),
      destroy: () => Promise.resolve(),
    });
    await media.room.localParticipant.publishTrack(track);
  },

  async selectAll(isOn: boolean, method?: Method): Promise<void> {
    await Promise.all([device.select("camera", isOn, method), device.select("microphone", isOn, method)]);
  },

  /** Turns the devices off while a full reconnection has taken their publications away. */
  async turnOffInReconnection(method: Method): Promise<void> {
    const unpublication = new Promise((resolve) => media.room.once(RoomEvent.LocalTrackUnpublished, resolve));
    const reconnection = new Promise<void>((resolve) => media.room.once(RoomEvent.Reconnected, resolve));
    await media.room.simulateScenario("full-reconnect");
    await unpublication;
    await device.selectAll(false, method);
    await reconnection;
  },

  async reconnect(): Promise<void> {
    const reconnection = new Promise<void>((resolve) => media.room.once(RoomEvent.Reconnected, resolve));
    await media.room.simulateScenario("full-reconnect");
    await reconnection;
  },

  /** Starts a full reconnection, whose peer connection does not connect until `releaseCandidates`. */
  async reconnectWithoutCandidates(): Promise<void> {
    heldCandidates = [];
    await media.room.simulateScenario("full-reconnect");
  },

  async releaseCandidates(): Promise<void> {
    const additions = heldCandidates ?? [];
    heldCandidates = undefined;
    await Promise.all(additions.map((add) => add()));
  },

  async hangUp(method: "leave" | "close" | "disconnect"): Promise<void> {
    selection.camera = selection.microphone = "off";
    if (method === "leave") call.leave().catch(() => undefined);
    else void (method === "close" ? media.close() : media.room.disconnect());
    // The call runs its listeners in a microtask.
    await Promise.resolve();
    checkSenders();
  },

  async shareScreen(): Promise<void> {
    const [track] = (await captureCanvas()).getTracks();
    if (!track) throw new Error("the canvas has no track");
    captures.push(Object.defineProperty(track, "label", { value: "screen" }));
    await media.room.localParticipant.publishTrack(track, { source: Track.Source.ScreenShare });
  },

  /** Closes the signalling connection, and resolves when the room has lost it. No other opens until `unblock`. */
  async blockSignalling(): Promise<void> {
    const { client } = media.room.engine;
    const reconnect = client.reconnect.bind(client);
    prompt = new Deferred();
    client.reconnect = (...input) => prompt.promise.then(() => reconnect(...input));
    const loss = new Promise<void>((resolve) => media.room.once(RoomEvent.SignalReconnecting, resolve));
    client.ws?.close({});
    await loss;
  },

  /** Delays the signalling messages to the SFU, from the next one of the type `firstType` on. */
  holdPublications(firstType: "addTrack" | "offer" = "addTrack"): void {
    const client = media.room.engine.client as unknown as { sendRequest(message: { case: string }): Promise<void> };
    const sendRequest = client.sendRequest.bind(client);
    const held: (() => unknown)[] = (heldMessages = []);
    client.sendRequest = async (message) => {
      if (heldMessages !== held || (held.length === 0 && message.case !== firstType)) return sendRequest(message);
      held.push(() => sendRequest(message));
      hasHeldOffer ||= message.case === "offer";
    };
  },

  releasePublications(): void {
    for (const send of heldMessages ?? []) send();
    heldMessages = undefined;
  },

  /** LiveKit's client waits 10 s for the answer to a refused publication. Without that timer, it waits for ever. */
  removePublicationTimeout(): void {
    const startTimer = CriticalTimers.setTimeout;
    CriticalTimers.setTimeout = (callback, delayMs, ...input) =>
      startTimer(callback, delayMs === 10_000 ? 1e9 : delayMs, ...input);
  },

  blockPrompts(): void {
    const previous = prompt;
    prompt = new Deferred();
    void prompt.promise.then(previous.resolve);
  },

  unblock: () => prompt.resolve(),
  simulate: (scenario: SimulationScenario) => void media.room.simulateScenario(scenario).catch(() => undefined),

  getStatus: () => ({
    roomState: media.room.state as string,
    canPublish: media.room.localParticipant.permissions?.canPublish ?? false,
    pendingRequestCount,
    hasHeldOffer,
    publicationCount,
    earlyWithdrawalCount,
    capturedSources: captures.filter(isLive).map(getSource).sort(),
    isCanvasPublished: providedCaptures.some(
      (canvas) =>
        canvas === media.room.localParticipant.getTrackPublication(Track.Source.Camera)?.track?.mediaStreamTrack,
    ),
    processorName: media.room.localParticipant.getTrackPublication(Track.Source.Camera)?.track?.getProcessor()?.name,
    violations: [...violations],
  }),

  /** Returns the decoded video frames and audio samples of `sender`. */
  async readReception(sender: string): Promise<number[]> {
    const participant = media.room.remoteParticipants.get(sender);
    const counts = [Track.Source.Camera, Track.Source.Microphone].map(async (source) => {
      let count = 0;
      const reports = await participant?.getTrackPublication(source)?.track?.receiver?.getStats();
      reports?.forEach((report: Partial<Record<string, number>> & RTCStats) => {
        if (report.type !== "inbound-rtp") return;
        count = report.framesDecoded ?? (report.totalSamplesReceived ?? 0) - (report.concealedSamples ?? 0);
      });
      return count;
    });
    return Promise.all(counts);
  },
};

export type Device = typeof device;
Object.assign(window, { device });

// The page of livekit.test.ts: one device of one call.

import { type Call, Client, type Clock, SystemClock } from "@rollcall/client";
import { attachLiveKit, type LiveKitAttachment, type LiveKitOptions } from "@rollcall/client/livekit";
import { Room, RoomEvent, Track } from "livekit-client";

export type Encryption = NonNullable<LiveKitOptions["encryption"]>;

/** What has arrived from one participant. For audio, a frame is 20 ms. */
export interface Reception {
  videoFrameCount: number;
  audioFrameCount: number;
  keyFrameRequestCount: number;
  /** Of the audio, before decryption. */
  payloadSize: number;
  trackSids: string[];
}

type Report = Record<string, number | undefined> & RTCStats;

const samplesPerFrame = 960;
const connectOptions = { rtcConfig: { iceServers: [] } };
const errors: string[] = [];
const systemClock = new SystemClock();
/** The callbacks of long timers, while those are postponed. */
let postponedCallbacks: Set<() => void> | undefined;
const clock: Clock = {
  getTime: () => systemClock.getTime(),
  getActiveTime: () => systemClock.getActiveTime(),
  startTimer(delay, callback) {
    const run = () => callback();
    const cancel = systemClock.startTimer(delay, () => {
      if (delay > 1_000_000 && postponedCallbacks) postponedCallbacks.add(run);
      else run();
    });
    return () => {
      cancel();
      postponedCallbacks?.delete(run);
    };
  },
};
let call: Call;
let media: LiveKitAttachment;
/** Replaces methods of the call for the attachment. */
let overrides: Partial<Call>;

async function listReports(source: RTCRtpSender | RTCRtpReceiver | undefined, type: string): Promise<Report[]> {
  const reports: Report[] = [];
  (await source?.getStats())?.forEach((report: Report) => report.type === type && reports.push(report));
  return reports;
}

const device = {
  getErrors: () => errors,

  async joinCall(serverUrl: string, token: string, roomId: string, encryption: Encryption, isSender: boolean) {
    call = await new Client({ serverUrl, token, deviceId: "browser", clock }).join(roomId, { isSender });
    overrides = Object.create(call) as Partial<Call>;
    media = attachLiveKit(overrides as Call, {
      encryption,
      connectOptions,
      roomOptions: {
        publishDefaults: { dtx: false },
        videoCaptureDefaults: { resolution: { width: 160, height: 90, frameRate: 10 } },
        audioCaptureDefaults: { echoCancellation: false, noiseSuppression: false, autoGainControl: false },
      },
      onError: (error) => errors.push(error.message),
    });
    media.room.on(RoomEvent.TrackSubscribed, (track) => document.body.append(track.attach()));
    media.room.on(RoomEvent.TrackUnsubscribed, (track) => track.detach().forEach((element) => element.remove()));
    await media.waitConnected();
  },

  getMembershipId: () => call.getMembershipId() ?? "",
  setDevices: (selection: { camera?: boolean; microphone?: boolean }) => media.setDevices(selection),
  muteThroughLiveKit: () => media.room.localParticipant.setMicrophoneEnabled(false).then(() => undefined),
  startSpeaking: () => call.startSpeaking(),
  stopSpeaking: () => call.stopSpeaking(),
  leaveCall: () => call.leave().then(() => undefined),
  getRoomState: (): string => media.room.state,

  /** Returns the sources that are published and not muted. */
  listSources: (): string[] =>
    [...media.room.localParticipant.trackPublications.values()].flatMap(({ source, isMuted }) =>
      isMuted ? [] : source,
    ),

  /** Makes the device stay in LiveKit with its keys after its membership has ended, as a modified client could. */
  hideCallEnd(): void {
    const [state, id] = [call.getState(), call.getMembershipId()];
    Object.defineProperties(overrides, { getState: { value: () => state }, getMembershipId: { value: () => id } });
  },

  /** Keeps the call's timers of over a second from firing. */
  postponeLongTimers(): void {
    postponedCallbacks = new Set();
  },

  releaseLongTimers(): void {
    for (const callback of postponedCallbacks ?? []) callback();
    postponedCallbacks = undefined;
  },

  /** Returns the RTP payload bytes that have left, which exclude headers and padding. */
  async readSentSize(): Promise<number> {
    const publications = [...media.room.localParticipant.trackPublications.values()];
    const reports = await Promise.all(publications.map(({ track }) => listReports(track?.sender, "outbound-rtp")));
    return reports.flat().reduce((sum, { bytesSent = 0 }) => sum + bytesSent, 0);
  },

  async readReception(sender: string): Promise<Reception> {
    const participant = media.room.remoteParticipants.get(sender);
    const publications = [Track.Source.Camera, Track.Source.Microphone].map((source) =>
      participant?.getTrackPublication(source),
    );
    const [[video] = [], [audio] = []] = await Promise.all(
      publications.map((publication) => listReports(publication?.track?.receiver, "inbound-rtp")),
    );
    return {
      videoFrameCount: video?.framesDecoded ?? 0,
      audioFrameCount: ((audio?.totalSamplesReceived ?? 0) - (audio?.concealedSamples ?? 0)) / samplesPerFrame,
      keyFrameRequestCount: video?.pliCount ?? 0,
      payloadSize: audio?.bytesReceived ?? 0,
      trackSids: publications.flatMap((publication) => (publication?.track ? publication.trackSid : [])),
    };
  },

  /** Connects to LiveKit without the attachment. */
  async connectWithToken(url: string, token: string): Promise<void> {
    await new Room().connect(url, token, { ...connectOptions, maxRetries: 0 });
  },
};

declare global {
  interface Window {
    device: typeof device;
  }
}
window.device = device;

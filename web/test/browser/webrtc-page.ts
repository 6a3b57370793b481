// The page of webrtc.test.ts: one device, with a peer connection for each name.

import {
  attachReceiver,
  attachSender,
  type Call,
  Client,
  isCodecSupported,
  type ReceiverAttachment,
} from "@rollcall/client";

/** Of one track. For audio, a frame is 20 ms. */
export interface TrackCounts {
  frameCount: number;
  keyFrameCount: number;
  /** The RTP payload bytes sent or received, which exclude headers and padding. */
  payloadSize: number;
  /** Audio only: the frames that were due, concealed ones included, and the root mean square of the signal. */
  dueCount: number;
  level: number;
}

const samplesPerFrame = 960;
const connections = new Map<string, RTCPeerConnection>();
const receiverAttachments: ReceiverAttachment[] = [];
const errors: string[] = [];
const options = { onError: (error: Error) => errors.push(error.message) };
let call: Call;
let tracks: Record<"audio" | "video", MediaStreamTrack | undefined> | undefined;

function createTracks() {
  const canvas = Object.assign(document.createElement("canvas"), { width: 320, height: 180 });
  const context = canvas.getContext("2d");
  let tick = 0;
  setInterval(() => {
    for (let index = 0; context && index < 40; index++) {
      context.fillStyle = `hsl(${(++tick * 47) % 360} 80% 50%)`;
      context.fillRect((tick * 37) % 320, (tick * 23) % 180, 20, 20);
    }
  }, 50);
  const audio = new AudioContext();
  const [oscillator, destination] = [new OscillatorNode(audio), audio.createMediaStreamDestination()];
  oscillator.connect(new GainNode(audio, { gain: 0.25 })).connect(destination);
  oscillator.start();
  return { video: canvas.captureStream().getTracks()[0], audio: destination.stream.getTracks()[0] };
}

async function describeConnection(connection: RTCPeerConnection): Promise<string> {
  await connection.setLocalDescription();
  const endMs = performance.now() + 5_000;
  while (!/ udp \d+ 127\.0\.0\.1 /i.test(connection.localDescription?.sdp ?? "") && performance.now() < endMs) {
    await sleep(10);
  }
  return connection.localDescription?.sdp ?? "";
}

const sleep = (durationMs: number) => new Promise((resolve) => setTimeout(resolve, durationMs));

function createConnection(name: string, encodedInsertableStreams: boolean): RTCPeerConnection {
  const connection = new RTCPeerConnection({ bundlePolicy: "max-bundle", encodedInsertableStreams });
  connections.set(name, connection);
  return connection;
}

const peer = {
  getErrors: () => errors,

  async joinCall(serverUrl: string, token: string, roomId: string): Promise<string> {
    call = await new Client({ serverUrl, token, deviceId: "browser" }).join(roomId, { isSender: true });
    return call.getMembershipId() ?? "";
  },

  getMembershipId: () => call.getMembershipId(),

  updateEntry: (isSender: boolean) => call.update({ isSender }).then(() => undefined),

  /** Returns the count of encoded key frames that no receiver has requested, for each video track. */
  async countUnrequestedKeyFrames(): Promise<number[]> {
    const counts: number[] = [];
    for (const sender of [...connections.values()].flatMap((connection) => connection.getSenders())) {
      (await sender.getStats()).forEach((report: Record<string, number | undefined> & RTCStats) => {
        const { keyFramesEncoded, pliCount = 0 } = report;
        if (keyFramesEncoded !== undefined) counts.push(keyFramesEncoded - pliCount);
      });
    }
    return counts;
  },

  leaveCall: () => call.leave().then(() => undefined),

  /** Sends one track for each of `mimeTypes`. It attaches each in a later task than the one that created it. */
  async createOffer(name: string, mimeTypes: string[], isEncrypted: boolean): Promise<string> {
    const connection = createConnection(name, isEncrypted);
    for (const mimeType of mimeTypes) {
      const kind = mimeType.startsWith("audio") ? "audio" : "video";
      const track = (tracks ??= createTracks())[kind] ?? kind;
      const transceiver = connection.addTransceiver(track, { direction: "sendonly" });
      await sleep(20);
      if (isEncrypted) attachSender(call, connection, transceiver.sender, options);
      const codecs = RTCRtpSender.getCapabilities(kind)?.codecs ?? [];
      const candidates = codecs.filter((codec) => codec.mimeType === mimeType);
      const codec = candidates.find(isCodecSupported) ?? candidates[0];
      if (!codec) throw new Error(`this browser lacks ${mimeType}`);
      transceiver.setCodecPreferences([codec, ...codecs.filter((other) => other !== codec && isCodecSupported(other))]);
    }
    return describeConnection(connection);
  },

  /** Decrypts unless `sender` is empty. */
  async createAnswer(name: string, sdp: string, sender: string): Promise<string> {
    const connection = createConnection(name, sender !== "");
    connection.ontrack = ({ receiver, track }) => {
      if (sender) receiverAttachments.push(attachReceiver(call, connection, receiver, sender, options));
      const element = Object.assign(document.createElement("video"), { srcObject: new MediaStream([track]) });
      void document.body.appendChild(element).play();
    };
    await connection.setRemoteDescription({ type: "offer", sdp });
    return describeConnection(connection);
  },

  acceptAnswer: async (name: string, sdp: string) =>
    connections.get(name)?.setRemoteDescription({ type: "answer", sdp }),

  /** Encrypts the existing tracks for the call that was joined last. */
  reattachSenders(): void {
    for (const connection of connections.values()) {
      for (const sender of connection.getSenders()) attachSender(call, connection, sender, options);
    }
  },

  setSender(sender: string): void {
    for (const attachment of receiverAttachments) attachment.setSender(sender);
  },

  /** Attaches one side of a transceiver of a connection with the default configuration. */
  attachToDefaultConnection(side: "sender" | "receiver"): void {
    const connection = new RTCPeerConnection();
    const { sender, receiver } = connection.addTransceiver("video");
    if (side === "sender") attachSender(call, connection, sender);
    else attachReceiver(call, connection, receiver, call.getMembershipId() ?? "");
  },

  closeConnection: (name: string) => connections.get(name)?.close(),

  /** Returns what each track has encoded or decoded, in the order of the offer. */
  async readCounts(name: string): Promise<TrackCounts[]> {
    const transceivers = connections.get(name)?.getTransceivers() ?? [];
    const counts = transceivers.map(() => ({ frameCount: 0, keyFrameCount: 0, payloadSize: 0, dueCount: 0, level: 0 }));
    (await connections.get(name)?.getStats())?.forEach((report: Record<string, number | undefined> & RTCStats) => {
      if (report.type !== "inbound-rtp" && report.type !== "outbound-rtp") return;
      const { totalSamplesReceived = 0, concealedSamples = 0, totalAudioEnergy = 0, totalSamplesDuration = 0 } = report;
      counts[Number(report.mid)] = {
        frameCount:
          report.framesDecoded ?? report.framesEncoded ?? (totalSamplesReceived - concealedSamples) / samplesPerFrame,
        keyFrameCount: report.keyFramesDecoded ?? report.keyFramesEncoded ?? 0,
        payloadSize: report.bytesReceived ?? report.bytesSent ?? NaN,
        dueCount: totalSamplesReceived / samplesPerFrame,
        level: Math.sqrt(totalAudioEnergy / (totalSamplesDuration || 1)),
      };
    });
    return counts;
  },

  /** Holds the page's thread, so that no key reaches the worker. */
  blockThread(durationMs: number): void {
    for (const endMs = performance.now() + durationMs; performance.now() < endMs;);
  },
};

declare global {
  interface Window {
    peer: typeof peer;
  }
}
window.peer = peer;

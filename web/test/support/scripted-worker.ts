// The transform worker of one attached sender, which runs only when a test lets it, as another thread would.

import { mock } from "node:test";
import { MessageChannel as NodeChannel, receiveMessageOnPort } from "node:worker_threads";
import type { Bytes } from "../../src/bytes.js";
import { SystemClock } from "../../src/clock.js";
import { HeldFrames } from "../../src/held-frames.js";
import { attachSender, type Call } from "../../src/index.js";
import { sframePageFormat } from "../../src/webrtc.js";
import { CallWindows } from "../../src/webrtc/call-windows.js";
import { FrameTransform } from "../../src/webrtc/frame-transform.js";
import type { TransformOptions } from "../../src/webrtc/messages.js";
import { waitUntil } from "./wait.js";

const payloadType = 111;
const format = {
  ...sframePageFormat,
  createWorker: () => Object.assign(new EventTarget(), { postMessage: () => undefined }) as unknown as Worker,
};

class ScriptTransform {
  constructor(
    readonly worker: Worker,
    readonly options: TransformOptions,
  ) {}
}
Object.assign(globalThis, { RTCRtpScriptTransform: ScriptTransform });

export function attachScriptedSender(call: Call) {
  const sender = { getParameters: () => ({ codecs: [{ mimeType: "audio/opus", payloadType }] }) } as RTCRtpSender;
  const channel = new NodeChannel();
  const replacement = mock.method(globalThis, "MessageChannel", function () {
    return channel;
  });
  const attachment = attachSender(call, { getConfiguration: () => ({}) }, sender, { format });
  replacement.mock.restore();
  // VirtualClock waits for each referenced port.
  channel.port1.unref();
  const { options } = sender.transform as unknown as ScriptTransform;
  const port = { postMessage: (message: unknown) => options.port.postMessage(message) } as MessagePort;
  const transform = new FrameTransform({ ...options, port }, new CallWindows(), new HeldFrames(new SystemClock()));
  /** Handles the messages that the page has posted so far. */
  const receiveMessages = () => {
    for (let entry; (entry = receiveMessageOnPort(channel.port2));) {
      port.onmessage?.({ data: entry.message as unknown } as MessageEvent);
    }
  };
  return {
    async waitUntilSending(): Promise<void> {
      const receiver = setInterval(receiveMessages, 1);
      const sendFrame = () => transform.transformFrame(Uint8Array.of(1), payloadType);
      await waitUntil("a frame of the worker", 30_000, sendFrame).finally(() => clearInterval(receiver));
    },
    /** Resolves to the frame that would be sent, if any. */
    captureFrame(): Promise<Bytes | undefined> {
      receiveMessages();
      return transform.transformFrame(Uint8Array.of(1), payloadType);
    },
    close(): void {
      attachment.close();
      receiveMessages();
    },
  };
}

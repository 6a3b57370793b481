// Encrypts and decrypts the encoded frames of a page's RTP senders and receivers. A frame that fails is dropped.

import { CallWindows } from "./webrtc/call-windows.js";
import { FrameTransform } from "./webrtc/frame-transform.js";
import type { CallEndMessage, TransformOptions, WorkerMessage } from "./webrtc/messages.js";

type EncodedFrame = RTCEncodedAudioFrame | RTCEncodedVideoFrame;

/** An RTCRtpScriptTransformer, which the DOM's types lack. */
interface Transformer {
  readonly options: TransformOptions;
  readonly readable: ReadableStream<EncodedFrame>;
  readonly writable: WritableStream<EncodedFrame>;
  generateKeyFrame?(): Promise<unknown>;
  sendKeyFrameRequest?(): Promise<unknown>;
}

const windowsByCall = new Map<number, CallWindows>();

function requestKeyFrame(transformer: Transformer): void {
  const { direction, port } = transformer.options;
  if (direction === "decrypt") transformer.sendKeyFrameRequest?.().catch(() => undefined);
  else if (transformer.generateKeyFrame) transformer.generateKeyFrame().catch(() => undefined);
  else port.postMessage({ type: "keyFrameRequest" } satisfies WorkerMessage);
}

addEventListener("message", ({ data }: MessageEvent<CallEndMessage>) => windowsByCall.delete(data.callId));

addEventListener("rtctransform", (event) => {
  const { transformer } = event as Event & { transformer: Transformer };
  const windows = windowsByCall.get(transformer.options.callId) ?? new CallWindows();
  windowsByCall.set(transformer.options.callId, windows);
  const transform = new FrameTransform(transformer.options, windows);
  let hasDroppedFrame = false;
  const stream = new TransformStream<EncodedFrame, EncodedFrame>({
    async transform(frame, controller) {
      const data = await transform.transformFrame(new Uint8Array(frame.data), frame.getMetadata().payloadType);
      // The decoder lacks a reference frame, and would ask for a key frame only after a timeout.
      if (data && hasDroppedFrame && "type" in frame && frame.type !== "key") {
        requestKeyFrame(transformer);
      }
      hasDroppedFrame = !data;
      if (!data) return;
      frame.data = data.buffer;
      controller.enqueue(frame);
    },
  });
  // The streams also end with an error when their peer connection closes.
  transformer.readable.pipeThrough(stream).pipeTo(transformer.writable).catch(console.debug);
});

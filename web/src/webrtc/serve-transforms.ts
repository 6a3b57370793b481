// Encrypts and decrypts the encoded frames of a page's RTP senders and receivers. A frame that fails is dropped.

import type { Bytes } from "../bytes.js";
import { millisecond } from "../clock.js";
import { HeldFrames } from "../held-frames.js";
import { CallWindows } from "./call-windows.js";
import type { FrameFormat } from "./frame-format.js";
import { FrameTransform } from "./frame-transform.js";
import type { CallEndMessage, TransformOptions, WorkerMessage } from "./messages.js";

type EncodedFrame = RTCEncodedAudioFrame | RTCEncodedVideoFrame;

/** An RTCRtpScriptTransformer, which the DOM's types lack. */
interface Transformer {
  readonly options: TransformOptions;
  readonly readable: ReadableStream<EncodedFrame>;
  readonly writable: WritableStream<EncodedFrame>;
  generateKeyFrame?(): Promise<unknown>;
  sendKeyFrameRequest?(): Promise<unknown>;
}

/** What the transforms of one call share. */
interface CallState {
  readonly windows: CallWindows;
  readonly heldFrames: HeldFrames<FrameTransform, Bytes | undefined>;
}

const statesByCall = new Map<number, CallState>();
const clock = {
  getTime: () => performance.now() * millisecond,
  startTimer(delay: number, callback: () => void) {
    const timer = setTimeout(callback, delay / millisecond);
    return () => clearTimeout(timer);
  },
};

function requestKeyFrame(transformer: Transformer): void {
  const { direction, port } = transformer.options;
  if (direction === "decrypt") transformer.sendKeyFrameRequest?.().catch(() => undefined);
  else if (transformer.generateKeyFrame) transformer.generateKeyFrame().catch(() => undefined);
  else port.postMessage({ type: "keyFrameRequest" } satisfies WorkerMessage);
}

/** Runs in a worker, and transforms every RTP sender and receiver that the page gives it. */
export function serveTransforms(format: FrameFormat): void {
  addEventListener("message", ({ data }: MessageEvent<CallEndMessage>) => statesByCall.delete(data.callId));
  addEventListener("rtctransform", (event) => {
    startTransform((event as Event & { transformer: Transformer }).transformer, format);
  });
}

function startTransform(transformer: Transformer, format: FrameFormat): void {
  const { options } = transformer;
  const state = statesByCall.get(options.callId) ?? { windows: new CallWindows(), heldFrames: new HeldFrames(clock) };
  statesByCall.set(options.callId, state);
  const transform = new FrameTransform(options, state.windows, state.heldFrames, format);
  let [frameCount, lastPassedNumber] = [0, 0];
  async function passFrame(frame: EncodedFrame, controller: TransformStreamDefaultController<EncodedFrame>) {
    const number = ++frameCount;
    const data = await transform.transformFrame(new Uint8Array(frame.data), frame.getMetadata().payloadType);
    // A decoder cannot use a held frame that a later one has overtaken.
    if (!data || number < lastPassedNumber) return;
    // The decoder lacks a reference frame, and would ask for a key frame only after a timeout.
    if (number > lastPassedNumber + 1 && "type" in frame && frame.type !== "key") requestKeyFrame(transformer);
    lastPassedNumber = number;
    frame.data = data.buffer;
    controller.enqueue(frame);
  }
  const stream = new TransformStream<EncodedFrame, EncodedFrame>({
    transform(frame, controller) {
      passFrame(frame, controller).catch((error: unknown) => controller.error(error));
    },
  });
  // The streams also end with an error when their peer connection closes.
  transformer.readable.pipeThrough(stream).pipeTo(transformer.writable).catch(console.debug);
}

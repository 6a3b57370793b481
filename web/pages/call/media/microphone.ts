import type { Bytes } from "@rollcall/client";
import { captureProcessorName, frameDurationMs, frameSampleCount, opusFormat, sampleRate } from "./voice-format.js";

const bitrate = 24_000;

let failedLoadCount = 0;

/** A context remembers the failure of a URL, so each retry has its own. */
export async function loadCaptureWorklet(context: AudioContext): Promise<void> {
  const query = failedLoadCount > 0 ? `?retry=${failedLoadCount}` : "";
  await context.audioWorklet.addModule(`capture-worklet.js${query}`).catch((cause: unknown) => {
    failedLoadCount++;
    throw new Error("the page could not load its audio code from the server", { cause });
  });
}

/**
 * Passes Opus packets of the microphone to `handlePacket` until `capture` aborts. A lost microphone aborts it.
 * `context` must have loaded the capture worklet.
 */
export async function captureMicrophone(
  context: AudioContext,
  capture: AbortController,
  handlePacket: (packet: Bytes) => void,
): Promise<void> {
  const stream = await navigator.mediaDevices.getUserMedia({ audio: { echoCancellation: true, channelCount: 1 } });
  const addCleanup = (cleanup: () => void) =>
    capture.signal.aborted ? cleanup() : capture.signal.addEventListener("abort", cleanup);
  for (const track of stream.getTracks()) {
    track.onended = () => capture.abort();
    addCleanup(() => track.stop());
  }
  if (capture.signal.aborted) return;

  const encoder = new AudioEncoder({
    error: () => capture.abort(),
    output: (chunk) => {
      const packet = new Uint8Array(chunk.byteLength);
      chunk.copyTo(packet);
      handlePacket(packet);
    },
  });
  encoder.configure({ ...opusFormat, bitrate, opus: { frameDuration: frameDurationMs * 1_000 } });
  const options = { numberOfOutputs: 0, channelCount: 1, channelCountMode: "explicit" } as const;
  const [source, sink] = [
    context.createMediaStreamSource(stream),
    new AudioWorkletNode(context, captureProcessorName, options),
  ];
  let frameCount = 0;
  sink.port.onmessage = ({ data }: MessageEvent<Float32Array<ArrayBuffer>>) => {
    const timestamp = frameCount++ * frameDurationMs * 1_000;
    const shape = { sampleRate, numberOfChannels: 1, numberOfFrames: frameSampleCount };
    const samples = new AudioData({ ...shape, format: "f32-planar", timestamp, data });
    encoder.encode(samples);
    samples.close();
  };
  source.connect(sink);
  addCleanup(() => {
    source.disconnect();
    sink.port.onmessage = null;
    sink.port.postMessage("stop");
    if (encoder.state !== "closed") encoder.close();
  });
}

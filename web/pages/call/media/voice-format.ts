// Speech through the forwarder: each frame of `voiceTrack` is one Opus packet. Track 0 carries text.

export const voiceTrack = 1;
export const sampleRate = 48_000;
/** The forwarder copies every frame to every member, so long frames keep a large call cheap. */
export const frameDurationMs = 60;
export const frameSampleCount = (sampleRate * frameDurationMs) / 1_000;
export const opusFormat = { codec: "opus", sampleRate, numberOfChannels: 1 };
export const captureProcessorName = "capture";

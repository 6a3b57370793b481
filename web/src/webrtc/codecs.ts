// Which bytes of an encoded frame stay clear, because a packetizer, an SFU or a depacketizer reads them.

import type { Bytes } from "../bytes.js";
import { FrameError } from "../errors.js";
import { escapePayload, splitAccessUnit, unescapePayload } from "./h264.js";

export interface FrameLayout {
  /** Divides a frame, encrypted or not, at the same offset. Throws the FrameError "malformed". */
  splitFrame(data: Bytes): { header: Bytes; payload: Bytes };
  /** These two make a ciphertext safe to carry as a payload, and undo that. */
  encodeCiphertext(ciphertext: Bytes): Bytes;
  decodeCiphertext(payload: Bytes): Bytes;
}

/** The fields that an RTCRtpCodec and an RTCRtpCodecParameters share. */
export interface Codec {
  readonly mimeType: string;
  readonly sdpFmtpLine?: string;
}

export function createPrefixLayout(getHeaderSize: (data: Bytes) => number): FrameLayout {
  return {
    splitFrame(data) {
      const size = getHeaderSize(data);
      if (data.length < size) throw new FrameError("malformed");
      return { header: data.subarray(0, size), payload: data.subarray(size) };
    },
    encodeCiphertext: (ciphertext) => ciphertext,
    decodeCiphertext: (payload) => payload,
  };
}

export const sframeLayouts: ReadonlyMap<string, FrameLayout> = new Map<string, FrameLayout>([
  ["audio/opus", createPrefixLayout(() => 0)],
  // The frame tag, and in a key frame, whose first bit is 0, the start code and the dimensions (RFC 6386, 9.1).
  ["video/vp8", createPrefixLayout((data) => ((data[0] ?? 0) & 1 ? 3 : 10))],
  // Its RTP payload descriptor has all that the network needs.
  ["video/vp9", createPrefixLayout(() => 0)],
  ["video/h264", { splitFrame: splitAccessUnit, encodeCiphertext: escapePayload, decodeCiphertext: unescapePayload }],
]);

/** These repair packets below the transform. */
const repairFormats = ["audio/rtx", "video/rtx", "video/red", "video/ulpfec", "video/flexfec-03"];

/** Returns the layout of `codec`, or the error that names it. */
export function findLayout({ mimeType, sdpFmtpLine = "" }: Codec, layouts = sframeLayouts): FrameLayout | Error {
  const name = mimeType.toLowerCase();
  // An encrypted frame is one NAL unit, which only mode 1 can split into packets.
  if (name === "video/h264" && !/packetization-mode=1/i.test(sdpFmtpLine)) {
    return new Error(`cannot encrypt or decrypt ${mimeType} without packetization-mode=1`);
  }
  return layouts.get(name) ?? new Error(`cannot encrypt or decrypt ${mimeType}: expected Opus, VP8, VP9 or H.264`);
}

/** Returns whether to offer `codec`. Use it to filter the argument of `setCodecPreferences`. */
export function isCodecSupported(codec: Codec): boolean {
  return repairFormats.includes(codec.mimeType.toLowerCase()) || !(findLayout(codec) instanceof Error);
}

// Encrypts and decrypts a page's WebRTC frames in the format of LiveKit's key provider.

import { liveKitFormat } from "./livekit/frame-format.js";
import { serveTransforms } from "./webrtc/serve-transforms.js";

serveTransforms(liveKitFormat);

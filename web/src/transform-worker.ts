// Encrypts and decrypts a page's WebRTC frames in Rollcall's own format.

import { sframeFormat } from "./webrtc/frame-format.js";
import { serveTransforms } from "./webrtc/serve-transforms.js";

serveTransforms(sframeFormat);

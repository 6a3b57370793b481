// LiveKit's E2EE worker, with a check of the key's validity for each outgoing frame.

import "livekit-client/e2ee-worker";
import { type GuardMessage, KeyGuard } from "./livekit/key-guard.js";

const guard = new KeyGuard();
crypto.subtle.encrypt = guard.encrypt;
addEventListener("message", ({ data }: MessageEvent<GuardMessage | { kind: "" }>) => {
  if (data.kind === "rollcallPermit") guard.setPermit(data.permit);
});

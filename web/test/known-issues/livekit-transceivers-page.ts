// The page of livekit-transceivers.test.ts.

import { Client } from "@rollcall/client";
import { attachLiveKit } from "@rollcall/client/livekit";

const unmutes = {
  /** Returns the number of the publisher's transceivers after each of `unmuteCount` unmutes. */
  async countTransceivers(serverUrl: string, token: string, roomId: string, unmuteCount: number): Promise<number[]> {
    const call = await new Client({ serverUrl, token, deviceId: "browser" }).join(roomId, { isSender: true });
    const media = attachLiveKit(call, { connectOptions: { rtcConfig: { iceServers: [] } } });
    await media.waitConnected();
    const { localParticipant, engine } = media.room;
    const counts: number[] = [];
    while (counts.length < unmuteCount) {
      await localParticipant.setMicrophoneEnabled(true);
      if (!engine.pcManager) throw new Error("LiveKit has no peer connection");
      counts.push(engine.pcManager.publisher.getTransceivers().length);
      await localParticipant.setMicrophoneEnabled(false);
    }
    return counts;
  },
};

export type Unmutes = typeof unmutes;
Object.assign(window, { unmutes });

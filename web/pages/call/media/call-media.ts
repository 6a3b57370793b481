import type { Call, Client, Frame } from "@rollcall/client";
import { formatError } from "../../dom.js";
import type { Room } from "../room.js";
import { showActionFailure } from "../ui/actions.js";
import type { AudioVideo } from "./audio-video.js";
import { ForwarderVoice } from "./forwarder-voice.js";
import { type MediaConnection, parseMediaUrl } from "./forwarder.js";
import { loadLiveKit, reloadIfOutdated } from "./livekit-library.js";

let sfuPreload: Promise<void> | undefined;

async function loadSfu() {
  await loadLiveKit();
  return import("./sfu.js");
}

/**
 * The call outlives the node that has served the page, but the page's code has no other source. So on a server of several
 * nodes, this loads LiveKit's code at once, if the room has a gateway, or the page waits for admission and cannot know.
 */
export function preloadSfu(client: Client, { state }: Room, isWaiting: boolean): void {
  const mayHaveGateway = state ? state.settings.sfu_url?.startsWith("http") : isWaiting;
  if (sfuPreload || !mayHaveGateway || client.getServerUrls().fallbackUrls.length === 0) return;
  sfuPreload = loadSfu()
    .then((sfu) => sfu.startWorker())
    .catch(console.warn);
}

/** Selects the path of one call's sound and pictures by the room's sfu_url, and follows its changes. */
export class CallMedia {
  audioVideo: AudioVideo;
  /** The room names a gateway to an SFU. */
  hasGateway = false;
  #isClosed = false;

  constructor(
    private readonly call: Call,
    private readonly connection: MediaConnection,
    linkUrl: URL | undefined,
  ) {
    this.audioVideo = new ForwarderVoice(call, connection);
    call.on("room", ({ settings: { sfu_url: sfuUrl = "" } }) => {
      // All members must use one forwarder, so the room's setting overrides the link.
      connection.setUrl(parseMediaUrl(sfuUrl) ?? linkUrl);
      if (sfuUrl.startsWith("http") === this.hasGateway) return;
      this.hasGateway = !this.hasGateway;
      this.#replacePath().catch((error: unknown) => {
        showActionFailure(`Sound and video could not start: ${formatError(error)}. Reload the page.`);
        void reloadIfOutdated();
      });
    });
  }

  handleVoiceFrame(frame: Frame): void {
    if (this.audioVideo instanceof ForwarderVoice) this.audioVideo.handleFrame(frame);
  }

  close(): void {
    this.#isClosed = true;
    this.audioVideo.close();
  }

  async #replacePath(): Promise<void> {
    const sfu = this.hasGateway ? await loadSfu() : undefined;
    if (this.#isClosed || this.hasGateway !== (sfu !== undefined)) return;
    this.audioVideo.close();
    this.audioVideo = sfu ? new sfu.SfuMedia(this.call) : new ForwarderVoice(this.call, this.connection);
  }
}

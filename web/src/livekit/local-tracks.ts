import {
  ConnectionState,
  EngineEvent,
  LocalAudioTrack,
  LocalTrack,
  type LocalTrackPublication,
  LocalVideoTrack,
  ParticipantEvent,
  type Room,
  Track,
  type TrackPublishOptions,
} from "livekit-client";

/** RequestResponse.Reason of LiveKit's protocol, which its client does not export. */
const reasonNotAllowed = 2;

/** A track is "unpublished" for one microtask, until the cause is known. */
type Phase = "publishing" | "published" | "unpublished";

/** The private method that LiveKit calls for each publication. A full reconnection sets `isRepublish`. */
interface Republisher {
  publishOrRepublishTrack(...input: [track: LocalTrack, options: unknown, isRepublish?: boolean]): Promise<unknown>;
}

/**
 * Knows each local track from the start of its publication to its end. LiveKit's own list lacks a track while it
 * publishes it, also after a reconnection, and forgets it if that fails.
 */
export class LocalTracks {
  readonly #statesByTrack = new Map<LocalTrack, { phase: Phase }>();
  readonly #endedTracks = new WeakSet<Track>();
  /** The tracks that the SFU has unpublished. It may do that before LiveKit's client knows their SID. */
  readonly #removedSids = new Set<string>();
  readonly #followedEngines = new WeakSet();
  readonly #publishTrack: Room["localParticipant"]["publishTrack"];
  #isClosed = false;

  /** `onTurnOff` reports a track that the application has unpublished, or that was lost while muted.
   * `reconnect` must replace the connection to the SFU. */
  constructor(
    private readonly room: Room,
    private readonly onTurnOff: (track: LocalTrack) => void,
    private readonly onChange: () => void,
    private readonly reconnect: () => void,
  ) {
    const { localParticipant } = room;
    this.#publishTrack = localParticipant.publishTrack.bind(localParticipant);
    localParticipant.publishTrack = (track, options) => this.publishTrack(track, options);
    this.#skipEndedRepublications(localParticipant as unknown as Republisher);
    localParticipant
      .on(ParticipantEvent.LocalSenderCreated, () => this.#followEngine())
      .on(ParticipantEvent.LocalTrackPublished, ({ track }) => {
        if (!track) return;
        if (this.#endedTracks.has(track)) queueMicrotask(() => this.#unpublishTrack(track));
        // A prepared publication does not call `publishTrack`.
        else if (!this.#statesByTrack.has(track)) this.#addTrack(track).phase = "published";
      })
      .on(ParticipantEvent.LocalTrackUnpublished, ({ track, trackSid }) => {
        if (track) this.#handleUnpublication(track, trackSid);
      });
  }

  listTracks(source: Track.Source): LocalTrack[] {
    return [...this.#statesByTrack.keys()].filter((track) => track.source === source);
  }

  async publishTrack(
    track: LocalTrack | MediaStreamTrack,
    options?: TrackPublishOptions,
  ): Promise<LocalTrackPublication> {
    // Such as a screen that the user has chosen after the hang-up.
    if (this.#isClosed) {
      track.stop();
      throw new Error("cannot publish a track: the LiveKit attachment is closed");
    }
    // LiveKit would wrap it too, but a mute or a hang-up could not reach that track before its publication.
    if (!(track instanceof LocalTrack)) {
      track = new (track.kind === "audio" ? LocalAudioTrack : LocalVideoTrack)(track, track.getConstraints(), true);
    }
    track.source = options?.source ?? track.source;
    const state = this.#addTrack(track);
    try {
      return await this.#publishTrack(track, options);
    } catch (error) {
      this.#statesByTrack.delete(track);
      throw error;
    } finally {
      if (state.phase === "publishing") state.phase = "published";
      queueMicrotask(this.onChange);
    }
  }

  /** Returns undefined for a track that has ended, or that LiveKit has lost. */
  getPhase(track: LocalTrack): Phase | undefined {
    return this.#statesByTrack.get(track)?.phase;
  }

  /** Stops `track` for good, and unpublishes it now or whenever LiveKit has published it. */
  endTrack(track: LocalTrack): void {
    this.#statesByTrack.delete(track);
    this.#endedTracks.add(track);
    // Each of LiveKit's ways to capture a device again, such as that of a reconnection, goes through this method.
    Object.assign(track, { restart: () => Promise.resolve(track) });
    track.stop();
    this.#unpublishTrack(track);
  }

  /** Unpublishes the ended tracks. Forgets those that LiveKit has lost, and stops them as it stops an unpublished track. */
  removeLostTracks(): void {
    if (this.room.state !== ConnectionState.Connected && this.room.state !== ConnectionState.Disconnected) return;
    for (const { track } of this.room.localParticipant.trackPublications.values()) {
      if (track && this.#endedTracks.has(track)) this.#unpublishTrack(track);
    }
    for (const [track, { phase }] of this.#statesByTrack) {
      if (phase !== "published" || (this.#isPublished(track) && !this.#removedSids.has(track.sid ?? ""))) continue;
      this.#statesByTrack.delete(track);
      if (track.isMuted) this.onTurnOff(track);
      if (this.room.options.stopLocalTrackOnUnpublish) track.stop();
      this.#unpublishTrack(track);
    }
  }

  close(): void {
    this.#isClosed = true;
    for (const track of this.#statesByTrack.keys()) this.endTrack(track);
  }

  #addTrack(track: LocalTrack) {
    const state = { phase: "publishing" as Phase };
    this.#statesByTrack.set(track, state);
    this.#endedTracks.delete(track);
    return state;
  }

  #isPublished(track: LocalTrack): boolean {
    return [...this.room.localParticipant.trackPublications.values()].some((other) => other.track === track);
  }

  /** A disconnection changes the room's state, and the SFU's order reaches `#removedSids`, only after the event. */
  #handleUnpublication(track: LocalTrack, trackSid: string): void {
    const state = this.#statesByTrack.get(track);
    // A reconnection unpublishes each track without stopping it, and publishes it again.
    if (!state || (this.room.state === ConnectionState.Reconnecting && !track.isStopped)) return;
    state.phase = "unpublished";
    queueMicrotask(() => {
      if (this.#statesByTrack.get(track) !== state) return;
      this.#statesByTrack.delete(track);
      const isByApplication = !this.#removedSids.has(trackSid) && this.room.state !== ConnectionState.Disconnected;
      if (isByApplication || track.isMuted) this.onTurnOff(track);
      this.onChange();
    });
  }

  /** A full reconnection lists the tracks before it publishes them again, and would announce one that has ended since. */
  #skipEndedRepublications(participant: Republisher): void {
    const publish = participant.publishOrRepublishTrack.bind(participant);
    participant.publishOrRepublishTrack = (...input) => {
      const [track, , isRepublish] = input;
      return isRepublish && this.#endedTracks.has(track) ? Promise.resolve() : publish(...input);
    };
  }

  /**
   * LiveKit's server starts a track's receiver when the DTLS handshake ends. If an offer withdraws the track at that
   * moment, the server lists it until the next connection. So a track that a reconnection has published again is left
   * to `removeLostTracks`.
   */
  #unpublishTrack(track: LocalTrack): void {
    if (this.room.state === ConnectionState.Reconnecting && track.sender?.transport?.state !== "closed") return;
    // A failure of the negotiation makes LiveKit reconnect.
    if (this.#isPublished(track)) this.room.localParticipant.unpublishTrack(track).catch(() => undefined);
  }

  /** Runs before each publication, because a disconnection replaces the engine. */
  #followEngine(): void {
    const { engine, localParticipant } = this.room;
    // LiveKit's own listener would also obey an order to unmute.
    engine.removeAllListeners(EngineEvent.RemoteMute).on(EngineEvent.RemoteMute, (trackSid, isMuted) => {
      if (isMuted) void localParticipant.trackPublications.get(trackSid)?.mute();
    });
    if (this.#followedEngines.has(engine)) return;
    this.#followedEngines.add(engine);
    this.#removedSids.clear();
    engine.on(EngineEvent.LocalTrackUnpublished, ({ trackSid }) => this.#removedSids.add(trackSid));
    // LiveKit's client ignores a refusal, and its server would take the refused track's offer for the next track's.
    engine.on(EngineEvent.SignalRequestResponse, ({ request, reason }) => {
      if (request.case === "addTrack" && reason.valueOf() === reasonNotAllowed) this.reconnect();
    });
  }
}

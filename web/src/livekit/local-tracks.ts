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
import {
  getSourceTrack,
  guardTrack,
  handleNewSender,
  markInterrupted,
  muteIfWithheld,
  setMuted,
} from "./track-mutes.js";

/** RequestResponse.Reason of LiveKit's protocol, which its client does not export. */
const reasonNotAllowed = 2;

/** A "retained" track is a camera or microphone that the application has provided, and that has lost its publication. */
type Phase = "publishing" | "published" | "retained";

interface TrackState {
  phase: Phase;
  readonly options: TrackPublishOptions | undefined;
}

/** Why LiveKit itself unpublishes a track. */
type Cause = "republication" | "loss";

/** The private members of LocalParticipant that take part in a full reconnection. That sets `isRepublish`. */
interface Republisher {
  readonly republishPromise?: Promise<void>;
  republishAllTracks(...input: unknown[]): Promise<void>;
  publishOrRepublishTrack(...input: [track: LocalTrack, options: unknown, isRepublish?: boolean]): Promise<unknown>;
}

/** The private method of Room that ends each connection. */
interface Disconnector {
  handleDisconnect(...input: unknown[]): void;
}

/** Such as a canvas. It cannot be captured again, and the hardware must not replace it. */
function isProvidedDevice({ isUserProvided, source }: LocalTrack): boolean {
  return isUserProvided && (source === Track.Source.Camera || source === Track.Source.Microphone);
}

/**
 * Knows each local track from the start of its publication to its end. LiveKit's own list lacks a track while it
 * publishes it, also after a reconnection, and forgets it if that fails.
 */
export class LocalTracks {
  readonly #statesByTrack = new Map<LocalTrack, TrackState>();
  /** Has a track just before LiveKit calls `unpublishTrack` for it. Every other call is the application's. */
  readonly #causesByTrack = new Map<LocalTrack | MediaStreamTrack, Cause>();
  readonly #endedTracks = new WeakSet<Track>();
  /** The tracks that the SFU has unpublished. It may do that before LiveKit's client knows their SID. */
  readonly #removedSids = new Set<string>();
  /** The peer connections that each track's sender belongs to. */
  readonly #transportsByTrack = new WeakMap<Track, unknown>();
  readonly #followedEngines = new WeakSet();
  readonly #publishTrack: Room["localParticipant"]["publishTrack"];
  readonly #removePublication: Room["localParticipant"]["unpublishTrack"];
  #isClosed = false;

  /** `onAdd` reports the start of each publication.
   * `onTurnOff` reports a track that the application has unpublished, or that was lost while muted.
   * `reconnect` must replace the connection to the SFU. */
  constructor(
    private readonly room: Room,
    private readonly onAdd: (track: LocalTrack) => void,
    private readonly onTurnOff: (track: LocalTrack) => void,
    private readonly onChange: () => void,
    private readonly reconnect: () => void,
  ) {
    const { localParticipant } = room;
    this.#publishTrack = localParticipant.publishTrack.bind(localParticipant);
    localParticipant.publishTrack = (track, options) => this.publishTrack(track, options);
    this.#removePublication = localParticipant.unpublishTrack.bind(localParticipant);
    localParticipant.unpublishTrack = (track, mustStop) => this.#handleUnpublication(track, mustStop);
    this.#followReconnections(localParticipant as unknown as Republisher, room as unknown as Disconnector);
    localParticipant
      .on(ParticipantEvent.LocalSenderCreated, (sender, track) => {
        handleNewSender(track, sender);
        this.#transportsByTrack.set(track, room.engine.pcManager);
        this.#followEngine();
      })
      .on(ParticipantEvent.LocalTrackPublished, ({ track, options }) => {
        if (!track) return;
        if (this.#endedTracks.has(track)) queueMicrotask(() => this.#unpublishTrack(track));
        // A prepared publication does not call `publishTrack`.
        else if (this.getPhase(track) !== "publishing") this.#addTrack(track, options).phase = "published";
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
    const [isRetained, wasProvided] = [this.getPhase(track) === "retained", track.isUserProvided];
    if (isRetained) options ??= this.#statesByTrack.get(track)?.options;
    const replacesRetained = this.listTracks(track.source).some((other) => this.getPhase(other) === "retained");
    const state = this.#addTrack(track, options);
    try {
      return await this.#publishTrack(track, options);
    } catch (error) {
      // Without a retained track, the hardware would take the place of the one that the application had provided.
      if (isProvidedDevice(track) && (replacesRetained || !wasProvided)) state.phase = "retained";
      else this.#statesByTrack.delete(track);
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
      // LiveKit also lists a publication that has completed after the end of its connection.
      const isStale =
        this.#transportsByTrack.get(track) !== (this.room.engine as Room["engine"] | undefined)?.pcManager;
      const isLost = isStale || !this.#isPublished(track) || this.#removedSids.has(track.sid ?? "");
      if (phase !== "published" || !isLost) continue;
      const isRetained = this.#loseTrack(track);
      if (!isRetained && this.room.options.stopLocalTrackOnUnpublish) track.stop();
      this.#unpublishTrack(track);
    }
  }

  close(): void {
    this.#isClosed = true;
    for (const track of this.#statesByTrack.keys()) this.endTrack(track);
  }

  /** The track takes the place of a retained one of its source. */
  #addTrack(track: LocalTrack, options: TrackPublishOptions | undefined): TrackState {
    for (const other of this.listTracks(track.source)) {
      if (other === track || this.getPhase(other) !== "retained") continue;
      if (getSourceTrack(other) === getSourceTrack(track)) this.#statesByTrack.delete(other);
      else this.endTrack(other);
    }
    guardTrack(track);
    const state: TrackState = { phase: "publishing", options };
    this.#statesByTrack.set(track, state);
    this.#endedTracks.delete(track);
    this.onAdd(track);
    return state;
  }

  #isPublished(track: LocalTrack): boolean {
    return [...this.room.localParticipant.trackPublications.values()].some((other) => other.track === track);
  }

  /** Follows the end of a publication that the application has not asked for. Returns whether the track is retained. */
  #loseTrack(track: LocalTrack): boolean {
    const state = this.#statesByTrack.get(track);
    muteIfWithheld(track);
    if (track.isMuted) this.onTurnOff(track);
    if (state && isProvidedDevice(track)) state.phase = "retained";
    else this.#statesByTrack.delete(track);
    return this.#statesByTrack.has(track);
  }

  /** Replaces LiveKit's `unpublishTrack`. */
  #handleUnpublication(
    target: LocalTrack | MediaStreamTrack,
    mustStop = this.room.options.stopLocalTrackOnUnpublish,
  ): Promise<LocalTrackPublication | undefined> {
    const cause = this.#causesByTrack.get(target);
    this.#causesByTrack.delete(target);
    const track = [...this.#statesByTrack.keys()].find(
      (other) => other === target || other.mediaStreamTrack === target,
    );
    if (!track) return this.#removePublication(target, mustStop);
    if (cause === "republication") muteIfWithheld(track);
    else if (cause === "loss") mustStop = !this.#loseTrack(track) && mustStop;
    else this.#withdrawTrack(track, mustStop);
    if (cause !== "republication") queueMicrotask(this.onChange);
    return this.#removePublication(track, mustStop);
  }

  #withdrawTrack(track: LocalTrack, mustStop: boolean): void {
    const isRetained = this.getPhase(track) === "retained";
    this.#statesByTrack.delete(track);
    this.#endedTracks.add(track);
    this.onTurnOff(track);
    if (this.#isPublished(track)) return;
    // LiveKit ignores the call, or defers it, for a track that it is about to publish.
    if (mustStop) this.endTrack(track);
    else if (!isRetained) setMuted(track, true);
  }

  /** Runs a method of LiveKit that unpublishes each track before its first wait. */
  #runWithCause<Result>(cause: Cause, run: () => Result): Result {
    for (const { track } of this.room.localParticipant.trackPublications.values()) {
      if (track) this.#causesByTrack.set(track, cause);
    }
    try {
      return run();
    } finally {
      this.#causesByTrack.clear();
    }
  }

  #followReconnections(participant: Republisher, room: Disconnector): void {
    const handleDisconnect = room.handleDisconnect.bind(room);
    room.handleDisconnect = (...input) => this.#runWithCause("loss", () => handleDisconnect(...input));
    const republishAllTracks = participant.republishAllTracks.bind(participant);
    participant.republishAllTracks = async (...input) => {
      while (participant.republishPromise) await participant.republishPromise;
      return this.#runWithCause("republication", () => republishAllTracks(...input));
    };
    // A full reconnection lists the tracks before it publishes them again, and would announce one that has ended since.
    const publish = participant.publishOrRepublishTrack.bind(participant);
    participant.publishOrRepublishTrack = (...input) => {
      const [track, , isRepublish] = input;
      if (!isRepublish) return publish(...input);
      if (this.#endedTracks.has(track)) return Promise.resolve();
      return publish(...input).catch((error: unknown) => {
        markInterrupted(track);
        throw error;
      });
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
    if (this.#isPublished(track)) this.#removePublication(track, track.isStopped).catch(() => undefined);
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
    engine.prependListener(EngineEvent.LocalTrackUnpublished, ({ trackSid }) => {
      this.#removedSids.add(trackSid);
      const track = localParticipant.trackPublications.get(trackSid)?.track;
      if (track) this.#causesByTrack.set(track, "loss");
    });
    // LiveKit's client ignores a refusal, and its server would take the refused track's offer for the next track's.
    engine.on(EngineEvent.SignalRequestResponse, ({ request, reason }) => {
      if (request.case === "addTrack" && reason.valueOf() === reasonNotAllowed) this.reconnect();
    });
  }
}

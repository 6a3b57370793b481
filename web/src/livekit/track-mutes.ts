// LiveKit keeps only `isMuted` when it replaces a track's source or sender. So a track that the application withholds in
// any other way is muted before such a replacement.

import { type LocalTrack, type Track, TrackEvent } from "livekit-client";

/** The members of LocalTrack that are not public. */
interface TrackInternals {
  readonly _mediaStreamTrack: MediaStreamTrack;
  _isUpstreamPaused: boolean;
  setTrackMuted(isMuted: boolean): void;
  restart(constraints?: MediaTrackConstraints, isUnmuting?: boolean): Promise<unknown>;
}

interface TrackState {
  /** Whether the application has paused the upstream. LiveKit also pauses it while the browser mutes the source. */
  isPaused: boolean;
  /** Whether the source may have ended by a failure or a restart, and not by the application. */
  isInterrupted: boolean;
  sender?: RTCRtpSender;
}

const statesByTrack = new WeakMap<Track, TrackState>();
const getInternals = (track: Track) => track as unknown as TrackInternals;
/** Unlike `track.mediaStreamTrack`, it is never a processor's output. */
export const getSourceTrack = (track: LocalTrack) => getInternals(track)._mediaStreamTrack;

/** Takes effect before it returns. LiveKit's own methods wait for a lock, so for the end of the page's task. */
export function setMuted(track: Track, isMuted: boolean): void {
  getInternals(track).setTrackMuted(isMuted);
}

export function isWithheld(track: LocalTrack): boolean {
  const state = statesByTrack.get(track);
  const hasEnded = getSourceTrack(track).readyState === "ended" && !state?.isInterrupted;
  return track.isMuted || hasEnded || isPausedOrDisabled(track);
}

function isPausedOrDisabled(track: LocalTrack): boolean {
  const isDisabled = !getSourceTrack(track).enabled || !track.mediaStreamTrack.enabled;
  return isDisabled || statesByTrack.get(track)?.isPaused === true;
}

/** Follows a failure after which LiveKit may have stopped the track. */
export function markInterrupted(track: LocalTrack): void {
  const state = statesByTrack.get(track);
  if (state) state.isInterrupted = true;
}

/** Must follow the creation of each sender, which LiveKit gives the track whether or not it is paused. */
export function handleNewSender(track: Track, sender: RTCRtpSender): void {
  const state = statesByTrack.get(track);
  if (!state) return;
  if (state.isPaused) setMuted(track, true);
  // A publication that has failed leaves its sender, which no pause would reach. That of a closed connection rejects.
  if (state.sender !== sender) state.sender?.replaceTrack(null).catch(() => undefined);
  state.sender = sender;
}

/** Must precede the end of the track's publication. */
export function muteIfWithheld(track: LocalTrack): void {
  if (isWithheld(track)) setMuted(track, true);
}

/** Makes the track's own methods keep what the application has withheld. It has no effect on a guarded track. */
export function guardTrack(track: LocalTrack): void {
  if (statesByTrack.has(track)) return;
  const state: TrackState = { isPaused: false, isInterrupted: false };
  statesByTrack.set(track, state);
  track.on(TrackEvent.Ended, () => (state.isInterrupted = true));
  track.on(TrackEvent.Restarted, () => (state.isInterrupted = false));

  const internals = getInternals(track);
  const restart = internals.restart.bind(track);
  internals.restart = (constraints, isUnmuting) => {
    if (!isUnmuting && isPausedOrDisabled(track)) setMuted(track, true);
    state.isInterrupted = true;
    return restart(constraints, isUnmuting);
  };

  const [pauseUpstream, resumeUpstream] = [track.pauseUpstream.bind(track), track.resumeUpstream.bind(track)];
  const muteIfPaused = () => state.isPaused && setMuted(track, true);
  track.pauseUpstream = () => {
    const source = getSourceTrack(track);
    state.isPaused ||= !source.muted;
    // LiveKit resumes the upstream when the browser unmutes the source.
    source.addEventListener("mute", muteIfPaused);
    // LiveKit ignores a pause between two publications.
    if (!track.sender || track.sender.transport?.state === "closed") muteIfPaused();
    return pauseUpstream();
  };
  track.resumeUpstream = () => {
    state.isPaused = false;
    // LiveKit would ignore this too, and report the next publication as muted.
    if (!track.sender) internals._isUpstreamPaused = false;
    return resumeUpstream();
  };

  // LiveKit leaves the hardware open when the application replaces it with a track of its own, and forgets it.
  const replacedCaptures: MediaStreamTrack[] = [];
  const [replaceTrack, stop] = [track.replaceTrack.bind(track), track.stop.bind(track)];
  let lastReplacement: Promise<unknown> | undefined;
  track.replaceTrack = (replacement, options) => {
    if (!track.isUserProvided) replacedCaptures.push(getSourceTrack(track));
    const result = replaceTrack(replacement, options as boolean | undefined);
    lastReplacement = result.catch(() => undefined);
    return result;
  };
  // `switchActiveDevice` calls this for each camera or microphone, and LiveKit calls that when the devices change.
  const setDeviceId = track.setDeviceId.bind(track);
  track.setDeviceId = async (deviceId) => {
    if (lastReplacement) await lastReplacement;
    return !track.isUserProvided && setDeviceId(deviceId);
  };
  track.stop = () => {
    state.isInterrupted = false;
    for (const capture of replacedCaptures.splice(0)) capture.stop();
    stop();
  };
}

import { type Clock, millisecond, second, Timer } from "./clock.js";
import { CongestionBackoff } from "./congestion.js";
import { Connection, type ConnectionListener, getPace, type SocketConstructor } from "./connection.js";
import type { FrameDates } from "./dating.js";
import { convertToError, SignedOutError } from "./errors.js";
import { ErrorCode } from "./generated/rollcall/v1/common_pb.js";
import type { ResumeMark, ServerFrame, ServerMessage } from "./generated/rollcall/v1/device_pb.js";
import { HeartbeatMonitor } from "./heartbeat.js";
import type { ServerUrls } from "./server-urls.js";
import { getToken, type ServerOptions } from "./services.js";
import { SilencePolicy } from "./silence.js";
import { Sweep } from "./sweep.js";

/** The protocol's 4 s, less a margin for a late timer. */
const keepAliveInterval = 3.9 * second;
const maxRedialInterval = second;
/** P6: bounds the interval that a server can state for refused dials. */
const maxStatedRedialInterval = 5 * second;
const redialTimeout = 6 * second;
const firstDialTimeout = 15 * second;
/**
 * P6: TCP repeats a dropped connection attempt after 1, 3 and 7 s, which can miss a restarted server's
 * grace period. While a dial hangs, another therefore starts at this interval, which is below the first of those.
 */
const overlapInterval = 0.9 * second;
/** Without a lease to lose, a dial that hangs gets this long before one to another URL starts, once a minority of the URLs hang. */
const failoverInterval = 3 * second;
/** Replaces `failoverInterval` if there is one URL, which may be a load balancer. An overloaded server ends a dial after 7 s. */
const firstDialInterval = 8.5 * second;
/** A first dial that fails after more than this was queued by an overloaded server, or dropped. A script cannot tell which. */
const maxUnqueuedDialDuration = 5.5 * second;
const maxFirstDialBackoff = 60 * second;
/**
 * Once in this many dials a few skip the probe, in case something blocks HTTP requests but not WebSockets. P6: Firefox
 * delays a WebSocket by up to 60 s after failures, so it uses the longer period once a probe has been answered.
 */
const unprobedDialPeriod = { unverified: 32, verified: 1_024 };
/** Chromium delays WebSockets after about 16 failures, so a server's further URLs are only probed. */
const maxUnprobedDialCount = 5;
/**
 * The duration of a silence from which only a recent answer ends it. P6: after an outage, the server's TCP can retransmit
 * old frames seconds before the device's TCP leaves its own backoff.
 */
const stallTimeout = 1.5 * second;
/**
 * Only the first dials replace hung ones without a probe, because browsers count each cancelled WebSocket as a failure.
 * A silent connection keeps the lease meanwhile if its node is only slow.
 */
const replacingDialCount = { afterSilence: 17, withoutLease: 4 };
/** P8: these dials after a silence can begin within 10 s of the fault, so they expect a handshake as fast as the last one. */
const failoverDialCount = 7;
const handshakeMargin = 0.5 * second;
const minHandshakeTimeout = 2.5 * second;
/** P6: covers four round trips of 1 s, for TCP, TLS 1.2 and the upgrade. */
const maxHandshakeTimeout = 4.4 * second;
/** The longest delay with which Chromium starts a WebSocket after many have failed or were cancelled. */
const maxThrottlingDelay = 5 * second;
/** P8: from this round trip on, the nine of a failover in Firefox exceed the 3.6 s that its detection leaves. */
const minDistantRoundTrip = 0.35 * second;
/** Below a server's idle timeout of 60 s. */
const preconnectInterval = 20 * second;
/**
 * The time after a MoveRequest from which an answer on the old connection ends the move. P6: without one, the server may
 * have closed that connection, and only the target keeps the lease.
 */
const moveTimeout = 5.5 * second;
const dnsLabelPattern = /^[a-z0-9]([a-z0-9-]{0,61}[a-z0-9])?$/;

export interface TransportOptions extends Pick<ServerOptions, "token"> {
  readonly serverUrls: ServerUrls;
  readonly deviceId: string;
  readonly clock: Clock;
  readonly socketConstructor: SocketConstructor;
  /**
   * Rejects unless the server answers HTTP. Browsers delay each WebSocket by up to 5 s after repeated
   * failures, so a redial probes first and opens one only when it can succeed. Only `mode` "cors" shows the status of
   * another origin's answer, and so a proxy's error page, but it allows no credentials.
   */
  readonly probeServer:
    | ((url: string, signal: AbortSignal, mode: "cors" | "no-cors", credentials?: "include") => Promise<void>)
    | undefined;
  /** Firefox connects WebSockets differently, in ways that no feature test shows. */
  readonly isFirefox?: boolean;
  /** Each transport is in this set until it closes. */
  readonly transports?: Set<Transport>;
}

export interface TransportListener {
  /** Whether each connection begins with a roster. */
  readonly needsRoster: boolean;
  /** `connection` replaces any earlier one. Its Hello can share the frame of a message that is sent before the result settles. */
  handleConnection(connection: Connection): Promise<void> | undefined;
  handleFrame(connection: Connection, frame: ServerFrame, dates: FrameDates): void;
  /** Resumes on `target`, while the active connection stays in use. It returns false instead if the call is busy. */
  startMove?(target: Connection): boolean;
  /** The `target` of `startMove` replaces the active connection. */
  finishMove?(target: Connection): void;
  /** `failure` has changed. */
  handleStatus(): void;
  /** The token function has thrown `error`, so no dial can succeed. */
  handleSignOut(error: SignedOutError): void;
}

class DialTimeoutError extends Error {}

interface Dial {
  /** Counts the dials since the last frame. */
  readonly index: number;
  /** One of `serverUrls`. */
  readonly nodeUrl: string;
  /** `nodeUrl`, or its subdomain with the resume mark. */
  readonly serverUrl: string;
  readonly startedAt: number;
  readonly abortController: AbortController;
  readonly timeoutTimer: Timer;
  probe: "skipped" | "pending" | "answered";
  connection?: Connection;
  /** When `connection` was created. Infinity until then, so the token function does not count as a handshake. */
  handshakeStartedAt: number;
  token?: string;
}

/** A move to another node, before the switch of connections. */
interface Move {
  readonly source: Connection;
  readonly nodeUrl: string;
  readonly expiresAt: number;
  token: string;
  target?: Connection;
  /** Set once the listener has taken `target` for its resume. */
  isResuming?: boolean;
  /** The frames of `target` so far, none of which answers the resume. */
  readonly frames: Parameters<Transport["handleFrame"]>[];
}

/** Keeps one responsive connection to the home server, and sends keep-alives. It waits for no cryptography. */
export class Transport implements ConnectionListener {
  /** Why there is no responsive connection. Undefined while there is one, and before the first failure. */
  failure: Error | undefined;
  /** The newest open connection. */
  active: Connection | undefined;
  /** A silent connection that still gets keep-alives, until its replacement has delivered a frame. */
  #standby: Connection | undefined;
  /** The dials in progress. The first to open ends the others. */
  readonly #dials = new Set<Dial>();
  #dialCount = 0;
  /** The dials since the last frame whose probe was answered after an earlier one had timed out. */
  #answeredDialCount = 0;
  #preconnectedAt = -Infinity;
  /** The URLs that were dialled or lost since the last frame, oldest first. */
  #history: string[] = [];
  /**
   * For each `nodeUrl` whose probe has timed out since the last frame, the time from which a dial skips the probe.
   * It is Infinity if a probe has been answered or refused since then.
   */
  readonly #unprobedDialTimes = new Map<string, number>();
  #earliestDialTime = 0;
  readonly #sweep = new Sweep();
  readonly #congestion = new CongestionBackoff();
  /** When `active` was opened, until it has delivered a frame. */
  #helloSentAt: number | undefined;
  /** Whether the server answers this page's probes. Only Firefox finds that out. */
  #probeSupport: "unknown" | "unverified" | "verified" = "unknown";
  /** When a connection became silent that has delivered no answer or fragment since, or Infinity. */
  #silentSince = Infinity;
  /** True from the first connection on, unless its Join is shed. */
  #mayHaveLease = false;
  /** How long the dials without a lease have gone without an answer. */
  #queuedDuration = 0;
  /** When `#queuedDuration` rose from zero. */
  #firstQueuedDialEndedAt = 0;
  #markQuery = "";
  #markSubdomain = "";
  /** The `nodeUrl` of the newest open connection. */
  #activeUrl = "";
  /** How long the WebSocket of the newest open connection took to open. */
  #handshakeDuration = 0;
  readonly #silence = new SilencePolicy();
  /** P8: the wait for such a roster needs no longer timeout, which would keep a joiner on a hung node. */
  #expectsFragmentedRoster = false;
  /** P6: until it is echoed, the server dates frames by the WebSocket upgrade, which a slow dial may have read late. */
  #needsEcho = false;
  readonly #keepAliveTimer: Timer;
  readonly #silenceTimer: Timer;
  /** When the oldest keep-alive was sent that only unsolicited frames have followed. */
  #unreadAt: number | undefined;
  readonly #heartbeats: HeartbeatMonitor;
  readonly #redialTimer: Timer;
  /** What the last frame stated, or 0. The first refusal after it draws a phase. */
  #statedRedialInterval = 0;
  #hasRedialPhase = false;
  #move: Move | undefined;

  constructor(
    private readonly options: TransportOptions,
    private listener: TransportListener,
  ) {
    const { clock } = options;
    this.#keepAliveTimer = new Timer(clock, () => this.sendKeepAlive());
    this.#silenceTimer = new Timer(clock, () => {
      this.#recordSilence();
      this.#handleFailure(new Error("the server does not answer keep-alives"));
    });
    this.#heartbeats = new HeartbeatMonitor(clock, () => {
      this.#recordSilence();
      // The phases of the heartbeats spread the dials of a node's devices, so they need no jitter.
      if (this.#dials.size === 0 && clock.getTime() >= this.#earliestDialTime) this.#startNextDial();
      this.#handleFailure(new Error("the server has sent no frame in time"));
    });
    this.#redialTimer = new Timer(clock, () => this.#startNextDial());
    options.transports?.add(this);
    if (typeof addEventListener === "function") addEventListener("online", this.handleNetworkChange);
    this.#startNextDial();
  }

  /** Tests a responsive connection. Otherwise it replaces the dials in progress, which may be on the old network. */
  readonly handleNetworkChange = (): void => {
    this.#congestion.reset();
    if (this.active && !this.failure) {
      this.sendKeepAlive();
      this.#heartbeats.expectAnswer();
    } else {
      this.#cancelDials();
      this.#startNextDial();
    }
  };

  /** Hands the connection of a lobby to its call. It may have died since its last keep-alive. */
  replaceListener(listener: TransportListener): void {
    this.sendKeepAlive();
    this.listener = listener;
    if (this.active) void listener.handleConnection(this.active);
  }

  sendKeepAlive(): void {
    if (this.#move?.isResuming) this.#move.target?.send({ case: "keepAlive", value: {} });
    this.#standby?.send({ case: "keepAlive", value: {} });
    this.active?.send({ case: "keepAlive", value: {} });
    this.#unreadAt ??= this.options.clock.getTime();
    this.#expectAnswer();
  }

  /** Sends an extra keep-alive, unless it would only wait behind an unanswered one. */
  requestKeepAlive(): void {
    if (!this.#silenceTimer.isRunning && !this.failure) this.sendKeepAlive();
  }

  /** Postpones the next dial, as a closing server asks. */
  delayRedial(delay: number): void {
    this.#earliestDialTime = Math.max(this.#earliestDialTime, this.options.clock.getTime() + delay);
    // A shorter delay concerns only one node.
    if (delay > maxRedialInterval) this.#sweep.startedAt = this.#earliestDialTime;
    if (this.#redialTimer.isRunning) this.#scheduleDial();
  }

  /** A script cannot set ALPN, so a server that ends TLS itself sees the mark in time only as a subdomain. */
  setResumeMark({ text, isSubdomain }: Pick<ResumeMark, "text" | "isSubdomain">): void {
    this.#mayHaveLease = text !== "";
    // Any other text could name another host, which would get the token.
    const isLabel = dnsLabelPattern.test(text);
    this.#markQuery = isLabel ? `?${text}` : "";
    this.#markSubdomain = isLabel && isSubdomain ? `${text}.` : "";
  }

  /** Undoes `delayRedial`. */
  cancelRedialDelay(): void {
    this.#earliestDialTime = Math.min(this.#earliestDialTime, this.options.clock.getTime() + maxRedialInterval);
    this.#sweep.startedAt = Math.min(this.#sweep.startedAt, this.options.clock.getTime());
    if (this.#redialTimer.isRunning) this.#scheduleDial();
  }

  close(): void {
    this.options.transports?.delete(this);
    if (typeof removeEventListener === "function") removeEventListener("online", this.handleNetworkChange);
    this.#heartbeats.stop();
    this.#cancelDials();
    this.#abandonMove();
    this.#keepAliveTimer.stop();
    this.#silenceTimer.stop();
    this.#standby?.close();
    this.active?.close();
    this.active = this.#standby = undefined;
  }

  handleOpen(connection: Connection): void {
    if (connection === this.#move?.target) {
      this.#enqueueHello(connection, this.#move.token);
      this.#move.isResuming = this.listener.startMove?.(connection) ?? false;
      // The old node delays its delivery reports for each key that stays unacknowledged there.
      if (this.#move.isResuming) this.active?.flushAcknowledgement();
      else this.#abandonMove();
      return;
    }
    const dial = this.#findDial(connection);
    if (dial?.token === undefined) return;
    this.#endDial(dial);
    this.#cancelDials();
    // P6: the dial may have preceded a hint, which must not delay a resume.
    this.cancelRedialDelay();
    this.#needsEcho = this.options.clock.getTime() - dial.startedAt >= keepAliveInterval;
    if (this.active) this.#silence.observeReplacement(this.options.clock.getTime());
    this.#activeUrl = dial.nodeUrl;
    this.#handshakeDuration = this.options.clock.getTime() - dial.handshakeStartedAt;
    this.#enqueueHello(connection, dial.token);
    if (this.#standby) this.active?.close();
    else this.#standby = this.active;
    this.#activateConnection(connection);
    void Promise.resolve(this.listener.handleConnection(connection)).then(() => connection.flush());
  }

  #enqueueHello(connection: Connection, token: string): void {
    const isLinkSlow = this.#silence.isLinkSlow(this.options.clock.getTime());
    this.#expectsFragmentedRoster = !isLinkSlow && this.options.serverUrls.count > 1;
    const acceptsFragments = isLinkSlow || this.#expectsFragmentedRoster;
    connection.enqueue({
      case: "hello",
      value: {
        token,
        deviceId: this.options.deviceId,
        acceptsFragments,
        acceptsHeartbeats: true,
        enforcesStage: true,
        acceptsFragmentsWithHeartbeats: true,
      },
    });
  }

  #activateConnection(connection: Connection): void {
    this.active = connection;
    this.#helloSentAt = this.options.clock.getTime();
    this.#unreadAt = undefined;
    this.#silentSince = Infinity;
    this.#mayHaveLease = true;
    this.#silenceTimer.stop();
    this.#heartbeats.stop();
    this.#expectAnswer();
  }

  /**
   * Follows a MoveRequest. `active` stays in use until the server has accepted a resume on another node. A failure
   * before that changes nothing, and is not repeated. A server's only URL is dialled again: it may be a load balancer.
   */
  async startMove(): Promise<void> {
    if (this.#move || !this.active || this.failure) return;
    const { clock, serverUrls, socketConstructor } = this.options;
    const nodeUrl = serverUrls.getFirst([...serverUrls.listAliases(this.#activeUrl), this.#activeUrl]);
    // If this move fails, the next one selects another node.
    for (const url of [...serverUrls.listAliases(nodeUrl), nodeUrl]) serverUrls.avoid(url);
    const move: Move = {
      source: this.active,
      nodeUrl,
      expiresAt: clock.getTime() + moveTimeout,
      token: "",
      frames: [],
    };
    this.#move = move;
    try {
      move.token = await getToken(this.options);
      if (this.#move !== move) return;
      move.target = new Connection(socketConstructor, this.#getSocketUrl(this.#addMark(nodeUrl)), nodeUrl, clock, this);
      move.target.isMoveTarget = true;
    } catch {
      if (this.#move === move) this.#abandonMove();
    }
  }

  #abandonMove(): void {
    this.#move?.target?.close();
    this.#move = undefined;
  }

  /** Ends a move at once: on its target if that has the resume, and otherwise on the present connection. */
  finishMove(): void {
    const move = this.#move;
    if (!move?.target || !move.isResuming || move.source !== this.active || this.failure) {
      this.#abandonMove();
      return;
    }
    this.#move = undefined;
    this.active.close();
    this.#activeUrl = move.nodeUrl;
    this.#activateConnection(move.target);
    this.listener.finishMove?.(move.target);
    for (const held of move.frames) this.handleFrame(...held);
  }

  /** Holds `frame` back until the resume is accepted. */
  #handleTargetFrame(move: Move, ...held: Parameters<Transport["handleFrame"]>): void {
    const [, { messages }] = held;
    move.frames.push(held);
    for (const { body } of messages) {
      if (body.case === "snapshot" || (body.case === "reply" && body.value.result.case === "receipt"))
        this.finishMove();
      else if (body.case === "reply" || body.case === "error" || body.case === "membershipEnded") this.#abandonMove();
      if (this.#move !== move) return;
    }
  }

  handleFrame(connection: Connection, frame: ServerFrame, dates: FrameDates, size: number): void {
    if (connection === this.#move?.target) {
      this.#handleTargetFrame(this.#move, connection, frame, dates, size);
      return;
    }
    if (connection !== this.active) return;
    for (const { body } of frame.messages) {
      if (body.case !== "welcome") continue;
      this.options.serverUrls.recordWelcome(this.#activeUrl, body.value);
      connection.hasFragments = body.value.sendsFragments;
    }
    const observed = {
      size,
      writtenAt: dates.writtenAt,
      pace: getPace(frame),
      followsRoster: !this.#isRosterAwaited(),
    };
    this.#silence.observeFrame(this.options.clock.getTime(), observed);
    const requestedAt = this.#helloSentAt ?? (frame.isUnsolicited ? undefined : this.#unreadAt);
    this.#helloSentAt = undefined;
    if (frame.stamp) this.#congestion.recordFrame(requestedAt, dates.writtenAt, this.options.clock.getTime());
    if (connection.hasFragments) this.#silence.forgetTransferTime();
    const isStale = frame.stamp !== undefined && this.#silence.isFrameStale(this.options.clock.getTime(), observed);
    const leavesStall = this.#isStalled() && (frame.isUnsolicited || isStale);
    if (!frame.isUnsolicited && !leavesStall) this.#unreadAt = undefined;
    const remaining = leavesStall ? 0 : this.#getRemainingTimeout(dates);
    if (remaining > 0) this.#recordAnswer(frame.heartbeatIntervalMs);
    if (remaining < Infinity && (remaining > 0 || !this.failure)) this.#silenceTimer.start(Math.max(remaining, 0));
    this.#preconnectNextNode(dates);
    this.#verifyProbe();
    this.#statedRedialInterval = Math.min(frame.redialIntervalMs * millisecond, maxStatedRedialInterval);
    this.#hasRedialPhase = false;
    if (this.#needsEcho) this.sendKeepAlive();
    this.#needsEcho = false;
    this.listener.handleFrame(connection, frame, dates);
    if (remaining > 0) this.#clearFailure();
    // The server closes this connection once it has accepted a move's resume, usually before the target's roster arrives.
    const isClosing = ({ body }: ServerMessage) => body.case === "error" && body.value.code === ErrorCode.UNAVAILABLE;
    if (this.#move && frame.messages.some(isClosing)) this.finishMove();
  }

  /** A frame's own delay does not count against a keep-alive, since the answer may be behind it on a slow link. */
  #getRemainingTimeout({ writtenAt }: FrameDates): number {
    if (this.#unreadAt === undefined) return Infinity;
    const timeout = this.#silence.getTimeout(this.options.clock.getTime(), false);
    return timeout - Math.max(writtenAt - this.#unreadAt, 0);
  }

  handleHeartbeat(connection: Connection, intervalMs: number): void {
    if (connection !== this.active || this.#isStalled()) return;
    this.#recordAnswer(intervalMs);
    this.#clearFailure();
  }

  #recordSilence(): void {
    this.#silentSince = Math.min(this.#silentSince, this.options.clock.getTime());
    this.#avoidNode(this.#activeUrl);
  }

  #isStalled(): boolean {
    return this.options.clock.getTime() - this.#silentSince >= stallTimeout;
  }

  /** Ends the search for a better connection. */
  #recordAnswer(heartbeatIntervalMs: number): void {
    const move = this.#move;
    if (move && (move.source !== this.active || this.options.clock.getTime() >= move.expiresAt)) this.#abandonMove();
    this.#heartbeats.recordInput(heartbeatIntervalMs);
    this.options.serverUrls.prefer(this.#activeUrl);
    this.#history = [];
    this.#silentSince = Infinity;
    this.#silenceTimer.stop();
    this.#cancelDials();
    this.#standby?.close();
    this.#standby = undefined;
    this.#dialCount = this.#answeredDialCount = 0;
    this.#unprobedDialTimes.clear();
  }

  #clearFailure(): void {
    if (!this.failure) return;
    this.failure = undefined;
    this.listener.handleStatus();
  }

  handleFragment(connection: Connection): void {
    if (connection !== this.active || this.#isStalled()) return;
    this.#silentSince = Infinity;
    this.#silence.forgetTransferTime();
    this.#heartbeats.recordInput();
    this.#cancelDials();
    this.#startSilenceTimer();
  }

  handleLoss(connection: Connection, error: Error): void {
    const dial = this.#findDial(connection);
    if (dial) {
      this.#failDial(dial, error);
    } else if (connection === this.#move?.target) {
      this.#abandonMove();
    } else if (connection === this.#standby) {
      this.#standby = undefined;
    } else if (connection === this.active) {
      this.active = undefined;
      // P6, P8: the node may have ended.
      if (this.#helloSentAt === undefined) this.#congestion.reset();
      this.#abandonMove();
      this.#avoidNode(this.#activeUrl);
      this.#silenceTimer.stop();
      this.#heartbeats.stop();
      this.#handleFailure(error);
    }
  }

  /**
   * P8: without an HTTP/2 connection to a node, Firefox needs two connections in a row for a WebSocket. That is too
   * slow for a failover over a long round trip, so a request keeps one open to the node that it would dial next.
   */
  #preconnectNextNode({ writtenAt }: FrameDates): void {
    const { clock, isFirefox, probeServer, serverUrls } = this.options;
    const now = clock.getTime();
    if (!isFirefox || now - writtenAt < minDistantRoundTrip || now < this.#preconnectedAt + preconnectInterval) return;
    const ownUrls = [...serverUrls.listAliases(this.#activeUrl), this.#activeUrl];
    const nextUrl = serverUrls.getFirst(ownUrls);
    if (ownUrls.includes(nextUrl)) return;
    this.#preconnectedAt = now;
    const signal = AbortSignal.timeout(redialTimeout / millisecond);
    // A WebSocket has credentials, and Firefox pools the connections without them separately.
    probeServer?.(`${this.#addMark(nextUrl)}/healthz`, signal, "no-cors", "include").catch(() => undefined);
  }

  /** Probes a node that is known to run, once. A failure of later probes then means that the server is down. */
  #verifyProbe(): void {
    if (!this.options.isFirefox || this.#probeSupport !== "unknown") return;
    this.#probeSupport = "unverified";
    const signal = AbortSignal.timeout(redialTimeout / millisecond);
    this.options.probeServer?.(`${this.#activeUrl}/healthz${this.#markQuery}`, signal, "cors").then(
      () => (this.#probeSupport = "verified"),
      () => undefined,
    );
  }

  #expectAnswer(): void {
    this.#keepAliveTimer.start(keepAliveInterval);
    if (this.active && !this.#silenceTimer.isRunning) this.#startSilenceTimer();
  }

  #startSilenceTimer(): void {
    const expectsLargeFrame = this.#isRosterAwaited() && !this.#expectsFragmentedRoster;
    this.#silenceTimer.start(this.#silence.getTimeout(this.options.clock.getTime(), expectsLargeFrame));
  }

  #isRosterAwaited(): boolean {
    return this.listener.needsRoster && !this.active?.hasSnapshot;
  }

  #handleFailure(error: Error): void {
    this.failure = error;
    // P8: Firefox would queue the next WebSocket behind one that is still connecting.
    if (!this.#move?.isResuming) this.#abandonMove();
    if (this.#dials.size === 0) this.#scheduleDial();
    this.listener.handleStatus();
  }

  #scheduleDial(): void {
    const delay = Math.max(this.#earliestDialTime - this.options.clock.getTime(), Math.random() * 250 * millisecond);
    this.#startRedialTimer(delay);
  }

  /** `delay` is that of the regular schedule, which the sweep may shorten. */
  #startRedialTimer(delay: number): void {
    const sweepDelay = this.#findSweepDial().at - this.options.clock.getTime();
    this.#redialTimer.start(Math.min(delay, Math.max(sweepDelay, 0)));
  }

  #findSweepDial(): ReturnType<Sweep["findNextDial"]> {
    const { clock, serverUrls } = this.options;
    this.#sweep.resume(clock.getTime());
    // The regular schedule dials an only URL in time, and a joiner must spare an overloaded server.
    const isSpared = (url: string) =>
      !this.#mayHaveLease && (this.#queuedDuration > 0 || [...this.#dials].some(({ nodeUrl }) => nodeUrl === url));
    const urls = serverUrls.count === 1 ? [] : serverUrls.listUrls(this.#history);
    return this.#sweep.findNextDial(urls.filter((url) => !isSpared(url)));
  }

  #startNextDial(): void {
    const { clock, serverUrls } = this.options;
    const { url: sweepUrl, at: sweepAt } = this.#findSweepDial();
    const nodeUrl = sweepUrl && clock.getTime() >= sweepAt ? sweepUrl : serverUrls.getFirst(this.#history);
    const backoff = this.#congestion.getEarliestDialTime(nodeUrl) - clock.getTime();
    if (backoff > 0) {
      this.#redialTimer.start(backoff);
      return;
    }
    this.#congestion.recordDial(nodeUrl, clock.getTime());
    this.#avoidNode(nodeUrl);
    this.#sweep.recordDial(nodeUrl, clock.getTime());
    const hasUntriedUrl = !this.#history.includes(serverUrls.getFirst(this.#history));
    this.#earliestDialTime = clock.getTime() + (hasUntriedUrl ? 0 : ((1 + Math.random()) * maxRedialInterval) / 2);
    if (this.#mayHaveLease || this.#dialCount < Math.floor(serverUrls.count / 2))
      this.#startRedialTimer(overlapInterval);
    else this.#startRedialTimer(serverUrls.count > 1 ? failoverInterval : firstDialInterval);
    void this.#runDial(this.#dialCount++, nodeUrl, this.#addMark(nodeUrl));
  }

  /** Moves every known URL of a node to the back. `nodeUrl` is last, so that aliases alternate. */
  #avoidNode(nodeUrl: string): void {
    const urls = [...this.options.serverUrls.listAliases(nodeUrl), nodeUrl];
    for (const url of urls) this.options.serverUrls.avoid(url);
    this.#history = [...this.#history.filter((url) => !urls.includes(url)), ...urls];
  }

  #addMark(nodeUrl: string): string {
    return nodeUrl.replace("https://", `https://${this.#markSubdomain}`);
  }

  #getSocketUrl(serverUrl: string): string {
    return `${serverUrl.replace(/^http/, "ws")}/v1/device${this.#markQuery}`;
  }

  async #runDial(index: number, nodeUrl: string, serverUrl: string): Promise<void> {
    const { clock, socketConstructor, probeServer } = this.options;
    const dial: Dial = {
      index,
      nodeUrl,
      serverUrl,
      startedAt: clock.getTime(),
      abortController: new AbortController(),
      timeoutTimer: new Timer(clock, () =>
        this.#failDial(dial, new DialTimeoutError("the connection attempt timed out")),
      ),
      probe: "skipped",
      handshakeStartedAt: Infinity,
    };
    if (probeServer && !this.#cancelHungWebSockets(dial) && !this.#claimUnprobedDial(dial)) dial.probe = "pending";
    this.#dials.add(dial);
    this.#startDialTimeout(dial);
    try {
      if (dial.probe === "pending") {
        await this.#runProbe(dial);
        if (!this.#dials.has(dial)) return;
      } else if (probeServer && this.#dials.size > 1) {
        // Firefox queues this WebSocket behind a hung one to the same IP address, which the probe's answer cancels.
        this.#runProbe(dial).catch(() => undefined);
      }
      dial.token = await getToken(this.options);
      if (!this.#dials.has(dial)) return;
      dial.handshakeStartedAt = clock.getTime();
      dial.connection = new Connection(socketConstructor, this.#getSocketUrl(serverUrl), nodeUrl, clock, this);
    } catch (error) {
      if (!this.#dials.has(dial)) return;
      if (error instanceof SignedOutError) this.listener.handleSignOut(error);
      else this.#failDial(dial, convertToError(error));
    }
  }

  /**
   * Returns true, and cancels their WebSockets, if the earlier dials to the URL of `next` hang. P8: their probes may wait on
   * a pooled connection that a load balancer forwards to a lost node, whereas a WebSocket gets a new connection.
   */
  #cancelHungWebSockets(next: Dial): boolean {
    // A node that has closed the connection has closed the pooled ones too.
    if (this.#mayHaveLease && !this.active) return false;
    const earlier = [...this.#dials].filter(({ serverUrl }) => serverUrl === next.serverUrl);
    const timeout = this.#getHandshakeTimeout(next.index);
    const maySucceed = ({ probe, handshakeStartedAt }: Dial) =>
      probe === "answered" || (probe === "skipped" && next.startedAt - handshakeStartedAt <= timeout);
    if (this.#isLateDial(next) || earlier.length === 0 || earlier.some(maySucceed)) return false;
    for (const dial of earlier) if (dial.probe === "skipped") this.#cancelDial(dial);
    return true;
  }

  #isLateDial({ index }: Dial): boolean {
    return index >= replacingDialCount[this.active ? "afterSilence" : "withoutLease"];
  }

  /**
   * Returns whether `dial` skips its probe. P6: while the probes to a URL time out, one in each `maxHandshakeTimeout`
   * does. Those probes send no packet: they wait for pooled connections in TCP's backoff, which no abort closes.
   */
  #claimUnprobedDial(dial: Dial): boolean {
    const dueAt = this.#unprobedDialTimes.get(dial.serverUrl) ?? Infinity;
    if (dueAt === Infinity || !this.#isLateDial(dial)) {
      const { count } = this.options.serverUrls;
      // The sweep dials a server of more URLs more often.
      const scale = Math.ceil(count / maxUnprobedDialCount);
      const period = scale * unprobedDialPeriod[this.#probeSupport === "verified" ? "verified" : "unverified"];
      return dial.index % period < Math.min(count, maxUnprobedDialCount);
    }
    if (dial.startedAt < dueAt) return false;
    this.#unprobedDialTimes.set(dial.serverUrl, dial.startedAt + maxHandshakeTimeout);
    return true;
  }

  #scheduleUnprobedDial(nodeUrl: string): void {
    const dueAt = this.options.clock.getTime() + redialTimeout;
    this.#unprobedDialTimes.set(nodeUrl, Math.min(dueAt, this.#unprobedDialTimes.get(nodeUrl) ?? Infinity));
  }

  /** Returns how long a WebSocket may connect before the dial with `index` replaces it. A script sees no progress. */
  #getHandshakeTimeout(index: number): number {
    if (!this.active) return maxUnqueuedDialDuration;
    // Heartbeats show that the URL has several nodes, and its load balancer may have selected the lost one again.
    if (index === 1 && this.#heartbeats.interval > 0) return this.#handshakeDuration + handshakeMargin;
    if (index >= failoverDialCount) return maxHandshakeTimeout;
    return Math.min(this.#estimateHandshakeDuration(), maxHandshakeTimeout);
  }

  #estimateHandshakeDuration(): number {
    return Math.max(this.#handshakeDuration + handshakeMargin, minHandshakeTimeout);
  }

  async #runProbe(dial: Dial): Promise<void> {
    try {
      await this.options.probeServer?.(
        `${dial.serverUrl}/healthz${this.#markQuery}`,
        dial.abortController.signal,
        "cors",
      );
    } catch {
      // The message of the cause can contain the resume mark.
      throw new Error(`${dial.nodeUrl} is unreachable`);
    } finally {
      if (this.#dials.has(dial) && this.#unprobedDialTimes.has(dial.serverUrl)) {
        this.#unprobedDialTimes.set(dial.serverUrl, Infinity);
      }
    }
    if (this.#dials.has(dial)) this.#handleProbeAnswer(dial);
  }

  /**
   * Keeps one dial, because a browser connects one WebSocket at a time. An earlier WebSocket to the same name stays
   * if its own probe or the next one was answered. Otherwise the server has just returned, and it may have been dropped.
   * One that has hung for `maxUnqueuedDialDuration` never stays, because a load balancer may have sent it to another node.
   */
  #handleProbeAnswer(answered: Dial): void {
    const isReachable = ({ serverUrl, probe, index, startedAt }: Dial) =>
      serverUrl === answered.serverUrl &&
      answered.startedAt - startedAt <= maxUnqueuedDialDuration &&
      (probe === "answered" || (probe === "skipped" && index === answered.index - this.options.serverUrls.count));
    const kept = [...this.#dials].find(isReachable) ?? answered;
    kept.probe = "answered";
    if (kept === answered) this.#startDialTimeout(kept);
    if (kept.serverUrl === this.#addMark(kept.nodeUrl)) this.#redialTimer.stop();
    for (const dial of this.#dials) if (dial !== kept) this.#cancelDial(dial);
  }

  #startDialTimeout(dial: Dial): void {
    // A throttled WebSocket must outlast the start of the next one, and have time for its handshake.
    const mayBeThrottled = dial.probe !== "pending" && this.#isLateDial(dial) && this.#unprobedDialTimes.size > 0;
    let timeout = mayBeThrottled ? maxThrottlingDelay + maxHandshakeTimeout : redialTimeout;
    // P6: Firefox can give this WebSocket a connection attempt from the outage, which is in TCP's backoff.
    if (mayBeThrottled && dial.probe === "answered") {
      const handshakeTimeout = ++this.#answeredDialCount * this.#estimateHandshakeDuration();
      timeout = Math.min(timeout, (this.options.isFirefox ? 0 : maxThrottlingDelay) + handshakeTimeout);
    }
    dial.timeoutTimer.start(this.#mayHaveLease ? timeout : firstDialTimeout);
  }

  #findDial(connection: Connection): Dial | undefined {
    return [...this.#dials].find((dial) => dial.connection === connection);
  }

  #failDial(dial: Dial, error: Error): void {
    this.#cancelDial(dial);
    // P6: a resolver or a Content-Security-Policy may block the subdomain.
    if (dial.serverUrl !== dial.nodeUrl) void this.#runDial(dial.index, dial.nodeUrl, dial.nodeUrl);
    else {
      this.#spreadRedial(dial);
      if (!(error instanceof DialTimeoutError)) this.#backOffFirstDial(dial);
      else if (dial.probe === "pending") this.#scheduleUnprobedDial(dial.nodeUrl);
      this.#handleFailure(error);
    }
  }

  /** Keeps the devices of a restarting server evenly spread. A browser shows a refusal only as a quick failure. */
  #spreadRedial(failed: Dial): void {
    const { clock, serverUrls } = this.options;
    if (clock.getTime() - failed.startedAt >= overlapInterval) return;
    this.#congestion.reset();
    if (serverUrls.count > 1) return;
    const delay = this.#statedRedialInterval * (this.#hasRedialPhase ? 1 : Math.random());
    this.#earliestDialTime = Math.max(this.#earliestDialTime, failed.startedAt + delay);
    this.#hasRedialPhase = true;
  }

  /**
   * An overloaded server pays for each accept, so joiners dial less often the longer they have waited. P5: a timeout
   * or late failures at a single time are no evidence of an overload, since an outage causes them too.
   */
  #backOffFirstDial(failed: Dial): void {
    const now = this.options.clock.getTime();
    const duration = now - failed.startedAt;
    if (this.#mayHaveLease || duration <= maxUnqueuedDialDuration) return;
    if (this.#queuedDuration === 0) this.#firstQueuedDialEndedAt = now;
    const isRepeated = now - this.#firstQueuedDialEndedAt > maxRedialInterval;
    this.#queuedDuration += duration;
    if (isRepeated) this.delayRedial(Math.random() * Math.min(2 * this.#queuedDuration, maxFirstDialBackoff));
  }

  #cancelDials(): void {
    this.#sweep.pause(this.options.clock.getTime());
    this.#redialTimer.stop();
    for (const dial of this.#dials) this.#cancelDial(dial);
  }

  #cancelDial(dial: Dial): void {
    dial.connection?.close();
    this.#endDial(dial);
  }

  #endDial(dial: Dial): void {
    dial.timeoutTimer.stop();
    dial.abortController.abort();
    this.#dials.delete(dial);
  }
}

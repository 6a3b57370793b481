import { PeerPath, type PeerStatus } from "@rollcall/client";
import type { AdminClient } from "./admin-client.js";

const checkIntervalMs = 10_000;
const maxResultAgeMs = 60_000;
/** The server gives up on a peer after 8 s. */
const callOptions = { timeoutMs: 12_000 };
/** Leaves the polls some of a browser's six HTTP/1.1 connections. */
const maxConcurrentCheckCount = 3;

export interface Reachability {
  /** The first step of the diagnosis that failed, if any. */
  readonly failedStep: { readonly name: string; readonly detail: string } | undefined;
}

interface Check {
  startedAtMs: number;
  isRunning: boolean;
  result?: Reachability & { readonly checkedAtMs: number };
}

/** A server has no link to an idle peer, and so knows nothing of it. This has the server dial each one in turn. */
export class IdlePeerMonitor {
  #checks = new Map<string, Check>();

  constructor(private readonly admin: AdminClient) {}

  /** Returns undefined unless the peer has had a recent check. */
  getReachability(serverName: string): Reachability | undefined {
    const result = this.#checks.get(serverName)?.result;
    return result && Date.now() - result.checkedAtMs < maxResultAgeMs ? result : undefined;
  }

  setPeers(peers: PeerStatus[]): void {
    const names = peers.filter((peer) => peer.path === PeerPath.IDLE).map((peer) => peer.serverName);
    this.#checks = new Map(names.map((name) => [name, this.#checks.get(name) ?? { startedAtMs: 0, isRunning: false }]));
    this.#startDueChecks();
  }

  #startDueChecks(): void {
    const waiting = [...this.#checks].filter(([, check]) => !check.isRunning);
    const freeCount = maxConcurrentCheckCount - (this.#checks.size - waiting.length);
    const due = waiting
      .filter(([, check]) => Date.now() - check.startedAtMs >= checkIntervalMs)
      .sort(([, left], [, right]) => left.startedAtMs - right.startedAtMs);
    for (const [serverName, check] of due.slice(0, freeCount)) void this.#runCheck(serverName, check);
  }

  async #runCheck(serverName: string, check: Check): Promise<void> {
    check.startedAtMs = Date.now();
    check.isRunning = true;
    // A failed request says nothing about the peer, and the status poll reports its cause.
    const response = await this.admin.service.diagnosePeer({ serverName }, callOptions).catch(() => undefined);
    check.isRunning = false;
    check.result = response && { failedStep: response.steps.find((step) => !step.hasPassed), checkedAtMs: Date.now() };
    if (response && !document.hidden) this.#startDueChecks();
  }
}

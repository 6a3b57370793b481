import { type CallStatus, type MirrorStatus, type NodeStatus, PeerPath, type PeerStatus } from "@rollcall/client";
import { createElement, formatCount, getElement, setBadge, setChildren, type Status } from "../dom.js";
import type { IdlePeerMonitor, Reachability } from "./idle-peers.js";

/** After this long without a renewal, a peer's members get no new keys. */
const staleRenewalAgeMs = 6_000;

type Cell = (Node | string)[];

/** A server that is not ready may list nothing, whatever it has. */
const unknownText = "Unknown while the server is not ready.";

const rowElementsByTable = new Map<string, Map<string, HTMLElement>>();

export function renderPeers(peers: PeerStatus[], idlePeers: IdlePeerMonitor, isReady: boolean): void {
  const emptyText = isReady ? "The directory lists no other server." : unknownText;
  renderTable("peers", peers, (peer) => peer.serverName, emptyText, {
    Server: (peer) => [peer.serverName],
    Path: (peer) => describePath(peer, idlePeers.getReachability(peer.serverName)),
    "Round trip": (peer) => [isConnected(peer) ? formatDuration(peer.roundTripMs) : "–"],
    "Renewal age": ({ renewalAgeMs }) => {
      if (renewalAgeMs === undefined) return ["–"];
      const label = formatDuration(renewalAgeMs);
      return [renewalAgeMs > staleRenewalAgeMs ? createBadge({ severity: "error", label: `${label}, stale` }) : label];
    },
    "Shared rooms in use": (peer) => [peer.sharedRoomCount.toLocaleString("en")],
  });
}

export function renderMirrors(mirrors: MirrorStatus[], isReady: boolean): void {
  renderTable(
    "mirrors",
    mirrors,
    (mirror) => mirror.serverName,
    isReady ? "No mirror: this server's events may exist on one disk only." : unknownText,
    {
      Server: (mirror) => [mirror.serverName],
      Link: (mirror) => [
        createBadge(
          mirror.isConnected ? { severity: "success", label: "Connected" } : { severity: "error", label: "Down" },
        ),
      ],
      Lag: (mirror) => [formatCount(mirror.lagRecordCount, "record")],
    },
  );
}

export function renderNodes(nodes: NodeStatus[], isReady: boolean): void {
  const hasLeader = nodes.some((node) => node.isLeader);
  renderTable("nodes", nodes, (node) => node.address, isReady ? "This server has one node." : unknownText, {
    Node: (node) => [node.address],
    Role: (node) => [createBadge(describeRole(node)), createDetail(node.problem)],
    Lag: (node) => [hasLeader && node.isReachable ? formatCount(node.lagEntryCount, "commit") : "–"],
    Version: (node) => [node.version],
  });
}

function describeRole(node: NodeStatus): Status {
  if (!node.isReachable) return { severity: "error", label: "Unreachable" };
  if (node.servesOnlyDevices) return { severity: node.problem ? "warning" : "success", label: "Devices only" };
  if (!node.isVoter) return { severity: "warning", label: "Joining" };
  return { severity: node.problem ? "warning" : "success", label: node.isLeader ? "Leader" : "Follower" };
}

export function renderCalls(calls: CallStatus[]): void {
  renderTable("calls", calls, (call) => call.roomId, "No call has members.", {
    Room: (call) => [createElement("bdi", "", call.name || "Unnamed room"), createDetail(call.roomId)],
    Members: (call) => [call.memberCount.toLocaleString("en")],
    "On this server": (call) => [call.localMemberCount.toLocaleString("en")],
    Roster: describeAgreement,
  });
}

export function isConnected(peer: PeerStatus): boolean {
  return peer.path === PeerPath.DIRECT || peer.path === PeerPath.RELAYED;
}

function describePath(peer: PeerStatus, reachability: Reachability | undefined): Cell {
  switch (peer.path) {
    case PeerPath.DIRECT:
      return [createBadge({ severity: "success", label: "Direct" })];
    case PeerPath.RELAYED:
      return [createBadge({ severity: "warning", label: `Relayed by ${peer.relayName}` })];
    case PeerPath.DOWN:
      return [createBadge({ severity: "error", label: "Down" }), createDetail(peer.lastError)];
    default:
      return describeIdlePath(reachability);
  }
}

function describeIdlePath(reachability: Reachability | undefined): Cell {
  if (!reachability) return [createBadge({ severity: "neutral", label: "Idle, not checked" })];
  const { failedStep } = reachability;
  if (!failedStep) return [createBadge({ severity: "success", label: "Idle, reachable" })];
  // The directory keeps a revoked server, and nobody dials it.
  const status: Status =
    failedStep.name === "directory entry"
      ? { severity: "neutral", label: "Revoked" }
      : { severity: "error", label: "Idle, unreachable" };
  return [createBadge(status), createDetail(failedStep.detail)];
}

function describeAgreement({ digests }: CallStatus): Cell {
  const answers = digests.filter((digest) => digest.hasAnswered);
  if (new Set(answers.map((answer) => answer.digest.join())).size > 1) {
    const counts = answers.map((answer) => `${answer.serverName}: ${formatCount(answer.memberCount, "member")}`);
    return [createBadge({ severity: "error", label: "Differs" }), createDetail(counts.join(", "))];
  }
  const silentNames = digests.filter((digest) => !digest.hasAnswered).map((digest) => digest.serverName);
  if (silentNames.length > 0) {
    return [
      createBadge({ severity: "warning", label: "Unknown" }),
      createDetail(`No answer from ${silentNames.join(", ")}`),
    ];
  }
  if (answers.length < 2) return [createBadge({ severity: "neutral", label: "One server" })];
  return [createBadge({ severity: "success", label: `Agrees on ${answers.length} servers` })];
}

function formatDuration(durationMs: number): string {
  if (durationMs >= 1_000) return `${(durationMs / 1_000).toFixed(1)} s`;
  return `${durationMs.toFixed(durationMs < 10 ? 1 : 0)} ms`;
}

function createBadge(status: Status): HTMLElement {
  return setBadge(createElement("span"), status);
}

function createDetail(text: string): HTMLElement {
  return createElement("small", "detail", text);
}

/** Replaces only the cells that have changed, so the text that the operator is selecting stays selected. */
function renderTable<Row>(
  id: string,
  rows: Row[],
  getKey: (row: Row) => string,
  emptyText: string,
  columns: Record<string, (row: Row) => Cell>,
): void {
  const table = getElement(id, HTMLTableElement);
  if (rows.length === 0) {
    table.replaceChildren(createElement("caption", "empty", emptyText));
    return;
  }
  if (!table.tHead) {
    const headings = Object.keys(columns).map((heading) => createElement("th", "", heading));
    table.replaceChildren(createElement("thead", "", createElement("tr", "", ...headings)));
  }
  const rowElements = new Map<string, HTMLElement>();
  for (const row of rows) {
    const element = rowElementsByTable.get(id)?.get(getKey(row)) ?? createElement("tr");
    const cells = Object.entries(columns).map(([heading, createCell], index) => {
      const cell = createElement("td", "", createElement("div", "", ...createCell(row)));
      cell.dataset.heading = heading; // The narrow layout shows it beside the value.
      const previous = element.children[index];
      return previous?.isEqualNode(cell) ? previous : cell;
    });
    setChildren(element, cells);
    rowElements.set(getKey(row), element);
  }
  rowElementsByTable.set(id, rowElements);
  setChildren(table.tBodies[0] ?? table.createTBody(), [...rowElements.values()]);
}

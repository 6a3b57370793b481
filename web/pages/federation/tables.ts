import { type CallStatus, type MirrorStatus, type NodeStatus, PeerPath, type PeerStatus } from "@rollcall/client";
import { createElement, formatCount, getElement, setBadge, type Status } from "../dom.js";

/** After this long without a renewal, a peer's members get no new keys. */
const staleRenewalAgeMs = 6_000;

type Cell = (Node | string)[];

export function renderPeers(peers: PeerStatus[]): void {
  renderTable("peers", peers, "The directory lists no other server.", {
    Server: (peer) => [peer.serverName],
    Path: (peer) => [createBadge(describePath(peer)), createDetail(peer.path === PeerPath.DOWN ? peer.lastError : "")],
    "Round trip": (peer) => [isConnected(peer) ? formatDuration(peer.roundTripMs) : "–"],
    "Renewal age": ({ renewalAgeMs }) => {
      if (renewalAgeMs === undefined) return ["–"];
      const label = formatDuration(renewalAgeMs);
      return [renewalAgeMs > staleRenewalAgeMs ? createBadge({ severity: "error", label: `${label}, stale` }) : label];
    },
    "Shared rooms": (peer) => [peer.sharedRoomCount.toLocaleString("en")],
  });
}

export function renderMirrors(mirrors: MirrorStatus[]): void {
  renderTable("mirrors", mirrors, "No mirror: this server's events may exist on one disk only.", {
    Server: (mirror) => [mirror.serverName],
    Link: (mirror) => [
      createBadge(
        mirror.isConnected ? { severity: "success", label: "Connected" } : { severity: "error", label: "Down" },
      ),
    ],
    Lag: (mirror) => [formatCount(mirror.lagRecordCount, "record")],
  });
}

export function renderNodes(nodes: NodeStatus[]): void {
  renderTable("nodes", nodes, "This server has one node.", {
    Node: (node) => [node.address],
    Role: (node) => [createBadge(describeRole(node))],
    Lag: (node) => [formatCount(node.lagEntryCount, "commit")],
    Version: (node) => [node.version],
  });
}

function describeRole(node: NodeStatus): Status {
  if (!node.isReachable) return { severity: "error", label: "Unreachable" };
  if (!node.isVoter) return { severity: "warning", label: "Joining" };
  return { severity: "success", label: node.isLeader ? "Leader" : "Follower" };
}

export function renderCalls(calls: CallStatus[]): void {
  renderTable("calls", calls, "No call has members.", {
    Room: (call) => [createElement("bdi", "", call.name || "Unnamed room"), createDetail(call.roomId)],
    Members: (call) => [call.memberCount.toLocaleString("en")],
    "On this server": (call) => [call.localMemberCount.toLocaleString("en")],
    Roster: describeAgreement,
  });
}

export function isConnected(peer: PeerStatus): boolean {
  return peer.path === PeerPath.DIRECT || peer.path === PeerPath.RELAYED;
}

function describePath(peer: PeerStatus): Status {
  switch (peer.path) {
    case PeerPath.DIRECT:
      return { severity: "success", label: "Direct" };
    case PeerPath.RELAYED:
      return { severity: "warning", label: `Relayed by ${peer.relayName}` };
    case PeerPath.DOWN:
      return { severity: "error", label: "Down" };
    default:
      return { severity: "neutral", label: "Idle" };
  }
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

function renderTable<Row>(
  id: string,
  rows: Row[],
  emptyText: string,
  columns: Record<string, (row: Row) => Cell>,
): void {
  const table = getElement(id, HTMLTableElement);
  // Replacing the cells would discard the text that the operator is selecting.
  const selection = getSelection();
  if (selection?.isCollapsed === false && table.contains(selection.anchorNode)) return;
  if (rows.length === 0) {
    table.replaceChildren(createElement("caption", "empty", emptyText));
    return;
  }
  const createRow = (row: Row) =>
    Object.entries(columns).map(([heading, createCell]) => {
      const cell = createElement("td", "", createElement("div", "", ...createCell(row)));
      cell.dataset.heading = heading; // The narrow layout shows it beside the value.
      return cell;
    });
  const headings = Object.keys(columns).map((heading) => createElement("th", "", heading));
  table.replaceChildren(
    createElement("thead", "", createElement("tr", "", ...headings)),
    createElement("tbody", "", ...rows.map((row) => createElement("tr", "", ...createRow(row)))),
  );
}

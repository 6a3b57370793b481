// The federation view: one server's peers, mirrors and calls, polled with the admin token.

import { Code, ConnectError } from "@connectrpc/connect";
import { type GetStatusResponse, HealthLevel } from "../../src/generated/rollcall/v1/admin_service_pb.js";
import { getElement, setBadge, setText, setVisible } from "../dom.js";
import { isWellFormedToken, saveLinkParameters, takeLinkParameters } from "../link.js";
import { AdminClient } from "./admin-client.js";
import { IdlePeerMonitor } from "./idle-peers.js";
import { pollSection } from "./poller.js";
import { isConnected, renderCalls, renderMirrors, renderNodes, renderPeers } from "./tables.js";

const callOptions = { timeoutMs: 5_000 };
const listedCallCount = 50;
const readiness = getElement("readiness", HTMLElement);

async function refreshStatus(admin: AdminClient, idlePeers: IdlePeerMonitor): Promise<void> {
  const status = await admin.service.getStatus({}, callOptions);
  admin.setNodeUrls(status.nodeUrls);
  setText("server-summary", `${status.serverName} · version ${status.version}`);
  renderHealth(status);
  // A server that is not ready may report 0 for a count that it does not know.
  const formatTotal = (count: number, text = count.toLocaleString("en")) => (status.isReady || count > 0 ? text : "–");
  setText("device-count", formatTotal(status.deviceCount));
  setText("call-count", formatTotal(status.callCount));
  setText(
    "peer-count",
    formatTotal(status.peers.length, `${status.peers.filter(isConnected).length} of ${status.peers.length}`),
  );
  setText("directory-version", status.directoryVersion.toString());
  idlePeers.setPeers(status.peers);
  renderPeers(status.peers, idlePeers, status.isReady);
  renderNodes(status.nodes, status.isReady);
  renderMirrors(status.mirrors, status.isReady);
  setVisible("dashboard", true);
}

function renderHealth({ isReady, unreadyReason, checks }: GetStatusResponse): void {
  const describeChecks = (level: HealthLevel, verb: string) =>
    checks.filter((check) => check.level === level).map(({ name, detail }) => `The check ${name} ${verb}: ${detail}`);
  const failures = describeChecks(HealthLevel.FAILED, "failed");
  setText("notice", (isReady ? failures : [`The server is not ready: ${unreadyReason}`, ...failures]).join("\n"));
  setText("warnings", describeChecks(HealthLevel.WARNING, "warns").join("\n"));
  if (!isReady) setBadge(readiness, { severity: "warning", label: "Not ready" });
  else if (failures.length > 0) setBadge(readiness, { severity: "error", label: "Check failed" });
  else setBadge(readiness, { severity: "success", label: "Ready" });
}

async function refreshCalls(admin: AdminClient): Promise<void> {
  const { calls } = await admin.service.listCalls({ limit: listedCallCount, compare: true }, callOptions);
  setText("call-summary", calls.length === listedCallCount ? `The largest ${listedCallCount}` : "");
  renderCalls(calls);
}

/** Polls until the server refuses the token. */
function signIn(token: string): void {
  if (!isWellFormedToken(token)) {
    showSignIn("An admin token has only printable ASCII characters, and no spaces. Copy it again.");
    return;
  }
  setVisible("sign-in", false);
  saveLinkParameters(new URLSearchParams({ token }));
  const admin = new AdminClient(token);
  const idlePeers = new IdlePeerMonitor(admin);
  const signOut = new AbortController();
  void pollSection({
    sectionId: "status",
    signal: signOut.signal,
    refresh: () => refreshStatus(admin, idlePeers),
    onError: (error) => {
      if ([Code.Unauthenticated, Code.PermissionDenied].includes(ConnectError.from(error).code)) {
        signOut.abort();
        saveLinkParameters(new URLSearchParams());
        showSignIn("The server refused the token. Enter the admin token of this server.");
      } else {
        setBadge(readiness, { severity: "error", label: "No answer" });
      }
    },
  });
  void pollSection({ sectionId: "active-calls", signal: signOut.signal, refresh: () => refreshCalls(admin) });
}

function showSignIn(notice: string): void {
  setText("notice", notice);
  setText("status-staleness", "");
  setBadge(readiness, { severity: "neutral", label: "Signed out" });
  setVisible("dashboard", false);
  setVisible("sign-in", true);
}

getElement("sign-in", HTMLFormElement).addEventListener("submit", (event) => {
  event.preventDefault();
  signIn(getElement("token", HTMLInputElement).value.trim());
});

const linkToken = takeLinkParameters().get("token");
if (!isSecureContext) setText("notice", "This page sends the admin token only over HTTPS. Open it with https://.");
else if (linkToken) signIn(linkToken);
else showSignIn("");

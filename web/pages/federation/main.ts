// The federation view: one server's peers, mirrors and calls, polled with the admin token.

import { Code, ConnectError } from "@connectrpc/connect";
import { createServices, type Services } from "@rollcall/client";
import { formatError, getElement, setBadge, setText, setVisible, takeLinkParameters } from "../dom.js";
import { isConnected, renderCalls, renderMirrors, renderNodes, renderPeers } from "./tables.js";

const pollIntervalMs = 2_000;
const callOptions = { timeoutMs: 5_000 };
const listedCallCount = 50;
const readiness = getElement("readiness", HTMLElement);

async function refreshDashboard({ admin }: Services): Promise<void> {
  const status = await admin.getStatus({}, callOptions);
  setText("server-summary", `${status.serverName} · version ${status.version}`);
  setBadge(
    readiness,
    status.isReady ? { severity: "success", label: "Ready" } : { severity: "warning", label: "Not ready" },
  );
  setText("device-count", status.deviceCount.toLocaleString("en"));
  setText("call-count", status.callCount.toLocaleString("en"));
  setText("peer-count", `${status.peers.filter(isConnected).length} of ${status.peers.length}`);
  setText("directory-version", status.directoryVersion.toString());
  renderNodes(status.nodes);
  renderPeers(status.peers);
  renderMirrors(status.mirrors);
  showNotice(status.isReady ? "" : `The server is not ready: ${status.unreadyReason}`);
  setVisible("dashboard", true);
  if (!status.isReady) return;
  const { calls } = await admin.listCalls({ limit: listedCallCount, compare: true }, callOptions);
  setText("call-summary", status.callCount > listedCallCount ? `The largest ${listedCallCount}` : "");
  renderCalls(calls);
}

/** Polls until the server refuses the token. */
async function pollServer(token: string): Promise<void> {
  setVisible("sign-in", false);
  const services = createServices({ serverUrl: location.origin, token });
  for (;;) {
    try {
      if (!document.hidden) await refreshDashboard(services);
    } catch (error) {
      if ([Code.Unauthenticated, Code.PermissionDenied].includes(ConnectError.from(error).code)) {
        showSignIn(`The server refused the token: ${formatError(error)}`);
        return;
      }
      setBadge(readiness, { severity: "error", label: "No answer" });
      showNotice(`The figures are out of date, because the last request failed: ${formatError(error)}`);
    }
    await new Promise((resolve) => setTimeout(resolve, pollIntervalMs));
  }
}

function showSignIn(notice: string): void {
  showNotice(notice);
  setBadge(readiness, { severity: "neutral", label: "Signed out" });
  setVisible("dashboard", false);
  setVisible("sign-in", true);
}

function showNotice(text: string): void {
  setText("notice", text);
  setVisible("notice", text !== "");
}

function signIn(token: string): void {
  // Other characters cannot be sent in an HTTP header.
  if (!/^[!-~]+$/.test(token)) {
    showSignIn("An admin token has only printable ASCII characters, and no spaces.");
    return;
  }
  pollServer(token).catch((error: unknown) => showSignIn(formatError(error)));
}

getElement("sign-in", HTMLFormElement).addEventListener("submit", (event) => {
  event.preventDefault();
  signIn(getElement("token", HTMLInputElement).value.trim());
});

const linkToken = takeLinkParameters().get("token");
if (linkToken) signIn(linkToken);
else showSignIn("");

import { Client, createServices, type Services } from "@rollcall/client";
import { getServerUrl } from "../../link.js";

/** A server can gain nodes while the page is open. */
const refreshIntervalMs = 300_000;

/** Returns services that move to another node of the server when theirs is lost, and the Client that knows those nodes. */
export function createFailoverServices(token: string): { services: Services; client: Client } {
  const server = { serverUrl: getServerUrl(), token };
  const [services, client] = [createServices(server), new Client({ ...server, deviceId: "room-list" })];
  // Only a device connection gets the list of nodes. The watch of the rooms reports a failure.
  const refreshNodes = async () => {
    const lobby = client.connect();
    await lobby.waitConnected().catch(() => undefined);
    lobby.close();
    Object.assign(services, createServices({ ...client.getServerUrls(), token }));
    setTimeout(() => void refreshNodes(), refreshIntervalMs);
  };
  void refreshNodes();
  return { services, client };
}

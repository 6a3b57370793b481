import { type Client, createClient, type Interceptor } from "@connectrpc/connect";
import { createConnectTransport } from "@connectrpc/connect-web";
import { AdminService } from "./generated/rollcall/v1/admin_service_pb.js";
import { RoomService } from "./generated/rollcall/v1/room_service_pb.js";

export interface ServerOptions {
  /** The home server, such as "https://rollcall.example.org". "http" is accepted for a loopback host only. */
  readonly serverUrl: string;
  /** The access token, or a function that is called for each connection attempt and each RPC. */
  readonly token: string | (() => string | Promise<string>);
}

/** The Connect clients of one server. `rooms` needs a user's token, and `admin` the admin token. */
export interface Services {
  readonly rooms: Client<typeof RoomService>;
  readonly admin: Client<typeof AdminService>;
}

export function createServices(options: ServerOptions): Services {
  const addToken: Interceptor = (next) => async (request) => {
    request.header.set("Authorization", `Bearer ${await getToken(options)}`);
    return next(request);
  };
  const baseUrl = parseServerUrl(options.serverUrl);
  const transport = createConnectTransport({ baseUrl, useBinaryFormat: true, interceptors: [addToken] });
  return { rooms: createClient(RoomService, transport), admin: createClient(AdminService, transport) };
}

export async function getToken({ token }: ServerOptions): Promise<string> {
  return typeof token === "string" ? token : token();
}

/** Returns `serverUrl` without a final slash. It refuses a URL that would send the token in plain text. */
export function parseServerUrl(serverUrl: string): string {
  const url = URL.canParse(serverUrl) ? new URL(serverUrl) : undefined;
  const isLoopback = /^(localhost|127(\.\d+){3}|\[::1\])$/.test(url?.hostname ?? "");
  if (url?.protocol !== "https:" && !(url?.protocol === "http:" && isLoopback)) {
    throw new TypeError(`serverUrl is ${JSON.stringify(serverUrl)}, expected https, or http with a loopback host`);
  }
  return url.origin + url.pathname.replace(/\/+$/, "");
}

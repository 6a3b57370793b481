import { type Client, Code, ConnectError, createClient, type Interceptor } from "@connectrpc/connect";
import { createConnectTransport } from "@connectrpc/connect-web";
import { AdminService } from "./generated/rollcall/v1/admin_service_pb.js";
import { RoomService } from "./generated/rollcall/v1/room_service_pb.js";
import { ServerUrls } from "./server-urls.js";

export interface ServerOptions {
  /** The home server, such as "https://rollcall.example.org", with any path prefix. "http" is for loopback only. */
  readonly serverUrl: string;
  /** Other nodes of the same server. A server also sends its own list to each connection. */
  readonly fallbackUrls?: readonly string[];
  /**
   * The access token, or a function that is called for each connection attempt and each RPC. A failure of the
   * function is retried, unless it is a SignedOutError.
   */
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
  const urls = new ServerUrls(options.serverUrl, options.fallbackUrls);
  const baseUrl = urls.getFirst();
  // `fetch` does not say whether a failed request was sent, so only the next one goes to another URL.
  const selectUrl: Interceptor = (next) => async (request) => {
    const serverUrl = urls.getFirst();
    try {
      return await next({ ...request, url: serverUrl + request.url.slice(baseUrl.length) });
    } catch (error) {
      if (!(error instanceof ConnectError) || error.code === Code.Unavailable) urls.avoid(serverUrl);
      throw error;
    }
  };
  const transport = createConnectTransport({ baseUrl, useBinaryFormat: true, interceptors: [addToken, selectUrl] });
  return { rooms: createClient(RoomService, transport), admin: createClient(AdminService, transport) };
}

export async function getToken({ token }: Pick<ServerOptions, "token">): Promise<string> {
  return typeof token === "string" ? token : token();
}

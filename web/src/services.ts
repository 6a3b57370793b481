import { type Client, createClient, type Interceptor } from "@connectrpc/connect";
import { createConnectTransport } from "@connectrpc/connect-web";
import { createFailoverFetch, placeholderUrl } from "./failover-fetch.js";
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
  const transport = createConnectTransport({
    baseUrl: placeholderUrl,
    useBinaryFormat: true,
    interceptors: [addToken],
    fetch: createFailoverFetch(urls),
  });
  return { rooms: createClient(RoomService, transport), admin: createClient(AdminService, transport) };
}

export async function getToken({ token }: Pick<ServerOptions, "token">): Promise<string> {
  return typeof token === "string" ? token : token();
}

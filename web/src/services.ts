import {
  create,
  type DescMessage,
  type DescService,
  fromBinary,
  type MessageInitShape,
  toBinary,
} from "@bufbuild/protobuf";
import {
  Code,
  ConnectError,
  type CallOptions,
  type Client,
  createClient,
  type Interceptor,
  type Transport,
} from "@connectrpc/connect";
import { createConnectTransport } from "@connectrpc/connect-web";
import { SignedOutError } from "./errors.js";
import { createFailoverFetch, placeholderUrl } from "./failover-fetch.js";
import { AdminService } from "./generated/rollcall/v1/admin_service_pb.js";
import { GuestService } from "./generated/rollcall/v1/guest_service_pb.js";
import { EventService } from "./generated/rollcall/v1/event_service_pb.js";
import { MyRoomsService } from "./generated/rollcall/v1/my_rooms_service_pb.js";
import { RoomService } from "./generated/rollcall/v1/room_service_pb.js";
import { SfuService } from "./generated/rollcall/v1/sfu_service_pb.js";
import { StageService } from "./generated/rollcall/v1/stage_service_pb.js";
import { createReleaseCheck } from "./release-check.js";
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

/** The Connect clients of one server. `admin` needs the admin token, `events` that or the events token, and the others a user's token. */
export interface Services {
  readonly rooms: Client<typeof RoomService>;
  readonly sfu: Client<typeof SfuService>;
  readonly stage: Client<typeof StageService>;
  readonly guests: Client<typeof GuestService>;
  readonly myRooms: Client<typeof MyRoomsService>;
  readonly events: Client<typeof EventService>;
  readonly admin: Client<typeof AdminService>;
}

export function createServices(options: ServerOptions): Services {
  const { token } = options;
  const addToken: Interceptor = (next) => async (request) => {
    const value = await getToken({ token }).catch((cause: unknown) => {
      // `ConnectError.from` would report a timeout as Canceled, and keep the code of the function's own request.
      const code = cause instanceof SignedOutError ? Code.Unknown : Code.Unavailable;
      throw new ConnectError(ConnectError.from(cause).rawMessage, code, undefined, undefined, cause);
    });
    request.header.set("Authorization", await getAuthorization({ token: value }));
    return next(request);
  };
  const urls = new ServerUrls(options.serverUrl, options.fallbackUrls);
  const checkRelease = createReleaseCheck((signal): Promise<unknown> => stage.listHands({}, { signal }));
  const transport = createConnectTransport({
    baseUrl: placeholderUrl,
    useBinaryFormat: true,
    interceptors: [checkRelease, addToken],
    fetch: createFailoverFetch(urls),
  });
  const stage = createCopyingClient(StageService, transport);
  return {
    rooms: createCopyingClient(RoomService, transport),
    sfu: createCopyingClient(SfuService, transport),
    stage,
    guests: createCopyingClient(GuestService, transport),
    myRooms: createCopyingClient(MyRoomsService, transport),
    events: createCopyingClient(EventService, transport),
    admin: createCopyingClient(AdminService, transport),
  };
}

/** Connect reads a request only after the token has arrived, so each method of the result passes it a copy. */
function createCopyingClient<Service extends DescService>(service: Service, transport: Transport): Client<Service> {
  const client = createClient(service, transport);
  const methods = client as Record<string, (request: MessageInitShape<DescMessage>, options?: CallOptions) => unknown>;
  for (const { localName, input } of service.methods) {
    const send = methods[localName];
    methods[localName] = (request, options) => {
      try {
        request = fromBinary(input, toBinary(input, create(input, request)));
      } catch {
        // Connect reports an invalid request as the result of the call.
      }
      return send?.(request, options);
    };
  }
  return client;
}

export async function getToken({ token }: Pick<ServerOptions, "token">): Promise<string> {
  return typeof token === "string" ? token : token();
}

export async function getAuthorization(options: Pick<ServerOptions, "token">): Promise<string> {
  const value = `Bearer ${await getToken(options)}`.trimEnd();
  // The error of a Headers object would quote the token.
  if (/[^ -~]/.test(value)) throw new TypeError("the token has a character that is not printable ASCII");
  return value;
}

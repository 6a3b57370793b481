// A real LiveKit server and `rollcall livekit`, on loopback.

import assert from "node:assert/strict";
import { type ChildProcess, spawn } from "node:child_process";
import { createHmac, randomBytes } from "node:crypto";
import { createSocket } from "node:dgram";
import { once } from "node:events";
import { type AddressInfo, createServer } from "node:net";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { createServices, JoinRule } from "@rollcall/client";
import { type Cluster, repositoryRoot, runCommand } from "./cluster.js";
import { waitUntil } from "./wait.js";

/** Chromium needs these to reach a loopback address, and to play without a click. */
export const loopbackMediaArguments = [
  "--allow-loopback-in-peer-connection",
  "--force-webrtc-ip-handling-policy=default",
  "--disable-features=WebRtcHideLocalIpsWithMdns",
  "--autoplay-policy=no-user-gesture-required",
  "--use-fake-device-for-media-stream",
];

const apiKey = "rollcall";

interface Participant {
  identity: string;
  tracks: { sid: string }[];
}

interface SfuOptions {
  /** For a network namespace of the test's own. */
  readonly mediaAddress?: string | undefined;
  /**
   * Makes `listParticipants` read the room itself. By default LiveKit reads a copy, which each change overwrites without
   * a lock: of two tracks that end together, one can stay in it.
   */
  readonly hasExactListing?: boolean;
}

async function findFreePorts(): Promise<{ httpPort: number; udpPort: number }> {
  const [listener, socket] = [createServer().listen(0, "127.0.0.1"), createSocket("udp4").bind(0, "127.0.0.1")];
  await Promise.all([once(listener, "listening"), once(socket, "listening")]);
  const ports = { httpPort: (listener.address() as AddressInfo).port, udpPort: socket.address().port };
  await Promise.all([once(listener.close(), "close"), once(socket.close(), "close")]);
  return ports;
}

/** Builds both programs, which takes minutes the first time, and returns their paths. */
export async function buildLiveKit(): Promise<{ serverPath: string; gatewayPath: string }> {
  const { stdout } = await runCommand("make", ["--silent", "build", "livekit-server"], { cwd: repositoryRoot });
  return { serverPath: stdout.trim(), gatewayPath: join(repositoryRoot, "bin/rollcall-livekit") };
}

/** The SFU of server 0 of a cluster. */
export class LiveKitSfu {
  /** The gateway's URL. */
  url = "";
  /** LiveKit's own URL. */
  serverUrl = "";
  readonly #secret = randomBytes(32).toString("hex");
  /** Answers nothing. Unless it is configured with a STUN server, LiveKit tells its clients to use public ones. */
  readonly #stunSink = createSocket("udp4");
  readonly #children: ChildProcess[] = [];

  private constructor(private readonly cluster: Cluster) {}

  static async start(cluster: Cluster, options: SfuOptions = {}): Promise<LiveKitSfu> {
    const { serverPath, gatewayPath } = await buildLiveKit();
    const sfu = new LiveKitSfu(cluster);
    try {
      await sfu.#startServer(serverPath, options);
      await sfu.#startGateway(gatewayPath);
    } catch (error) {
      await sfu.stop();
      throw error;
    }
    return sfu;
  }

  /** Returns an invite-only room of this SFU. Its creator is "alice" of server 0. */
  async createRoom(...invitedUserIds: string[]): Promise<string> {
    const { url, token } = this.cluster.getServer(0);
    const { rooms } = createServices({ serverUrl: url, token });
    const { roomId } = await rooms.createRoom({ name: "Staff meeting", joinRule: JoinRule.INVITE, roomVersion: 4 });
    await rooms.setRoomSetting({ roomId, name: "sfu_url", value: this.url });
    for (const userId of invitedUserIds) await rooms.inviteUser({ roomId, userId });
    return roomId;
  }

  createToken(claims: object): string {
    const parts = [{ alg: "HS256" }, { iss: apiKey, exp: Math.floor(Date.now() / 1_000) + 600, ...claims }];
    const signedText = parts.map((part) => Buffer.from(JSON.stringify(part)).toString("base64url")).join(".");
    return `${signedText}.${createHmac("sha256", this.#secret).update(signedText).digest("base64url")}`;
  }

  /** Calls a method of LiveKit's RoomService, as its operator can. */
  callApi(roomId: string, method: string, request: object = {}): Promise<Response> {
    const token = this.createToken({ video: { roomAdmin: true, room: roomId } });
    return fetch(`${this.serverUrl}/twirp/livekit.RoomService/${method}`, {
      method: "POST",
      headers: { Authorization: `Bearer ${token}`, "Content-Type": "application/json" },
      body: JSON.stringify({ room: roomId, ...request }),
    });
  }

  /** Asks LiveKit itself who is connected. */
  async listParticipants(roomId: string): Promise<Participant[]> {
    const response = await this.callApi(roomId, "ListParticipants");
    assert.ok(response.ok, `ListParticipants answered ${response.status}`);
    return ((await response.json()) as { participants: Participant[] }).participants;
  }

  async listIdentities(roomId: string): Promise<string[]> {
    return (await this.listParticipants(roomId)).map(({ identity }) => identity);
  }

  signalGateway(signal: NodeJS.Signals): void {
    this.#children.at(-1)?.kill(signal);
  }

  async stop(): Promise<void> {
    this.#stunSink.close();
    // On SIGTERM, LiveKit would wait for its participants.
    for (const child of this.#children.toReversed()) if (child.kill("SIGKILL")) await once(child, "exit");
  }

  async #startServer(path: string, { mediaAddress = "127.0.0.1", hasExactListing = false }: SfuOptions): Promise<void> {
    await once(this.#stunSink.bind(0, "127.0.0.1"), "listening");
    const { httpPort, udpPort } = await findFreePorts();
    const config = {
      port: httpPort,
      bind_addresses: ["127.0.0.1"],
      keys: { [apiKey]: this.#secret },
      api: { enable_psrpc_for_get_list_participants: hasExactListing },
      logging: { level: "error" },
      room: { enable_remote_unmute: true },
      rtc: {
        node_ip: mediaAddress,
        use_external_ip: false,
        use_ice_lite: true,
        tcp_port: 0,
        udp_port: udpPort,
        enable_loopback_candidate: true,
        ips: { includes: [`${mediaAddress}/32`] },
        stun_servers: [`127.0.0.1:${this.#stunSink.address().port}`],
      },
    };
    const env = { ...process.env, LIVEKIT_CONFIG: JSON.stringify(config) };
    this.#children.push(spawn(path, { env, stdio: ["ignore", "ignore", "inherit"] }));
    this.serverUrl = `http://127.0.0.1:${httpPort}`;
    await this.#waitUntilReady(this.serverUrl);
  }

  async #startGateway(path: string): Promise<void> {
    const { url, config_file } = this.cluster.getServer(0);
    const { stdout } = await runCommand(join(path, "../rollcall"), ["token", "--roster", "--config", config_file]);
    const env = { LIVEKIT_API_KEY: apiKey, LIVEKIT_API_SECRET: this.#secret, ROLLCALL_ROSTER_TOKEN: stdout.trim() };
    const child = spawn(path, ["--server", url, "--livekit-url", this.serverUrl, "--listen", "127.0.0.1:0"], {
      env: { ...process.env, ...env },
      stdio: ["ignore", "pipe", "inherit"],
    });
    this.#children.push(child);
    for await (const line of createInterface(child.stdout)) {
      this.url = line.replace("listening at ", "");
      break;
    }
    await this.#waitUntilReady(`${this.url}/readyz`);
  }

  async #waitUntilReady(url: string): Promise<void> {
    await waitUntil(`an answer from ${url}`, 30_000, async () => {
      for (const child of this.#children) assert.equal(child.exitCode, null, `${child.spawnfile} has exited`);
      return (await fetch(url).catch(() => undefined))?.ok;
    });
  }
}

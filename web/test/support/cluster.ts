// Real server processes, and Go SDK devices.

import assert from "node:assert/strict";
import { type ChildProcess, execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { promisify } from "node:util";
import { waitUntil } from "./wait.js";

export const runCommand = promisify(execFile);
export const repositoryRoot = new URL("../../..", import.meta.url).pathname;

export interface NodeDescription {
  url: string;
  pid: number;
  config_file: string;
}

/** Its NodeDescription is that of its first node. */
export interface ServerDescription extends NodeDescription {
  name: string;
  user_id: string;
  token: string;
  admin_token: string;
  call_page_url: string;
  federation_view_url: string;
  other_nodes?: NodeDescription[];
}

interface ClusterDescription {
  ca_file: string;
  media_url: string;
  room_id: string;
  servers: ServerDescription[];
}

/** The JSON form of `observation` in test/godevices. */
export interface Observation {
  type: "ready" | "added" | "removed" | "frame" | "unsent" | "safety_code" | "next_frame";
  device: number;
  timeMs: number;
  member: string;
  userId: string;
  generation: number;
  text: string;
  error: string;
}

export interface GoDevices {
  readonly observations: Observation[];
  sendCommand(action: "send" | "leave" | "safety_code" | "next_frame", device: number, text?: string): void;
}

/** A `rollcall cluster`, and the processes that a test adds to it. */
export class Cluster {
  private constructor(
    private readonly binaryDirectory: string,
    private readonly children: ChildProcess[],
    readonly description: ClusterDescription,
  ) {}

  static async start({ hasTls = false, serverCount = 3, nodeCount = 1 } = {}): Promise<Cluster> {
    const binaryDirectory = await mkdtemp(join(tmpdir(), "rollcall-web-"));
    await runCommand("go", ["build", "-o", `${binaryDirectory}/`, "./cmd/rollcall", "./web/test/godevices"], {
      cwd: repositoryRoot,
      // The Makefile's settings, so that its compiled packages are reused.
      env: { ...process.env, CGO_ENABLED: "0", GOFLAGS: `${process.env.GOFLAGS ?? ""} -trimpath` },
    });
    const flags = ["--json", `--servers=${serverCount}`, `--nodes=${nodeCount}`, ...(hasTls ? [] : ["--plain-http"])];
    const child = spawn(join(binaryDirectory, "rollcall"), ["cluster", ...flags], {
      stdio: ["ignore", "pipe", "inherit"],
    });
    for await (const line of createInterface(child.stdout)) {
      return new Cluster(binaryDirectory, [child], JSON.parse(line) as ClusterDescription);
    }
    throw new Error("rollcall cluster exited before it was ready");
  }

  getServer(index: number): ServerDescription {
    const server = this.description.servers[index];
    assert.ok(server, `there is no server ${index}`);
    return server;
  }

  /** Runs a command with the configuration of a server, and returns its output. */
  async runRollcall(serverIndex: number, ...commandArguments: string[]): Promise<string> {
    const configArguments = ["--config", this.getServer(serverIndex).config_file];
    return (await runCommand(join(this.binaryDirectory, "rollcall"), [...commandArguments, ...configArguments])).stdout;
  }

  async issueToken(serverIndex: number, user: string, lifetime = "24h"): Promise<string> {
    return (await this.runRollcall(serverIndex, "token", user, `--lifetime=${lifetime}`)).trim();
  }

  /** Returns the link that `rollcall cluster` printed, for another user. */
  async createCallLink(serverIndex: number, user: string): Promise<string> {
    const server = this.getServer(serverIndex);
    return server.call_page_url.replace(server.token, await this.issueToken(serverIndex, user));
  }

  killServer(index: number): void {
    process.kill(this.getServer(index).pid, "SIGKILL");
  }

  async restartServer(index: number, environment: NodeJS.ProcessEnv = {}): Promise<void> {
    const { pid } = this.getServer(index);
    this.killServer(index);
    await waitUntil("the server has exited", 10_000, () => !isRunning(pid));
    await this.startServer(index, environment);
  }

  /** Starts a killed server again, and returns when it is ready. */
  async startServer(index: number, environment: NodeJS.ProcessEnv = {}): Promise<void> {
    const server = this.getServer(index);
    this.#spawnNode(server, environment);
    await waitUntil(`${server.name} is ready`, 30_000, () =>
      fetch(`${server.url}/readyz`).then(
        (response) => response.ok,
        () => false,
      ),
    );
  }

  /** Does not wait until the node is ready. */
  async restartNode(node: NodeDescription): Promise<void> {
    process.kill(node.pid, "SIGKILL");
    await waitUntil("the node has exited", 10_000, () => !isRunning(node.pid));
    this.#spawnNode(node, {});
  }

  #spawnNode(node: NodeDescription, environment: NodeJS.ProcessEnv): void {
    const child = spawn(join(this.binaryDirectory, "rollcall"), ["serve", "--config", node.config_file], {
      stdio: "ignore",
      env: { ...process.env, ...environment },
    });
    this.children.push(child);
    assert.ok(child.pid);
    node.pid = child.pid;
  }

  /** Device n is the user "@go<n>" of server n mod 3. */
  async startGoDevices(deviceCount: number, observerCount: number, intervalMs: number): Promise<GoDevices> {
    const { room_id, media_url, ca_file, servers } = this.description;
    const flags = {
      room: room_id,
      media: media_url,
      devices: deviceCount,
      observers: observerCount,
      interval: `${intervalMs}ms`,
    };
    const child = spawn(
      join(this.binaryDirectory, "godevices"),
      [
        ...Object.entries(flags).map(([name, value]) => `-${name}=${value}`),
        ...servers.map((server) => server.config_file),
      ],
      { stdio: ["pipe", "pipe", "inherit"], env: { ...process.env, SSL_CERT_FILE: ca_file } },
    );
    this.children.push(child);
    const observations: Observation[] = [];
    createInterface(child.stdout).on("line", (line) => observations.push(JSON.parse(line) as Observation));
    await waitUntil("the Go devices have joined", 600_000, () => {
      assert.equal(child.exitCode, null, "godevices has exited");
      return observations.some((observation) => observation.type === "ready");
    });
    return {
      observations,
      sendCommand: (action, device, text) => child.stdin.write(`${JSON.stringify({ action, device, text })}\n`),
    };
  }

  async stop(): Promise<void> {
    for (const child of this.children.toReversed()) {
      if (child.kill()) await once(child, "exit");
    }
    await rm(this.binaryDirectory, { recursive: true });
  }
}

function isRunning(pid: number): boolean {
  try {
    return process.kill(pid, 0);
  } catch {
    return false;
  }
}

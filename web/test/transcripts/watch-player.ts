// Plays the server and the application of a watch's transcript, with mocked timers.

import assert from "node:assert/strict";
import type { TestContext } from "node:test";
import { type DescMessage, fromJsonString, type MessageShape } from "@bufbuild/protobuf";
import { Code, ConnectError, createClient, createRouterTransport } from "@connectrpc/connect";
import { codeFromString, codeToString } from "@connectrpc/connect/protocol-connect";
import { Deferred } from "../../src/events.js";
import { ErrorSchema } from "../../src/generated/rollcall/v1/common_pb.js";
import { EventService, WatchEventsResponseSchema } from "../../src/generated/rollcall/v1/event_service_pb.js";
import { MyRoomsService, WatchMyRoomsResponseSchema } from "../../src/generated/rollcall/v1/my_rooms_service_pb.js";
import { type Services, watchEvents, watchMyRooms } from "../../src/index.js";
import { parseError } from "./call-player.js";
import { type Player, waitUntilIdle } from "./player.js";

const tickMs = 10;

export class WatchPlayer implements Player {
  readonly #effects: string[] = [];
  readonly #abortController = new AbortController();
  readonly #services: Services;
  /** Exists while a stream waits for its next step. */
  #serverStep: Deferred<string[]> | undefined;

  constructor(private readonly context: TestContext) {
    context.mock.timers.enable({ apis: ["setTimeout"] });
    const transport = createRouterTransport((router) => {
      router.rpc(EventService.method.watchEvents, ({ cursor }) => this.#serveStream(WatchEventsResponseSchema, cursor));
      router.rpc(MyRoomsService.method.watchMyRooms, () => this.#serveStream(WatchMyRoomsResponseSchema, ""));
    });
    this.#services = {
      events: createClient(EventService, transport),
      myRooms: createClient(MyRoomsService, transport),
    } as Services;
  }

  async *#serveStream<Schema extends DescMessage>(schema: Schema, cursor: string): AsyncIterable<MessageShape<Schema>> {
    this.#effects.push(`Open ${cursor}`.trim());
    for (;;) {
      const [name, first, ...detail] = await (this.#serverStep = new Deferred<string[]>()).promise;
      this.#serverStep = undefined;
      if (first === undefined) return;
      const details = detail.length > 0 ? [{ desc: ErrorSchema, value: parseError(detail) }] : [];
      if (name === "finish") throw new ConnectError("", codeFromString(first) ?? Code.Unknown, undefined, details);
      yield fromJsonString(schema, first);
    }
  }

  runStep(name: string, words: string[]): void {
    const { signal } = this.#abortController;
    const recordError = (error: unknown) => this.#effects.push(`fails ${codeToString(ConnectError.from(error).code)}`);
    if (name === "watch-events") {
      void (async () => {
        for await (const { cursor } of watchEvents(this.#services, { cursor: words[0] }, { signal }))
          this.#effects.push(`yields ${cursor}`);
      })().catch(recordError);
    } else if (name === "watch-rooms") {
      const watch = watchMyRooms(this.#services);
      signal.addEventListener("abort", () => watch.close());
      watch.on("error", recordError);
      watch.on("change", (rooms) => {
        const words = rooms.map(({ roomId, callSize, ring }) => `${roomId}:${callSize}:${ring?.callerId ?? ""}`);
        this.#effects.push(["rooms", ...words].join(" "));
      });
    } else if (name === "abort") {
      this.close();
    } else {
      assert.ok(name === "respond" || name === "finish", `unknown step "${name}"`);
      assert.ok(this.#serverStep, `no stream is open for the step "${name}"`);
      this.#serverStep.resolve([name, ...words]);
    }
  }

  async advanceTime(durationMs: number): Promise<void> {
    await waitUntilIdle();
    for (let remainingMs = durationMs; remainingMs > 0; remainingMs -= tickMs) {
      this.context.mock.timers.tick(Math.min(remainingMs, tickMs));
      await waitUntilIdle();
    }
  }

  takeEffects(): Promise<string[]> {
    return Promise.resolve(this.#effects.splice(0));
  }

  close(): void {
    this.#abortController.abort();
  }
}

import { bindMethods } from "./bind.js";
import { convertToError } from "./errors.js";
import { Deferred, Emitter } from "./events.js";
import { RoomMembership } from "./generated/rollcall/v1/event_pb.js";
import type { MyRoom as MyRoomMessage, WatchMyRoomsResponse } from "./generated/rollcall/v1/my_rooms_service_pb.js";
import { decodeLevel } from "./room-state.js";
import type { Services } from "./services.js";
import { resumeWatch } from "./watches.js";

/** A room that the user has joined or is invited to. It is the same object until it changes. */
export interface MyRoom {
  readonly roomId: string;
  readonly name: string;
  readonly membership: "joined" | "invited";
  /** Empty once the user has joined. Until then, `level` and `callSize` are 0. */
  readonly inviterId: string;
  /** As `RoomState.ownLevel`. */
  readonly level: number;
  /** Counts devices. */
  readonly callSize: number;
  /** Defined while the user is being rung. `callerName` is the name in the caller's token, or empty. */
  readonly ring: { readonly callerId: string; readonly callerName: string } | undefined;
}

export interface MyRoomsEvents {
  /** All rooms, at first and after each change. */
  change: readonly MyRoom[];
  /** The stream has failed, and is opened again. Until the next "change", only rings end. */
  retry: Error;
  /** The watch has ended, for example because the token is refused. */
  error: Error;
}

/** Follows the rooms of the user of `services`, through restarts, failovers and outages, until `close`. */
export function watchMyRooms(services: Services): MyRooms {
  return new MyRooms(services);
}

export class MyRooms {
  readonly #events = new Emitter<MyRoomsEvents>();
  readonly #abortController = new AbortController();
  readonly #ready = new Deferred<void>();
  readonly #roomsById = new Map<string, MyRoom>();
  readonly #ringTimers = new Map<string, ReturnType<typeof setTimeout>>();
  #rooms: readonly MyRoom[] = [];

  /** @internal */
  constructor(services: Services) {
    bindMethods(this, MyRooms.prototype);
    this.#receiveChanges(services).catch((cause: unknown) => {
      const error = convertToError(cause);
      this.#ready.reject(error);
      this.close();
      this.#events.emit("error", error);
    });
  }

  /** Adds a listener for later events, and returns a function that removes it. */
  on<Name extends keyof MyRoomsEvents>(name: Name, listener: (value: MyRoomsEvents[Name]) => void): () => void {
    return this.#events.on(name, listener);
  }

  /** Returns the same array until a room changes. It is in the order of the room IDs, and empty before `waitReady`. */
  getRooms(): readonly MyRoom[] {
    return this.#rooms;
  }

  /** Resolves with the first list, and rejects if the watch ends before it. */
  async waitReady(signal?: AbortSignal): Promise<readonly MyRoom[]> {
    await this.#ready.wait(signal);
    return this.#rooms;
  }

  close(): void {
    this.#abortController.abort();
    this.#ready.reject(new Error("the watch is closed"));
    for (const timer of this.#ringTimers.values()) clearTimeout(timer);
  }

  async #receiveChanges(services: Services): Promise<void> {
    const open = (signal: AbortSignal) => services.myRooms.watchMyRooms({}, { signal });
    const { signal } = this.#abortController;
    const onRetry = (error: Error) => this.#events.emit("retry", error);
    for await (const response of resumeWatch(open, { signal, onRetry })) {
      if (!signal.aborted) this.#applyResponse(response);
    }
  }

  #applyResponse({ isSnapshot, rooms, removedRoomIds }: WatchMyRoomsResponse): void {
    if (!isSnapshot && rooms.length + removedRoomIds.length === 0) return;
    const listedIds = new Set(rooms.map(({ roomId }) => roomId));
    for (const roomId of isSnapshot ? [...this.#roomsById.keys()] : removedRoomIds) {
      if (listedIds.has(roomId)) continue;
      this.#roomsById.delete(roomId);
      this.#setRingTimer(roomId, undefined);
    }
    for (const message of rooms) {
      const [previous, room] = [this.#roomsById.get(message.roomId), decodeRoom(message)];
      if (!previous || JSON.stringify(previous) !== JSON.stringify(room)) this.#roomsById.set(room.roomId, room);
      this.#setRingTimer(room.roomId, message.ring?.remainingMs);
    }
    this.#publishRooms();
    this.#ready.resolve();
  }

  #setRingTimer(roomId: string, remainingMs: number | undefined): void {
    clearTimeout(this.#ringTimers.get(roomId));
    this.#ringTimers.delete(roomId);
    if (remainingMs === undefined) return;
    const endRing = () => {
      const room = this.#roomsById.get(roomId);
      if (room) this.#roomsById.set(roomId, { ...room, ring: undefined });
      this.#ringTimers.delete(roomId);
      this.#publishRooms();
    };
    this.#ringTimers.set(roomId, setTimeout(endRing, remainingMs));
  }

  #publishRooms(): void {
    this.#rooms = [...this.#roomsById.values()].sort((a, b) => (a.roomId < b.roomId ? -1 : 1));
    this.#events.emit("change", this.#rooms);
  }
}

function decodeRoom({ roomId, name, membership, inviterId, level, callSize, ring }: MyRoomMessage): MyRoom {
  return {
    roomId,
    name,
    membership: membership === RoomMembership.JOIN ? "joined" : "invited",
    inviterId,
    level: decodeLevel(level),
    callSize,
    ring: ring && { callerId: ring.callerId, callerName: ring.callerName },
  };
}

// Pages of the whole roster, for a device that may have only its summary.

import { decodeHex, encodeText } from "./bytes.js";
import { type Clock, millisecond, second, Timer } from "./clock.js";
import type { FrameDates } from "./dating.js";
import { ServerError } from "./errors.js";
import { Deferred } from "./events.js";
import { ErrorCode } from "./generated/rollcall/v1/common_pb.js";
import type { Reply, RosterPage as PageMessage } from "./generated/rollcall/v1/device_pb.js";
import { computeMembershipId } from "./identity.js";
import { maxFrameAge } from "./late-frames.js";
import { createMember, type Member } from "./roster.js";
import type { Session } from "./session.js";

const defaultPageSize = 100;
const maxPageSize = 500;
const maxTextSize = 255;
/** Applies without a connection, after a late answer and after a retryable refusal. */
const retryInterval = second;
/** Keeps the request IDs of queries apart from those of Join, Update and Leave. */
const firstRequestId = 2 ** 31;

/** Selects members of the whole roster, in the order of their user IDs and device IDs. */
export interface RosterQuery {
  /** Selects the members whose user IDs or names contain it, regardless of case. */
  readonly search?: string;
  /** The last member of the previous page. */
  readonly after?: Pick<Member, "userId" | "deviceId"> | undefined;
  /** From 1 to 500. The default is 100. */
  readonly limit?: number;
}

export interface RosterPage {
  readonly members: Member[];
  readonly hasMore: boolean;
}

interface PendingQuery {
  readonly result: Deferred<RosterPage>;
  readonly timer: Timer;
}

export class RosterQueries {
  readonly #pending = new Map<number, PendingQuery>();
  #queryCount = 0;

  constructor(
    private readonly session: Session,
    private readonly roomId: string,
    private readonly clock: Clock,
  ) {}

  /** `membershipId` asks the server for only that member. The page can still have another one. */
  async queryRoster(query: RosterQuery, signal?: AbortSignal, membershipId = ""): Promise<RosterPage> {
    const { search = "", after, limit = defaultPageSize } = query;
    const value = { search, afterUserId: after?.userId ?? "", afterDeviceId: after?.deviceId ?? "", limit };
    if (!Number.isInteger(limit) || limit < 1 || limit > maxPageSize)
      throw new RangeError(`the limit of a roster query is ${limit}, expected 1 to ${maxPageSize}`);
    if ([search, value.afterUserId, value.afterDeviceId].some((text) => encodeText(text).length > maxTextSize))
      throw new RangeError(`a text of a roster query has more than ${maxTextSize} bytes`);
    const requestId = firstRequestId + (this.#queryCount++ % firstRequestId);
    const tryQuery = () => {
      const { stage, membership, transport } = this.session;
      if (stage !== "active") {
        pending.result.reject(new Error("the call has ended"));
        return;
      }
      if (membership?.hasHadSnapshot && membership.summaryCount === 0) {
        const members = membership.roster.listRecords().map(({ member }) => member);
        pending.result.resolve(selectPage(members, search, after, limit));
        return;
      }
      const connection = membership?.isAttached(transport.active) ? transport.active : undefined;
      connection?.send({ case: "rosterQuery", value: { ...value, membershipId: decodeHex(membershipId) } }, requestId);
      pending.timer.start(connection ? maxFrameAge : retryInterval);
    };
    const pending = { result: new Deferred<RosterPage>(), timer: new Timer(this.clock, tryQuery) };
    this.#pending.set(requestId, pending);
    try {
      tryQuery();
      return await pending.result.wait(signal);
    } finally {
      pending.timer.stop();
      this.#pending.delete(requestId);
    }
  }

  handleReply({ requestId, result }: Reply): void {
    const pending = this.#pending.get(requestId);
    if (!pending || result.case !== "error") return;
    const error = new ServerError(result.value);
    if (!error.isRetryable && error.code !== ErrorCode.NOT_IN_CALL) pending.result.reject(error);
    else pending.timer.start(Math.max(error.retryAfterMs * millisecond, retryInterval));
  }

  /** Drops a late page, whose members may have left over 5 s ago (P3). */
  async handlePage({ requestId, members, hasMore, listedAtUs }: PageMessage, dates: FrameDates): Promise<void> {
    const pending = this.#pending.get(requestId);
    if (!pending) return;
    if (this.clock.getTime() - dates.convertTime(listedAtUs) > maxFrameAge) {
      pending.timer.start(retryInterval);
      return;
    }
    const identified = await Promise.all(
      members.map(async (member) => createMember(await computeMembershipId(this.roomId, member), member)),
    );
    const roster = this.session.membership?.roster;
    pending.result.resolve({ members: identified.filter(({ id }) => !roster?.hasLeft(id)), hasMore });
  }

  rejectAll(error: Error): void {
    for (const { result } of this.#pending.values()) result.reject(error);
  }
}

/** Orders by code points, and so by UTF-8 bytes as the server does. The operator < orders by UTF-16 units. */
function compareTexts(left: string, right: string): number {
  let index = 0;
  while (index < left.length && left[index] === right[index]) index++;
  return (left.codePointAt(index) ?? -1) - (right.codePointAt(index) ?? -1);
}

/** Equals `foldCase` of the server, which maps each code point to exactly one. */
function foldCase(text: string): string {
  const foldCharacter = (character: string) => {
    const [upper = character, ...rest] = Array.from(character.toUpperCase());
    return Array.from((rest.length > 0 ? character : upper).toLowerCase())[0] ?? character;
  };
  return text.replace(/[A-Z\P{ASCII}]/gu, foldCharacter);
}

function compareNames(left: NonNullable<RosterQuery["after"]>, right: NonNullable<RosterQuery["after"]>): number {
  return compareTexts(left.userId, right.userId) || compareTexts(left.deviceId, right.deviceId);
}

export function selectPage(members: Member[], search: string, after: RosterQuery["after"], limit: number): RosterPage {
  const text = foldCase(search);
  const selected = members.filter(
    (member) =>
      [member.userId, member.name].some((field) => foldCase(field).includes(text)) &&
      (!after || compareNames(member, after) > 0),
  );
  return { members: selected.sort(compareNames).slice(0, limit), hasMore: selected.length > limit };
}

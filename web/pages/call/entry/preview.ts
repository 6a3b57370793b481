import type { Preview } from "@rollcall/client";

const maxNameCount = 3;

/** Says who is in the call, as far as the lobby may know. A refusal is left to the join, which explains it. */
export function describePreview({ isKnown, memberCount, members, error }: Preview): string {
  if (!isKnown || error) return "";
  if (memberCount === 0) return "Nobody is in the call yet.";
  const count = `${memberCount.toLocaleString("en")} in the call`;
  const userIds = [...new Set(members.map(({ userId }) => userId))];
  if (userIds.length === 0) return `${count}.`;
  return `${count}: ${userIds.slice(0, maxNameCount).join(", ")}${userIds.length > maxNameCount ? " and others" : ""}.`;
}

import type { Preview } from "@rollcall/client";

const maxNameCount = 3;

/** Says who is in the call, as far as the lobby may know. A refusal is left to the join, which explains it. */
export function describePreview(preview: Preview): string {
  if (!preview.isKnown || preview.error) return "";
  return describeMembers(preview) + (preview.hasRecorder ? " The call is being recorded." : "");
}

function describeMembers({ memberCount, members }: Preview): string {
  if (memberCount === 0) return "Nobody is in the call yet.";
  const count = `${memberCount.toLocaleString("en")} in the call`;
  const names = [...new Set(members.map(({ name, userId }) => (name ? `\u2068${name}\u2069` : userId)))];
  if (names.length === 0) return `${count}.`;
  return `${count}: ${names.slice(0, maxNameCount).join(", ")}${names.length > maxNameCount ? " and others" : ""}.`;
}

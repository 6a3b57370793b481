// The notice above the roster that says whom this page cannot hear, who cannot hear it, and why.

import type { Call, Cause, MemberDiagnosis } from "@rollcall/client";
import { setText } from "../../dom.js";
import { isolateText } from "../failures.js";
import { getDisplayName } from "./names.js";

const pollIntervalMs = 1_000;
/** Every join causes a missing key for a moment. */
const minDurationMs = 3_000;
const maxNameCount = 3;

/** The page's status explains the causes that concern its own connection, and each row those of the stage. */
const explanations: Partial<Record<Cause, string>> = {
  "pin-mismatch": "Their identity is not the one that you pinned. Select the member to check it.",
  "pin-unproven": "You pinned their identity, and your server has yet to send its proof.",
  "server-unconfirmed": "Their server does not answer yours. If it lasts, tell your server's operator.",
  "cut-off": "Their server is cut off from yours, so they are no longer listed. Tell your server's operator.",
  "missing-key": "Their key has not arrived. Their device is offline, or has pinned another identity for yours.",
};

export class DiagnosticsNotice {
  #polledAtMs = -Infinity;
  /** When each cause of each member was first seen, for those of the last poll. */
  #startTimesMs = new Map<string, number>();

  constructor(private readonly call: Call) {}

  render(): void {
    const nowMs = performance.now();
    if (nowMs - this.#polledAtMs < pollIntervalMs) return;
    const [{ senders, withheld }, previous] = [this.call.getDiagnostics(), this.#startTimesMs];
    [this.#polledAtMs, this.#startTimesMs] = [nowMs, new Map<string, number>()];
    const describeList = (diagnoses: MemberDiagnosis[], formatEffect: (names: string) => string) => {
      const namesByExplanation = new Map<string, string[]>();
      for (const { member, cause } of diagnoses) {
        const explanation = cause && explanations[cause];
        if (!explanation) continue;
        const key = `${member.id} ${cause}`;
        const startMs = previous.get(key) ?? nowMs;
        this.#startTimesMs.set(key, startMs);
        if (nowMs - startMs < minDurationMs) continue;
        const names = namesByExplanation.get(explanation) ?? [];
        namesByExplanation.set(explanation, names);
        names.push(getDisplayName(member));
      }
      return Array.from(namesByExplanation, ([text, names]) => `${formatEffect(formatNames(names))} ${text}`);
    };
    const senderIds = new Set(senders.flatMap(({ member, cause }) => (cause ? member.id : [])));
    const lines = [
      ...describeList(senders, (names) => `You cannot hear ${names}.`),
      ...describeList(
        withheld.filter(({ member }) => !senderIds.has(member.id)),
        (names) => `${names} cannot hear you.`,
      ),
    ];
    setText("diagnostics", lines.join("\n"));
  }
}

function formatNames(names: string[]): string {
  const listed = names.slice(0, maxNameCount).map(isolateText).join(", ");
  return names.length > maxNameCount
    ? `${listed} and ${(names.length - maxNameCount).toLocaleString("en")} more`
    : listed;
}

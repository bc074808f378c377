// Explains in words where a request's time went. No DOM access.
import { formatDuration, formatQuantity } from "./format.js";
import { sumValues } from "./pool.js";

const INTERRUPTIONS = {
  preempted: "preemption",
  server_failed: "server failure",
  server_busy: "busy server",
  leader_changed: "leader change",
};

const MIN_OVERHEAD_MILLISECONDS = 20;

/** clientFirstToken, if known, is the time from the receipt of the request to the delivery of its first token. */
export function explainTimeline(timeline, clientFirstToken = 0) {
  return [explainStart(timeline), explainOverhead(timeline, clientFirstToken), explainInterruptions(timeline), explainResult(timeline)]
    .filter(Boolean).join(" ");
}

const sumDurations = (phases, kind) => sumValues(phases.filter((phase) => phase.kind === kind).map((phase) => phase.end_ms - phase.start_ms));

function explainStart({ phases, attempt_count: attemptCount, first_token_ms: firstToken }) {
  const queueTime = sumDurations(phases, "queued");
  if (attemptCount === 0) return `It got no slot in ${formatDuration(queueTime)}.`;
  const start = queueTime < 1 ? "It got a slot at once" : `It waited ${formatDuration(queueTime)} for a slot`;
  return firstToken === null
    ? `${start} and has produced no token.`
    : `${start}, and its first token came ${formatDuration(Math.max(0, firstToken - queueTime))} later.`;
}

function explainOverhead({ first_token_ms: firstToken }, clientFirstToken) {
  const overhead = clientFirstToken - firstToken;
  return overhead < MIN_OVERHEAD_MILLISECONDS ? "" : `Routing to the shard's leader, replication and delivery added ${formatDuration(overhead)}.`;
}

function explainInterruptions({ phases }) {
  const causes = Object.entries(INTERRUPTIONS).flatMap(([reason, noun]) => {
    const count = phases.filter((phase) => phase.stop_reason === reason).length;
    return count > 0 ? [formatQuantity(count, noun)] : [];
  });
  if (causes.length === 0) return "";
  const subject = phases.some((phase) => phase.kind === "omitted") ? "In its latest attempts it" : "It";
  return `${subject} was paused for ${formatDuration(sumDurations(phases, "paused"))} by ${new Intl.ListFormat("en-GB").format(causes)}.`;
}

function explainResult({ status, error_code: errorCode, duration_ms: duration, token_count: tokenCount }) {
  const outcome = { completed: "It completed", failed: `It failed (${errorCode})` }[status] ?? `It is ${status}`;
  return `${outcome} after ${formatDuration(duration)}, with ${formatQuantity(tokenCount, "token")}.`;
}

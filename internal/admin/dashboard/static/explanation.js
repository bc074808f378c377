// Explains in words where a request's time went. No DOM access.
import { formatDuration, formatQuantity } from "./format.js";
import { sumValues } from "./pool.js";

const MIN_OVERHEAD_MILLISECONDS = 20;

/** clientFirstToken, if known, is the time from the receipt of the request to the delivery of its first token. */
export function explainTimeline(timeline, clientFirstToken = 0) {
  return [explainAcceptance, explainStart, explainDelivery, explainPauses, explainResult]
    .map((explain) => explain(timeline, clientFirstToken)).filter(Boolean).join(" ");
}

const sumDurations = (phases, kind) => sumValues(phases.filter((phase) => phase.kind === kind).map((phase) => phase.end_ms - phase.start_ms));

function explainAcceptance({ phases }) {
  const duration = sumDurations(phases, "accepting");
  return duration < MIN_OVERHEAD_MILLISECONDS ? "" : `The upload, the search for a leader and admission took ${formatDuration(duration)}.`;
}

function explainStart({ phases, attempt_count: attemptCount, first_token_ms: firstToken }) {
  const queueTime = sumDurations(phases, "queued");
  if (attemptCount === 0) return `It got no slot in ${formatDuration(queueTime)}.`;
  const start = queueTime < 1 ? "It got a slot at once" : `It waited ${formatDuration(queueTime)} for a slot`;
  return firstToken === null
    ? `${start} and has produced no token.`
    : `${start}, and its first token came ${formatDuration(Math.max(0, firstToken - queueTime - sumDurations(phases, "accepting")))} later.`;
}

function explainDelivery({ first_token_ms: firstToken }, clientFirstToken) {
  const overhead = firstToken === null ? 0 : clientFirstToken - firstToken;
  return overhead < MIN_OVERHEAD_MILLISECONDS ? "" : `Replication and delivery added ${formatDuration(overhead)}.`;
}

/** phases holds only the latest attempts, so the counts come from the totals. Every attempt but the last was interrupted. */
function explainPauses({ phases, attempt_count: attemptCount, preemption_count: preemptionCount, failure_count: failureCount }) {
  const lastReason = phases.findLast((phase) => phase.kind === "attempt")?.stop_reason ?? "finished";
  const pauseCount = attemptCount - (lastReason === "finished" ? 1 : 0);
  if (pauseCount <= 0) return "";
  const countListed = (reason) => phases.filter((phase) => phase.stop_reason === reason).length;
  const counts = {
    "preemption": preemptionCount, "server failure": failureCount,
    "busy server": countListed("server_busy"), "leader change": countListed("leader_changed"),
  };
  counts["other interruption"] = pauseCount - sumValues(Object.values(counts));
  const causes = Object.entries(counts).filter(([, count]) => count > 0).map(([noun, count]) => formatQuantity(count, noun));
  const duration = (phases.some((phase) => phase.kind === "omitted") ? "over " : "") + formatDuration(sumDurations(phases, "paused"));
  return `It was paused ${formatQuantity(pauseCount, "time")}, for ${duration}, by ${new Intl.ListFormat("en-GB").format(causes)}.`;
}

function explainResult({ status, error_code: errorCode, duration_ms: duration, token_count: tokenCount }) {
  const outcome = { completed: "It completed", failed: `It failed (${errorCode})` }[status] ?? `It is ${status}`;
  return `${outcome} after ${formatDuration(duration)}, with ${formatQuantity(tokenCount, "token")}.`;
}

// Decides whether a pool's short replies are fast, and lists the causes if not. No DOM access.
import { formatCount, formatDuration, formatIdentifier, formatNames, formatPercent, formatQuantity, formatServerURL } from "./format.js";
import { countSlots, OVERRUN, summarizePredictions } from "./pool.js";

// The p99 of short replies, in milliseconds, above which each severity applies.
const SLOT_WAIT_LIMITS = { warning: 100, critical: 1000 };
const FIRST_TOKEN_LIMITS = { warning: 1000, critical: 5000 };

// A shorter queue is normal while preempted attempts release their slots.
const MAX_QUEUED_PER_SLOT = 0.02;
const MAX_OVERRUN_SHARE = 0.03;
const MIN_OVERRUN_COUNT = 5;
// A large pool always has a few failed servers. This is also the threshold of the alert ServersUnavailable.
const MAX_FAILED_SERVER_SHARE = 0.1;
const FAILED_SERVER_STATES = ["down", "ejected", "trial"];
const SEVERITY_ORDER = ["critical", "warning", "neutral"];

/** Returns {severity, headline, evidence, findings}. Findings are {severity, text}, the most severe first. */
export function diagnosePool(status, pool) {
  const findings = [...inspectQueue(pool), ...inspectReplicas(status), ...inspectServers(pool), ...inspectOutcomes(pool)]
    .map(([severity, text]) => ({ severity, text }))
    .sort((left, right) => SEVERITY_ORDER.indexOf(left.severity) - SEVERITY_ORDER.indexOf(right.severity));
  const [severity, headline, evidence] = evaluateAvailability(status, pool) ?? applyDegradation(evaluateLatency(pool), status, pool);
  return { severity, headline, evidence, findings };
}

/** Also considers the findings, because short replies can be fast in a degraded cluster. */
export function findWorstSeverity(diagnosis) {
  const severities = [diagnosis, ...diagnosis.findings].map(({ severity }) => severity);
  return ["critical", "warning"].find((severity) => severities.includes(severity)) ?? diagnosis.severity;
}

/** Returns the latencies of the shortest period that has a short reply. A queue makes the last minute's obsolete. */
export function selectShortLatency(pool) {
  const [recent] = pool.last_10s.classes;
  return recent.first_token.count > 0 || pool.queued_count > 0
    ? { ...recent, period: "last 10 s" }
    : { ...pool.last_minute.classes[0], period: "last minute" };
}

export const hasAnswered = (replica) => replica.state === "ready" || replica.state === "not_ready";

function evaluateAvailability(status, pool) {
  const answerCount = status.replicas.filter(hasAnswered).length, recent = pool.last_10s;
  if (2 * answerCount <= status.replicas.length) {
    return ["critical", "No majority of replicas", `${status.replica} reaches ${answerCount} of ${status.replicas.length} replicas and cannot accept requests.`];
  }
  if (countSlots(pool).usable === 0) {
    return pool.is_incomplete
      ? ["warning", "Pool state is unknown", "No cell of this pool reported a usable slot."]
      : ["critical", "No server is available", "The pool has no usable slot."];
  }
  const unservedCount = recent.refused_count + recent.failed_count + recent.unavailable_count;
  if (unservedCount > recent.completed_count) {
    return ["critical", "Most requests are not served", `${formatCount(unservedCount)} refused or failed and ${formatCount(recent.completed_count)} completed in the last 10 s.`];
  }
  const failedCount = listServerURLs(pool, FAILED_SERVER_STATES).length, serverCount = pool.servers.state.length;
  if (2 * failedCount > serverCount) {
    return ["critical", "Most servers are down", `Only ${formatCount(serverCount - failedCount)} of ${formatCount(serverCount)} have not failed.`];
  }
  return null;
}

const listServerURLs = ({ servers }, states) => servers.url.filter((_, index) => states.includes(servers.state[index]));

/** Turns a verdict without a problem into a warning if the cluster has lost its slack. */
function applyDegradation([severity, headline, evidence], { replicas }, pool) {
  const computeShare = (states) => listServerURLs(pool, states).length / pool.servers.state.length;
  const unreadyCount = replicas.filter((replica) => replica.state !== "ready").length;
  const [, cause] = [
    [computeShare(FAILED_SERVER_STATES) > MAX_FAILED_SERVER_SHARE, "servers are down"],
    [computeShare(["draining"]) > 0.5, "most servers are draining"],
    [unreadyCount > 0, unreadyCount === 1 ? "a replica is not ready" : "replicas are not ready"],
  ].find(([applies]) => applies) ?? [];
  return cause && ["good", "neutral"].includes(severity) ? ["warning", `${headline}, but ${cause}`, evidence] : [severity, headline, evidence];
}

function evaluateLatency(pool) {
  const { first_token: firstToken, slot_wait: slotWait, period } = selectShortLatency(pool);
  if (firstToken.count === 0) {
    // Latency is recorded when a reply ends, so a blocked queue produces no samples.
    const evidence = `No short reply ended in the ${period}.`;
    if (pool.queued_count > 0) return ["critical", "Requests are waiting for slots", evidence];
    return ["neutral", pool.running_count > 0 ? "No recent short replies" : "The pool is idle", evidence];
  }
  const evidence = `p99 in the ${period}: first token in ${formatDuration(firstToken.p99_ms)}, slot wait ${formatDuration(slotWait.p99_ms)}.`;
  for (const severity of ["critical", "warning"]) {
    if (slotWait.p99_ms > SLOT_WAIT_LIMITS[severity]) return [severity, "Short replies wait for slots", evidence];
    if (firstToken.p99_ms > FIRST_TOKEN_LIMITS[severity]) {
      return [severity, "Short replies are slow", `${evidence} The delay is outside the queue: check prefill time, disks and failovers.`];
    }
  }
  return ["good", "Short replies are fast", evidence];
}

function* inspectQueue(pool) {
  const severity = pool.queued_count > MAX_QUEUED_PER_SLOT * countSlots(pool).usable ? "warning" : "neutral";
  if (pool.queued_count > 0) yield [severity, `${formatQuantity(pool.queued_count, "request")} queued. ${explainQueue(pool)}`];
  if (pool.paused_count > 0) {
    yield ["neutral", `${formatQuantity(pool.paused_count, "started request")} paused, to continue from the last token (max_pause ${formatDuration(pool.max_pause_ms)}).`];
  }
}

function explainQueue(pool) {
  const slots = countSlots(pool);
  if (slots.usable === 0) return "No slot is usable.";
  if (slots.blocked > slots.busy) return "Most slots are being released, lack KV cache or are held by another client of the servers.";
  if (slots.free > pool.queued_count) return "Slots are free, but a cell is full or still recovering.";
  if (slots.long < slots.short) return `Short work holds ${formatPercent(slots.short / slots.usable)} of the slots: add servers if this lasts.`;
  const occupancy = `Long replies hold ${formatPercent(slots.long / slots.usable)} of the slots`;
  if (pool.policy === "fcfs") return `${occupancy}, and policy ${pool.policy} never preempts them.`;
  if (pool.continuation !== "prefill") return `${occupancy}, and cannot be preempted while continuation is ${pool.continuation}.`;
  if (pool.reasoning_continuation === "none") return `${occupancy}; those with reasoning cannot be preempted while reasoning_continuation is none.`;
  return `${occupancy}; only continuable ones past their quantum can be preempted.`;
}

function* inspectReplicas({ replicas, leaderless_shard_count: leaderlessCount, shard_count: shardCount }) {
  if (leaderlessCount > 0) yield ["critical", `No reachable leader for ${leaderlessCount} of ${formatQuantity(shardCount, "shard")}.`];
  const conditions = [
    ...["down", "unreachable", "not_ready"].map((state) => [`Replica ${formatIdentifier(state)}`, (replica) => replica.state === state]),
    ["Disk full", (replica) => replica.is_disk_full],
    ["Disk slow", (replica) => replica.is_disk_slow],
    ["Reload failed", (replica) => replica.last_reload?.error],
    ["Restart needed to apply the configuration", (replica) => replica.last_reload?.restart_keys],
  ];
  for (const [label, matches] of conditions) {
    const names = replicas.filter(matches).map((replica) => replica.name);
    if (names.length > 0) yield ["warning", `${label}: ${formatNames(names, 4)}.`];
  }
}

function* inspectServers(pool) {
  for (const [severity, states, description] of [["warning", FAILED_SERVER_STATES, "down or ejected"], ["neutral", ["draining"], "draining"]]) {
    const names = listServerURLs(pool, states).map(formatServerURL), total = formatQuantity(pool.servers.state.length, "server");
    if (names.length > 0) yield [severity, `${formatCount(names.length)} of ${total} ${description}: ${formatNames(names)}.`];
  }
  if (pool.is_incomplete) yield ["warning", "A cell did not answer or is recovering, so the counts may be too low."];
}

function* inspectOutcomes({ last_minute: minute }) {
  for (const [severity, count, outcome] of [
    ["critical", minute.failed_count, "failed after acceptance"],
    ["warning", minute.unavailable_count, "answered with 503"],
    ["warning", minute.refused_count, "refused with 429"],
  ]) {
    if (count > 0) yield [severity, `${formatQuantity(count, "request")} ${outcome} in the last minute.`];
  }
  const { totalCount, overrunCount } = summarizePredictions(minute);
  if (overrunCount >= MIN_OVERRUN_COUNT && overrunCount > MAX_OVERRUN_SHARE * totalCount) {
    yield ["neutral", `${formatPercent(overrunCount / totalCount)} of replies were predicted short but exceeded ${formatCount(OVERRUN.minActual)} tokens.`];
  }
}

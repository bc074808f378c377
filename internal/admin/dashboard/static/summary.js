// The top of the page: pool tabs, the verdict and the key figures.
import { createBadge, renderCodeSpans } from "./components.js";
import { createElement, getElement, renderChildren } from "./dom.js";
import { formatCount, formatDuration, formatPercent, formatQuantity, formatRate } from "./format.js";
import { countSlots, findWorstSeverity, selectPeriod, sumValues } from "./pool.js";
import { buildFragment } from "./route.js";
import { computeMedian, formatSample } from "./slow_servers.js";

const POLICY_DESCRIPTIONS = { gittins: "short replies first", fcfs: "first come, first served" };

export function renderSummary(status, pool) {
  renderChildren(getElement("pools"), status.pools.map((candidate) => createPoolTab(candidate, candidate === pool)));
  const { severity, headline, evidence, findings } = pool.diagnosis, verdict = getElement("verdict");
  document.title = `${headline} · ${pool.policy} · Lengthwise`;
  renderChildren(getElement("policy"), "Policy ", createElement("b", {}, pool.policy), `: ${POLICY_DESCRIPTIONS[pool.policy]}`);
  verdict.className = `panel span-7 ${severity}`;
  renderChildren(verdict,
    createElement("h2", {}, createBadge(severity, headline)),
    createElement("p", {}, evidence),
    createElement("ul", {}, findings.length > 0
      ? findings.map((finding) => createElement("li", { "data-code": finding.code },
        createBadge(finding.severity, createElement("span", {}, renderCodeSpans(finding.text)))))
      : createElement("li", {}, createBadge("good", "No queue, refusal or failure. No replica or server is down."))));
  renderChildren(getElement("figures"), listFigures(status, pool).map(([label, value, detail]) => createElement("div", {},
    createElement("dt", { class: "note" }, label), createElement("dd", { class: "value" }, value), createElement("dd", { class: "note" }, detail))));
}

function createPoolTab(pool, isSelected) {
  const { diagnosis } = pool, severity = findWorstSeverity(diagnosis);
  return createElement("a", { href: buildFragment({ pool: pool.model, request: "" }), "aria-current": isSelected, title: diagnosis.headline },
    createBadge(severity, pool.model));
}

function describeDemand({ demand, is_incomplete: isIncomplete, unreported_buckets: unreportedBuckets }) {
  const healthy = `${formatCount(demand.healthy_server_count)} healthy`;
  if (isIncomplete || unreportedBuckets) return ["–", `${healthy}, others unknown`];
  const burst = demand.burst_server_count ? `; ${formatCount(demand.burst_server_count)} if this burst lasts` : "";
  return [formatCount(demand.needed_server_count), `and ${healthy}${burst}`];
}

function listFigures({ replicas, frontends = [], unparsed_refusal_count: unparsedCount }, pool) {
  const { last_10s: recent, last_minute: minute, servers } = pool, slots = countSlots(pool);
  const [{ classes: [{ first_token: firstToken }] }, period] =
    selectPeriod(pool, ({ classes }) => classes[0].first_token.count > 0 || pool.queued_count > 0);
  const [{ token_interval: tokenInterval, prefill, cached_share: cachedShare }] =
    selectPeriod(pool, (statistics) => statistics.token_interval.count > 0);
  // Until a reply ends, only the servers' means are known.
  const formatMedian = ({ p50_ms: median }, means) => formatSample(median || (pool.running_count > 0 && computeMedian(means)));
  return [
    ["Short first token, p99", ...(firstToken.count > 0
      ? [formatDuration(firstToken.p99_ms), `p50 ${formatDuration(firstToken.p50_ms)}, ${period}`]
      : ["–", `none in the ${period}`])],
    ["Time per token, p50", formatMedian(tokenInterval, servers.token_interval_ms),
      `${formatSample(pool.last_hour.token_interval.p50_ms)} in the last hour`],
    ["Prefill, p50", formatMedian(prefill, servers.prefill_ms), `${formatPercent(cachedShare)} of input cached`],
    ["Servers needed", ...describeDemand(pool)],
    ["Slots in use", slots.usable > 0 ? formatPercent(slots.busy / slots.usable) : "–",
      `${formatCount(slots.busy)} of ${formatCount(slots.usable)} usable`],
    ["Queued", formatCount(pool.queued_count), `and ${formatCount(pool.paused_count)} paused`],
    ["Completed per second", formatRate(recent.completed_count / 10), `${formatRate(recent.token_count / 10)} tokens/s`],
    // A call that was refused before its model was known may have been for any pool.
    ["Refused, last minute", formatCount(minute.refused_count + unparsedCount),
      `and ${formatCount(minute.failed_count + minute.unavailable_count)} failed or 503`],
    ["Replicas ready", `${replicas.filter((replica) => replica.state === "ready").length} of ${replicas.length}`,
      formatQuantity(sumValues([...replicas, ...frontends].map((process) => process.stream_count)), "open stream")],
  ];
}

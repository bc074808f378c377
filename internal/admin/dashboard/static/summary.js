// The top of the page: pool tabs, the verdict and the key figures.
import { createBadge } from "./components.js";
import { diagnosePool, findWorstSeverity, selectShortLatency } from "./diagnosis.js";
import { createElement, getElement, renderChildren } from "./dom.js";
import { formatCount, formatDuration, formatPercent, formatQuantity, formatRate } from "./format.js";
import { countSlots, sumValues } from "./pool.js";
import { buildFragment } from "./route.js";

const POLICY_DESCRIPTIONS = { gittins: "short replies first", fcfs: "first come, first served" };

export function renderSummary(status, pool) {
  renderChildren(getElement("pools"), status.pools.map((candidate) => createPoolTab(status, candidate, candidate === pool)));
  const { severity, headline, evidence, findings } = diagnosePool(status, pool), verdict = getElement("verdict");
  document.title = `${headline} · ${pool.policy} · Lengthwise`;
  renderChildren(getElement("policy"), "Policy ", createElement("b", {}, pool.policy), `: ${POLICY_DESCRIPTIONS[pool.policy]}`);
  verdict.className = `panel span-5 ${severity}`;
  renderChildren(verdict,
    createElement("h2", {}, createBadge(severity, headline)),
    createElement("p", {}, evidence),
    createElement("ul", {}, findings.length > 0
      ? findings.map((finding) => createElement("li", {}, createBadge(finding.severity, finding.text)))
      : createElement("li", {}, createBadge("good", "No queue, refusal or failure. No replica or server is down."))));
  renderChildren(getElement("figures"), listFigures(status, pool).map(([label, value, detail]) => createElement("div", {},
    createElement("dt", { class: "note" }, label), createElement("dd", { class: "value" }, value), createElement("dd", { class: "note" }, detail))));
}

function createPoolTab(status, pool, isSelected) {
  const diagnosis = diagnosePool(status, pool), severity = findWorstSeverity(diagnosis);
  return createElement("a", { href: buildFragment({ pool: pool.model, request: "" }), "aria-current": isSelected, title: diagnosis.headline },
    createBadge(severity, pool.model));
}

function listFigures({ replicas }, pool) {
  const { first_token: firstToken, period } = selectShortLatency(pool), slots = countSlots(pool);
  const { last_10s: recent, last_minute: minute } = pool;
  return [
    ["Short first token, p99", ...(firstToken.count > 0
      ? [formatDuration(firstToken.p99_ms), `p50 ${formatDuration(firstToken.p50_ms)}, ${period}`]
      : ["–", `none in the ${period}`])],
    ["Slots in use", slots.usable > 0 ? formatPercent(slots.busy / slots.usable) : "–", `${formatCount(slots.busy)} of ${formatCount(slots.usable)} usable`],
    ["Queued", formatCount(pool.queued_count), `and ${formatCount(pool.paused_count)} paused`],
    ["Completed per second", formatRate(recent.completed_count / 10), `${formatRate(recent.token_count / 10)} tokens/s`],
    ["Refused, last minute", formatCount(minute.refused_count), `and ${formatCount(minute.failed_count + minute.unavailable_count)} failed or 503`],
    ["Replicas ready", `${replicas.filter((replica) => replica.state === "ready").length} of ${replicas.length}`,
      formatQuantity(sumValues(replicas.map((replica) => replica.stream_count)), "open stream")],
  ];
}

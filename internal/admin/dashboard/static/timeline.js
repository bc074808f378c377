// One request's phases as a waterfall.
import { createLegendItem, createNote } from "./components.js";
import { createElement } from "./dom.js";
import { formatClockTime, formatCount, formatDuration, formatIdentifier, formatQuantity, formatServerURL } from "./format.js";
import { buildFragment } from "./route.js";

const PHASE_LABELS = { accepting: "Before acceptance", queued: "Queued", paused: "Paused", omitted: "Earlier attempts" };
const BREAKDOWN_LABELS = {
  accepting: "Before acceptance", queued: "Queued", prefill: "Prefill",
  generating: "Generating", silent: "No output", paused: "Paused",
};

export function createTimeline(timeline) {
  const { p10, p50, p90 } = timeline.predicted_token_count;
  const attributes = [
    `Received ${formatClockTime(timeline.receive_time_ms)}`,
    `model ${timeline.model}`,
    timeline.caller && `caller ${timeline.caller}`,
    `about ${formatQuantity(timeline.prompt_token_count, "prompt token")}`,
    `predicted ${formatCount(p50)} (p10 ${formatCount(p10)}, p90 ${formatCount(p90)})`,
    !timeline.is_continuable && "not continuable",
    timeline.traceparent && `traceparent ${timeline.traceparent}`,
  ];
  return [
    createElement("a", { href: buildFragment({ pool: timeline.model, request: timeline.id }), title: "Link to this request" },
      createElement("code", {}, timeline.id)),
    createElement("p", { class: "explanation" }, timeline.explanation),
    createBreakdown(timeline.breakdown),
    createElement("ul", { class: "phases", tabindex: 0, "aria-label": "Phases" },
      timeline.phases.map((phase) => createPhaseRow(phase, timeline))),
    createNote(attributes.filter(Boolean).join(" · ")),
  ];
}

function createBreakdown(breakdown) {
  return createElement("div", { class: "legend breakdown" }, Object.entries(BREAKDOWN_LABELS)
    .filter(([kind]) => breakdown[`${kind}_ms`] > 0)
    .map(([kind, label]) =>
      createLegendItem(createElement("span", { class: `swatch ${kind}` }), label,
        formatDuration(breakdown[`${kind}_ms`]))));
}

const describeStop = ({ stop_reason: reason = "running", unreachable_replica: replica }) =>
  (replica ? `replica ${replica} unreachable` : formatIdentifier(reason));

function createPhaseRow(phase, { duration_ms: totalDuration, first_token_ms: firstToken, silences }) {
  const formatShare = (milliseconds) => `${100 * milliseconds / (totalDuration || 1)}%`;
  const createBar = (kind, start, end) =>
    createElement("div", {
      class: `phase-bar ${kind}`, style: { "--start": formatShare(start), "--width": formatShare(end - start) },
    });
  const { start_ms: start, end_ms: end } = phase, prefillEnd = Math.min(end, firstToken ?? end);
  const label = PHASE_LABELS[phase.kind] ??
    [`Attempt ${phase.attempt_number} `, createNote(`${formatServerURL(phase.server ?? "")} · ${describeStop(phase)}`)];
  const bars = [
    createBar(phase.kind, start, end),
    phase.kind === "attempt" && prefillEnd > start && createBar("prefill", start, prefillEnd),
    silences.filter((silence) => silence.start_ms >= start && silence.end_ms <= end)
      .map((silence) => createBar("silent", silence.start_ms, silence.end_ms)),
  ];
  return createElement("li", { class: "phase" }, createElement("span", {}, label),
    createElement("div", { class: "phase-track" }, bars),
    createElement("span", { class: "numeric" }, formatDuration(end - start)));
}

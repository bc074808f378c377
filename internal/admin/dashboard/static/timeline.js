// One request's phases as a waterfall.
import { createNote } from "./components.js";
import { createElement } from "./dom.js";
import { explainTimeline } from "./explanation.js";
import { formatClockTime, formatCount, formatDuration, formatIdentifier, formatQuantity, formatServerURL } from "./format.js";
import { buildFragment } from "./route.js";

const PHASE_LABELS = { accepting: "Before acceptance", queued: "Queued", paused: "Paused", omitted: "Earlier attempts" };

export function createTimeline(timeline, clientFirstToken) {
  const { p10, p50, p90 } = timeline.predicted_token_count;
  const attributes = [
    `Received ${formatClockTime(timeline.receive_time_ms)}`,
    `model ${timeline.model}`,
    timeline.caller && `caller ${timeline.caller}`,
    formatQuantity(timeline.prompt_token_count, "prompt token"),
    `predicted ${formatCount(p50)} (p10 ${formatCount(p10)}, p90 ${formatCount(p90)})`,
    !timeline.is_continuable && "not continuable",
    timeline.traceparent && `traceparent ${timeline.traceparent}`,
  ];
  return [
    createElement("a", { href: buildFragment({ pool: timeline.model, request: timeline.id }), title: "Link to this request" },
      createElement("code", {}, timeline.id)),
    createElement("p", { class: "explanation" }, explainTimeline(timeline, clientFirstToken)),
    createElement("ul", { class: "phases", tabindex: 0, "aria-label": "Phases" }, timeline.phases.map((phase) => createPhaseRow(phase, timeline.duration_ms))),
    createNote(attributes.filter(Boolean).join(" · ")),
  ];
}

function createPhaseRow(phase, totalDuration) {
  const duration = phase.end_ms - phase.start_ms, formatShare = (milliseconds) => `${100 * milliseconds / (totalDuration || 1)}%`;
  const label = PHASE_LABELS[phase.kind] ??
    [`Attempt ${phase.attempt_number} `, createNote(`${formatServerURL(phase.server ?? "")} · ${formatIdentifier(phase.stop_reason ?? "running")}`)];
  const bar = createElement("div", { class: `phase-bar ${phase.kind}`, style: { "--start": formatShare(phase.start_ms), "--width": formatShare(duration) } });
  return createElement("li", { class: "phase" },
    createElement("span", {}, label), createElement("div", { class: "phase-track" }, bar), createElement("span", { class: "numeric" }, formatDuration(duration)));
}

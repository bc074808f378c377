// The list of slow requests, and the selection and loading of a timeline.
import { fetchTimeline } from "./api.js";
import { createEmptyState, createTable } from "./components.js";
import { createElement, getElement, renderChildren } from "./dom.js";
import { formatCount, formatDuration } from "./format.js";
import { buildFragment, readRoute } from "./route.js";
import { createTimeline } from "./timeline.js";

const PERMANENT_ERROR_STATUSES = [400, 404, 410];

// needsFetch is false while a fetch is in flight and once the response is final.
let selection = {};

getElement("request-form").addEventListener("submit", (event) => {
  event.preventDefault();
  selection = {};
  location.hash = buildFragment({ request: getElement("request-id").value.trim() });
});

/** Shows the timeline of the request in the URL fragment, or else of the slowest one. */
export function renderRequests({ slowest }) {
  const linkedID = readRoute().request, id = linkedID ?? slowest[0]?.id;
  renderChildren(getElement("slowest"), slowest.length === 0 ? createEmptyState("No request ended in the last minute.") : createTable([
    { title: "Request", renderCell: (request) => createRequestLink(request.id, request.id === id) },
    { title: "First token", isRightAligned: true, renderCell: (request) => formatDuration(request.first_token_ms) },
    { title: "Slot wait", isRightAligned: true, renderCell: (request) => formatDuration(request.slot_wait_ms) },
    { title: "Tokens", isRightAligned: true, renderCell: (request) => formatCount(request.token_count) },
    { title: "Length", isRightAligned: true, renderCell: (request) => request.length_class },
  ], slowest));
  if (id !== selection.id || linkedID !== selection.linkedID) {
    if (linkedID !== selection.linkedID) getElement("request-id").value = linkedID ?? "";
    const clientFirstToken = slowest.find((request) => request.id === id)?.first_token_ms;
    selection = { id, linkedID, clientFirstToken, needsFetch: true, needsScroll: Boolean(linkedID) };
  }
  if (!id) renderChildren(getElement("timeline"), createEmptyState("Enter a request ID to see where its time went."));
  else if (selection.needsFetch) loadTimeline(selection);
}

function createRequestLink(id, isSelected) {
  return createElement("a", { href: buildFragment({ request: id }), title: id, "aria-current": isSelected }, createElement("code", {}, `req_…${id.slice(-8)}`));
}

async function loadTimeline(target) {
  target.needsFetch = false;
  let content;
  try {
    const timeline = await fetchTimeline(target.id);
    target.needsFetch = timeline.status !== "completed" && timeline.status !== "failed";
    if (target === selection && target.linkedID && !readRoute().pool) location.replace(buildFragment({ pool: timeline.model }));
    content = createTimeline(timeline, target.clientFirstToken);
  } catch (error) {
    target.needsFetch = !PERMANENT_ERROR_STATUSES.includes(error.status);
    content = [createElement("code", {}, target.id), createElement("p", { class: "error-text" }, `Cannot load the timeline: ${error.message}.`)];
  }
  if (target !== selection) return;
  renderChildren(getElement("timeline"), content);
  if (target.needsScroll) getElement("request-panel").scrollIntoView({ block: "nearest" });
  target.needsScroll = false;
}

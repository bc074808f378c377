// The lists of slow and of paused requests, and the selection and loading of a timeline.
import { fetchPaused, fetchTimeline } from "./api.js";
import { createEmptyState, createNote, createTable, renderCodeSpans } from "./components.js";
import { createElement, getElement, readRadioValue, renderChildren } from "./dom.js";
import { formatCount, formatDuration, formatIdentifier } from "./format.js";
import { buildFragment, readRoute } from "./route.js";
import { createTimeline } from "./timeline.js";

const PERMANENT_ERROR_STATUSES = [400, 404, 410];
const MAX_PAUSED_ROW_COUNT = 8;
const MAX_LISTED_ID_COUNT = 10_000;

// needsFetch is false while a fetch is in flight and once the response is final.
let selection = {};

// The IDs that the lists have recently shown, oldest first.
const listedIDs = new Set();

/** Returns the listed ID for a shortened one, with or without its prefix, and any other text as it is. */
function expandID(text) {
  const suffix = text.match(/^(?:req_)?(?:…|\.{3})?([0-9a-f]{8})$/i)?.[1].toLowerCase();
  return (suffix && [...listedIDs].findLast((id) => id.endsWith(suffix))) || text;
}

getElement("request-form").addEventListener("submit", (event) => {
  event.preventDefault();
  selection = {};
  location.hash = buildFragment({ request: expandID(getElement("request-id").value.trim()) });
});

/** Shows the timeline of the request in the URL fragment, or else of the slowest one. */
export function renderRequests({ model, last_minute: { slowest } }) {
  const linkedID = readRoute().request, id = linkedID ?? slowest[0]?.id;
  if (readRadioValue("list") === "paused") loadPaused(model, id);
  else renderChildren(getElement("slowest"), createSlowestTable(slowest, id));
  if (id !== selection.id || linkedID !== selection.linkedID) {
    if (linkedID !== selection.linkedID) getElement("request-id").value = linkedID ?? "";
    selection = { id, linkedID, needsFetch: true, needsScroll: Boolean(linkedID) };
  }
  if (!id) renderChildren(getElement("timeline"), createEmptyState("Enter a request ID to see where its time went."));
  else if (selection.needsFetch) loadTimeline(selection);
}

function createSlowestTable(slowest, selectedID) {
  return slowest.length === 0 ? createEmptyState("No request ended with a complete reply in the last minute.") : createTable([
    { title: "Last minute", renderCell: (request) => createRequestLink(request.id, request.id === selectedID) },
    { title: "First token", isRightAligned: true, renderCell: (request) => formatDuration(request.first_token_ms) },
    { title: "Slot wait", isRightAligned: true, renderCell: (request) => formatDuration(request.slot_wait_ms) },
    { title: "Tokens", isRightAligned: true, renderCell: (request) => formatCount(request.token_count) },
    { title: "Length", isRightAligned: true, renderCell: (request) => request.length_class },
  ], slowest);
}

/** The list costs the replica a pass over all live requests, so it is fetched only while it is shown. */
async function loadPaused(model, selectedID) {
  const content = await fetchPaused(model).then(({ count, requests }) => (count === 0
    ? createEmptyState("No request is paused.") : [
    createTable([
      { title: "Request", renderCell: (request) => createRequestLink(request.id, request.id === selectedID) },
      { title: "Paused for", isRightAligned: true, renderCell: (request) => formatDuration(request.pause_ms) },
      { title: "Age", isRightAligned: true, renderCell: (request) => formatDuration(request.age_ms) },
      { title: "Tokens", isRightAligned: true, renderCell: (request) => formatCount(request.token_count) },
      { title: "Reason", isRightAligned: true, renderCell: (request) => formatIdentifier(request.stop_reason) },
    ], requests.slice(0, MAX_PAUSED_ROW_COUNT)),
    createNote(`${formatCount(count)} paused, the longest pause first.`),
    requests.some((request) => ["client_disconnected", "replica_unreachable"].includes(request.stop_reason))
      && createNote(" The figure above omits those that wait for a disconnected client."),
  ]), (error) => createElement("p", { class: "error-text" }, `Cannot load the list: ${error.message}.`));
  if (readRadioValue("list") === "paused") renderChildren(getElement("slowest"), content);
}

function createRequestLink(id, isSelected) {
  if (listedIDs.add(id).size > MAX_LISTED_ID_COUNT) listedIDs.delete(listedIDs.values().next().value);
  return createElement("a", { href: buildFragment({ request: id }), title: id, "aria-current": isSelected }, createElement("code", {}, `req_…${id.slice(-8)}`));
}

async function loadTimeline(target) {
  target.needsFetch = false;
  let content;
  try {
    const timeline = await fetchTimeline(target.id);
    target.needsFetch = timeline.status !== "completed" && timeline.status !== "failed";
    if (target === selection && target.linkedID && !readRoute().pool) location.replace(buildFragment({ pool: timeline.model }));
    content = createTimeline(timeline);
  } catch (error) {
    target.needsFetch = !PERMANENT_ERROR_STATUSES.includes(error.status);
    content = [createElement("code", {}, target.id), createElement("p", { class: "error-text" }, renderCodeSpans(`Cannot load the timeline: ${error.message}.`))];
  }
  if (target !== selection) return;
  renderChildren(getElement("timeline"), content);
  if (target.needsScroll) getElement("request-panel").scrollIntoView({ block: "nearest" });
  target.needsScroll = false;
}
